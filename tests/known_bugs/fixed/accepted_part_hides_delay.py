"""A delayed delete by filter without a request_id undoes an upsert that follows its first log entry.

A paused index node holds the delete. After the pause, the leader gets an upsert while it prepares
the delete. With --control no node is paused, and the upsert waits for the delete.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

CALLER_TIMEOUT_SECONDS = 1
# The delete has three entries, each of which takes this long.
PEER_DELAY_MS = 150
TRANSIENT_STATUSES = (429, 503, 504)
COLLECTION_PATH = "/v1/collections/notes"


def find_deleted_row() -> str | None:
    with Cluster(get_port(17900), 3, 1, ["--enable-fault-injection"]) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        assert cluster.set_shards({"shards": 1, "copies": 1})
        leader = wait_for_leader(cluster.nodes, 60)
        index_node = cluster.index_nodes[0]

        def send_request(node, operation: str, body: object) -> dict:
            path = f"{COLLECTION_PATH}/{operation}"
            return node.retry_request("POST", path, body, TRANSIENT_STATUSES)

        send_request(index_node, "write", {"deletes": ["absent"]})
        for node in cluster.nodes:
            if node is not leader:
                faults = {"peer_delay_ms": PEER_DELAY_MS}
                node.retry_request("PUT", "/v1/faults", faults, TRANSIENT_STATUSES)
        time.sleep(2)
        with ThreadPoolExecutor() as executor:
            if not IS_CONTROL:
                index_node.process.send_signal(signal.SIGSTOP)
                os.waitpid(index_node.process.pid, os.WUNTRACED)
            delete = {"delete_filter": {"user": "a"}}
            held_write = executor.submit(index_node.call, "notes", "write", delete)
            time.sleep(CALLER_TIMEOUT_SECONDS)
            index_node.process.send_signal(signal.SIGCONT)
            if IS_CONTROL:
                held_write.result()
            time.sleep(0.1)
            row = {"id": "0", "vector": [1, 1], "attributes": {"user": "a"}}
            send_request(leader, "write", {"upserts": [row]})
            status = held_write.result()[0]
        rows = send_request(leader, "get", {"ids": ["0"], "consistency": "strong"})["rows"]
        return None if rows else f"the held delete got status {status}, and the row is absent"


run_check(find_deleted_row)
