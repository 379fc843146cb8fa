"""Beside a busy process, a node with over 1,000 reads a second hardly runs a large write.

--control sends no reads.
"""

import json
import os
import subprocess
import sys
import time

from cluster_harness import BINARY, Cluster, wait_until
from limits_support import IS_CONTROL, get_port, run_check

TIMEOUT_SECONDS = 8


def find_bug() -> str | None:
    node_core, *client_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [node_core])
    with Cluster(get_port(17500), arguments=["--threads", "1"]) as cluster:
        os.sched_setaffinity(0, client_cores)
        node = cluster.nodes[0]
        node.create_collection("notes", 64)
        rows = [{"id": str(index), "vector": [index / 7] * 64} for index in range(10_000)]
        body = json.dumps({"upserts": rows, "timeout_ms": 60_000})
        processes = []
        try:
            if not IS_CONTROL:
                flags = ["--rows", "2000", "--search-rate", "2000", "--write-rate", "400"]
                processes.append(subprocess.Popen([BINARY, "bench", "--url", node.url, *flags]))
                assert wait_until(
                    lambda: node.get_status()["members"][0]["reads_per_second"] > 1500
                )
            processes.append(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            os.sched_setaffinity(processes[-1].pid, [node_core])
            started_at = time.monotonic()
            status, _ = node.call("notes", "write", body, timeout_seconds=TIMEOUT_SECONDS)
            print(f"status {status} after {time.monotonic() - started_at:.1f} s")
        finally:
            for process in processes:
                process.kill()
        return None if status == 200 else f"the write got status {status}"


run_check(find_bug)
