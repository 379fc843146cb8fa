"""A creation without a request_id that waits for a leader in a minority restores a deleted collection.

The leader and one follower of five nodes are cut off. Meanwhile, the majority creates and deletes
the collection. With --control only the follower is cut off.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, Node
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

CALLER_TIMEOUT_SECONDS = 0.6
TRANSIENT_STATUSES = (429, 503, 504)
COLLECTION_PATH = "/v1/collections/tickets"
SETTINGS = {"dimension": 2, "metric": "l2", "timeout_ms": 20_000}


def block_peers(node: Node, peers: list[Node]) -> None:
    node_ids = [f"r{peer.arguments[1]}" for peer in peers]
    faults = {"blocked_inbound": node_ids, "blocked_outbound": node_ids}
    node.retry_request("PUT", "/v1/faults", faults, TRANSIENT_STATUSES)


def find_restored_collection() -> str | None:
    with Cluster(get_port(17800), 5, 0, ["--enable-fault-injection"]) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        leader = wait_for_leader(cluster.nodes, 60)
        follower, *majority = (node for node in cluster.nodes if node is not leader)
        # This opens the forwarding connection.
        follower.write_rows("notes", {"deletes": ["absent"]})
        time.sleep(1)
        block_peers(follower, [leader, *majority] if IS_CONTROL else majority)
        block_peers(leader, [] if IS_CONTROL else majority)
        with ThreadPoolExecutor() as executor:
            creation = executor.submit(follower.send_request, "PUT", COLLECTION_PATH, SETTINGS)
            time.sleep(CALLER_TIMEOUT_SECONDS)
            majority[0].create_collection("tickets", 2)
            # A repeat gets 404 if an earlier attempt has applied.
            while majority[0].send_request("DELETE", COLLECTION_PATH)[0] in TRANSIENT_STATUSES:
                time.sleep(0.05)
            for node in (leader, follower):
                block_peers(node, [])
            status = creation.result()[0]
        exists = majority[0].call("tickets", "count", {"consistency": "strong"})[0] == 200
        return f"the held creation got status {status}, and has applied" if exists else None


run_check(find_restored_collection)
