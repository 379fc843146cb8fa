"""An import whose rows go to one of 12 shards passes the write limit, and the copy is discarded.

--control imports the same rows into a layout of one shard.
"""

import contextlib
import json
import subprocess
import time
from pathlib import Path

import numpy
from cluster_harness import BINARY, Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import set_faults

LIMIT_MIB = 500
SHARD_COUNT = 1 if IS_CONTROL else 12
TOPIC_COUNT = 48
DIMENSION = 16


def find_bug() -> str | None:
    generator = numpy.random.default_rng(1)
    centers = generator.normal(size=(TOPIC_COUNT, DIMENSION)) * 10

    def create_row(row_id: str, topic: int) -> dict[str, object]:
        vector = centers[topic] + generator.normal(size=DIMENSION)
        return {"id": row_id, "vector": vector.round(3).tolist()}

    arguments = ["--threads", "2", "--enable-fault-injection"]
    with Cluster(get_port(18300), 1, SHARD_COUNT, arguments) as cluster:
        log_node = cluster.nodes[0]
        log_node.create_collection("topics", DIMENSION)
        rows = [create_row(str(index), index % TOPIC_COUNT) for index in range(20_000)]
        for start in range(0, len(rows), 2000):
            log_node.write_rows("topics", {"upserts": rows[start : start + 2000]})
        assert cluster.set_shards({"shards": SHARD_COUNT})
        path = f"{cluster.directory}/rows.jsonl"
        with open(path, "w") as file:
            for index in range(LIMIT_MIB * 320):
                print(json.dumps({**create_row(f"new-{index}", 0), "text": "x" * 4096}), file=file)
        for node in cluster.index_nodes:
            set_faults(node, memory_limit_bytes=LIMIT_MIB << 20)
        time.sleep(8)
        command = [BINARY, "import", "--collection", "topics", path, "--url", log_node.url]
        # The import retries refused writes, so it can outlast the timeout.
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, timeout=30)
        for node in cluster.index_nodes:
            if "discarding a copy" in Path(node.log_path).read_text():
                return f"{node.url} discarded the only copy of its shard"
        status, body = log_node.call("topics", "count", {})
        assert status == 200 and body["count"] > len(rows), body
        return None


run_check(find_bug)
