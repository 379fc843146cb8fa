"""On saturated cores, none of 1,500 concurrent large deletes by filter commits.

They follow a load of 240,000 rows, while busy loops share the script's cores. It is a bug only if
one delete alone then succeeds beside those loops. --control sends one delete in place of 1,500.
"""

import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, get_port, run_check

REQUEST_COUNT = 1 if IS_CONTROL else 1500
BATCH_COUNT, BATCH_ROW_COUNT = 24, 10_000
DELETE = {"delete_filter": {"kind": "old"}}
BUSY_LOOP_COUNT = 16
RETRIED_STATUSES = (429, 503, 504)


def find_bug() -> str | None:
    with Cluster(get_port(18000), 3) as cluster, ThreadPoolExecutor(REQUEST_COUNT) as executor:
        node, barrier = cluster.nodes[0], threading.Barrier(REQUEST_COUNT)
        node.create_collection("notes", 8)
        for batch in range(BATCH_COUNT):
            ids = range(batch * BATCH_ROW_COUNT, (batch + 1) * BATCH_ROW_COUNT)
            upserts = [
                {
                    "id": str(id),
                    "vector": [id % prime for prime in (97, 89, 83, 79, 73, 71, 67, 61)],
                    "attributes": {"kind": "old"},
                }
                for id in ids
            ]
            write = {"upserts": upserts, "timeout_ms": 50_000}
            node.retry_request("POST", "/v1/collections/notes/write", write, RETRIED_STATUSES)

        # Until the indexes have caught up, even one delete can get OVERLOADED.
        search = {"vector": [1] * 8, "k": 1, "consistency": "strong", "timeout_ms": 50_000}
        for replica in cluster.nodes:
            path = "/v1/collections/notes/search"
            replica.retry_request("POST", path, {**search, "on_lag": "wait"}, RETRIED_STATUSES)
        node.write_rows("notes", {"delete_filter": {"kind": {"$match": "absent"}}})

        def send_delete(index: int) -> int:
            barrier.wait()
            return cluster.nodes[index % 3].call("notes", "write", DELETE)[0]

        command = ["sh", "-c", "while :; do :; done"]
        busy_loops = [subprocess.Popen(command) for _ in range(BUSY_LOOP_COUNT)]
        try:
            statuses = Counter(executor.map(send_delete, range(REQUEST_COUNT)))
            print(statuses)
            assert set(statuses) <= {200, *RETRIED_STATUSES}
            # A delete with status 504 may have committed.
            if statuses[200] or statuses[504]:
                return None
            if not wait_until(lambda: node.call("notes", "write", DELETE)[0] == 200, 20):
                print("the cores are too busy for even one delete")
                return None
        finally:
            for process in busy_loops:
                process.kill()
                process.wait()
        return f"no delete has succeeded: {statuses}"


run_check(find_bug)
