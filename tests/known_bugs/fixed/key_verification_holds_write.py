"""A write without a request_id that waits for the verification of its key restores a deleted row.

A follower is cut off, and receives an upsert with a key that it has not verified. The caller repeats
the upsert on the leader and deletes the row. --control sends the configured key instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, get_port, run_check

ADMIN_KEY = "a" * 32
ENVIRONMENT = {"TIDEGATE_ADMIN_KEY": ADMIN_KEY, "TIDEGATE_CLUSTER_SECRET": "s" * 32}
CALLER_TIMEOUT_SECONDS = 0.7
COLLECTION_PATH = "/v1/collections/notes"
UPSERT = {"upserts": [{"id": "ticket", "vector": [1, 1]}]}
send_plain_request = Node.send_request


def send_request(
    node: Node,
    method: str,
    path: str,
    body: object = None,
    timeout_seconds: float = 60,
    key: str = ADMIN_KEY,
) -> Any:
    headers = {"Authorization": f"Bearer {key}"}
    return send_plain_request(node, method, path, body, timeout_seconds, headers)


def send_until_success(node: Node, method: str, path: str, body: object) -> Any:
    return node.retry_request(method, path, body, (429, 503, 504))


def find_restored_row() -> str | None:
    Node.send_request = send_request
    with Cluster(get_port(17700), 3, 0, ["--enable-fault-injection"], ENVIRONMENT) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        assert wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
        leader_index = int(cluster.nodes[0].get_status()["leader_id"][1:])
        leader, follower = cluster.nodes[leader_index], cluster.nodes[leader_index - 1]
        peers = [f"r{index}" for index, node in enumerate(cluster.nodes) if node is not follower]
        partition = {"blocked_inbound": peers, "blocked_outbound": peers}
        send_until_success(follower, "PUT", "/v1/faults", partition)
        key = send_until_success(leader, "PUT", "/v1/keys/agent", {"role": "write"})["key"]
        with ThreadPoolExecutor() as executor:
            key = ADMIN_KEY if IS_CONTROL else key
            held_write = executor.submit(follower.call, "notes", "write", UPSERT, key=key)
            time.sleep(CALLER_TIMEOUT_SECONDS)
            for write in (UPSERT, {"deletes": ["ticket"]}):
                send_until_success(leader, "POST", f"{COLLECTION_PATH}/write", write)
            send_until_success(follower, "PUT", "/v1/faults", {})
            status = held_write.result()[0]
        read = {"consistency": "strong"}
        count = send_until_success(leader, "POST", f"{COLLECTION_PATH}/count", read)["count"]
        return f"the held write got status {status}, and its row exists" if count else None


run_check(find_restored_row)
