"""Runs `tidegate bench` on two shards beside costly requests."""

import json
import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import BINARY, Cluster
from limits_support import IS_CONTROL, get_port

CLIENT_COUNT = 32


def find_failures(operation: str, request: object) -> str | None:
    """Return the benchmark's failures while clients repeat `request` on another collection."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:2])
    with Cluster(get_port(17600), index_node_count=2, arguments=["--threads", "2"]) as cluster:
        os.sched_setaffinity(0, cores[-2:])
        node = cluster.nodes[0]
        node.create_collection("notes", 64)
        rows = [{"id": str(index), "vector": list(random.randbytes(64))} for index in range(10_000)]
        node.write_rows("notes", {"upserts": rows})
        command = [BINARY, "bench", "--url", node.url, "--json", "--reuse", "--rows", "20000"]
        subprocess.run([*command, "--load-only"], check=True, capture_output=True)
        assert cluster.set_shards({"shards": 2})
        command += ["--search-rate", "5000", "--write-rate", "1000", "--duration", "10"]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert any("measurement started" in line for line in bench.stderr or ())
        body = json.dumps(request)

        def repeat_request() -> None:
            while not IS_CONTROL and bench.poll() is None:
                node.call("notes", operation, body)

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            for _ in range(CLIENT_COUNT):
                executor.submit(repeat_request)
            report = json.loads(bench.communicate()[0])
        return f"failures: {report['failures']}" if report["failure_fraction"] > 0.001 else None
