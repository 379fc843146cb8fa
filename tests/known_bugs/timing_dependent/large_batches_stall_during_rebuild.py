"""On shards, a batch of over 16 searches times out during the rebuild of another collection.

--control leaves the rebuild out.
"""

import os
import random
import subprocess
import time
from functools import partial

from cluster_harness import BINARY, Cluster
from limits_support import IS_CONTROL, get_port, run_check


def find_failed_batches() -> str | None:
    cores = sorted(os.sched_getaffinity(0))
    cluster = Cluster(get_port(17600), index_node_count=2, arguments=["--threads", "1"])
    for node, core in zip(cluster.nodes + cluster.index_nodes, cores, strict=False):
        node.start = partial(node.start, partial(os.sched_setaffinity, 0, [core]))
    with cluster:
        os.sched_setaffinity(0, cores[-1:])
        node = cluster.nodes[0]
        node.create_collection("notes", 64)
        rows = [{"id": str(index), "vector": list(random.randbytes(64))} for index in range(10_000)]
        node.write_rows("notes", {"upserts": rows})
        command = [BINARY, "bench", "--url", node.url, "--json", "--reuse"]
        large_load = ["--collection", "tidegate-bench2", "--rows", "400000", "--load-only"]
        subprocess.run(command + large_load, check=True, capture_output=True)
        command += ["--rows", "20000"]
        subprocess.run([*command, "--load-only"], check=True, capture_output=True)
        # One core trains the placement of 400,000 rows, which takes 30 to 60 s.
        assert cluster.set_shards({"shards": 2}, timeout_seconds=180)
        command += ["--search-rate", "3000", "--write-rate", "100", "--duration", "10"]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert any("measurement started" in line for line in bench.stderr or ())
        if not IS_CONTROL:
            assert node.call("tidegate-bench2", "rebuild", {"index": "graph"})[0] == 200
        searches = [{"vector": row["vector"], "k": 10} for row in rows[:256]]
        body, statuses = {"searches": searches, "timeout_ms": 500}, []
        while bench.poll() is None:
            statuses.append(node.call("notes", "search/batch", body)[0])
            time.sleep(0.1)
        failure_count = len(statuses) - statuses.count(200)
        return f"{failure_count} of {len(statuses)} batches failed" if failure_count else None


run_check(find_failed_batches)
