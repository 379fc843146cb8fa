"""A large write without a request_id through an index node restores a deleted row after a short outage.

Both followers are paused while an index node gets an upsert of 900 rows, and the leader then gets
the delete of one of them. With --control no node is paused, and the delete waits for the upsert.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

DIMENSION, ROW_COUNT = 1536, 900
CALLER_TIMEOUT_SECONDS = 0.7
TRANSIENT_STATUSES = (429, 503, 504)
COLLECTION_PATH = "/v1/collections/notes"


def find_restored_row() -> str | None:
    with Cluster(get_port(17900), 3, 1) as cluster:
        cluster.nodes[0].create_collection("notes", DIMENSION)
        assert cluster.set_shards({"shards": 1, "copies": 1})
        leader = wait_for_leader(cluster.nodes, 60)
        index_node = cluster.index_nodes[0]
        index_node.write_rows("notes", {"deletes": ["absent"]})

        def send_to_leader(operation: str, body: object) -> dict:
            path = f"{COLLECTION_PATH}/{operation}"
            return leader.retry_request("POST", path, body, TRANSIENT_STATUSES)

        paused_nodes = [node for node in cluster.nodes if node is not leader and not IS_CONTROL]
        upserts = [{"id": str(index), "vector": [1] * DIMENSION} for index in range(ROW_COUNT)]
        with ThreadPoolExecutor() as executor:
            for node in paused_nodes:
                node.process.send_signal(signal.SIGSTOP)
            held_write = executor.submit(index_node.call, "notes", "write", {"upserts": upserts})
            time.sleep(CALLER_TIMEOUT_SECONDS)
            if IS_CONTROL:
                held_write.result()
            delete = executor.submit(send_to_leader, "write", {"deletes": ["0"]})
            time.sleep(0.05)
            for node in paused_nodes:
                node.process.send_signal(signal.SIGCONT)
            delete.result()
            status = held_write.result()[0]
        rows = send_to_leader("get", {"ids": ["0"], "consistency": "strong"})["rows"]
        return f"the held write got status {status}, and its row exists" if rows else None


run_check(find_restored_row)
