"""A write through an index node, without a request_id, must not get REQUEST_EXPIRED after an
outage.

The log node is down for 132 s, or for 10 s with --control.
"""

import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, wait_until

IS_CONTROL = "--control" in sys.argv
OUTAGE_SECONDS = 10 if IS_CONTROL else 132


def check_bug() -> bool:
    with Cluster(11080 + 5 * IS_CONTROL, 1, 1) as cluster, ThreadPoolExecutor() as executor:
        [log_node], [index_node] = cluster.nodes, cluster.index_nodes
        log_node.create_collection("notes", 2)
        assert wait_until(lambda: index_node.call("notes", "write", {"deletes": ["n0"]})[0] == 200)
        log_node.stop()
        time.sleep(0.2)
        write = {"upserts": [{"id": "n1", "vector": [1, 0]}], "timeout_ms": 300_000}
        result = executor.submit(index_node.call, "notes", "write", write, timeout_seconds=170)
        wait_until(result.done, OUTAGE_SECONDS)
        log_node.start()
        status, response = result.result()
        assert status != 0, response
        print(status, response)
        return status != 200 and response["error"]["code"] == "REQUEST_EXPIRED"


if __name__ == "__main__":
    try:
        has_bug = check_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(has_bug))
