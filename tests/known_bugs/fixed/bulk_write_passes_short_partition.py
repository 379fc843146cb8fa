"""A bulk write without a request_id that a short partition holds in transit restores a deleted row.

The leader receives nothing from a follower that forwards an upsert of 100 rows. Meanwhile, one of
them is deleted through the leader. With --control the upsert has only that row.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

DIMENSION = 1536
ROW_COUNT = 1 if IS_CONTROL else 100
CALLER_TIMEOUT_SECONDS = 0.5
TRANSIENT_STATUSES = (429, 503, 504)
COLLECTION_PATH = "/v1/collections/notes"


def find_restored_row() -> str | None:
    with Cluster(get_port(17800), 3, 0, ["--enable-fault-injection"]) as cluster:
        cluster.nodes[0].create_collection("notes", DIMENSION)
        leader = wait_for_leader(cluster.nodes, 60)
        follower = next(node for node in cluster.nodes if node is not leader)

        def send_to_leader(method: str, path: str, body: object) -> dict:
            return leader.retry_request(method, path, body, TRANSIENT_STATUSES)

        # This opens the forwarding connection.
        follower.write_rows("notes", {"deletes": ["absent"]})
        send_to_leader("PUT", "/v1/faults", {"blocked_inbound": [f"r{follower.arguments[1]}"]})
        upserts = [{"id": str(index), "vector": [1] * DIMENSION} for index in range(ROW_COUNT)]
        with ThreadPoolExecutor() as executor:
            held_write = executor.submit(follower.call, "notes", "write", {"upserts": upserts})
            time.sleep(CALLER_TIMEOUT_SECONDS)
            send_to_leader("POST", f"{COLLECTION_PATH}/write", {"deletes": ["0"]})
            send_to_leader("PUT", "/v1/faults", {})
            status = held_write.result()[0]
        read = {"ids": ["0"], "consistency": "strong"}
        rows = send_to_leader("POST", f"{COLLECTION_PATH}/get", read)["rows"]
        return f"the held write got status {status}, and its row exists" if rows else None


run_check(find_restored_row)
