"""Batches of searches that are sent one at a time abort an index node with an rlimit.

Each response has 60 MB, and the limit is 768 MiB. With --control they have no attributes.
"""

import random
import resource
import signal

from cluster_harness import Cluster, started_processes, wait_until
from limits_support import IS_CONTROL, run_check

FIRST_PORT, MEMORY_LIMIT_BYTES, BATCH_COUNT = 12000, 768 << 20, 12
ROW_COUNT, WRITE_ROW_COUNT, ATTRIBUTE_BYTES = 4_000, 100, 30_000


def set_memory_limit() -> None:
    resource.setrlimit(resource.RLIMIT_DATA, (MEMORY_LIMIT_BYTES, MEMORY_LIMIT_BYTES))


def find_bug() -> str | None:
    generator = random.Random(1)
    vectors = [[generator.gauss(0, 1) for _ in range(4)] for _ in range(ROW_COUNT)]
    attributes = {"body": "x" * ATTRIBUTE_BYTES}
    with Cluster(FIRST_PORT, 1, 2, ["--threads", "6"]) as cluster:
        log_node, coordinator = cluster.nodes[0], cluster.index_nodes[0]
        log_node.create_collection("notes", 4)
        for start in range(0, ROW_COUNT, WRITE_ROW_COUNT):
            rows = [
                {"id": str(index), "vector": vectors[index], "attributes": attributes}
                for index in range(start, start + WRITE_ROW_COUNT)
            ]
            log_node.write_rows("notes", {"upserts": rows})
        assert wait_until(lambda: len(cluster.get_shards()["nodes"]) == 2, 60)
        assert cluster.set_shards({"shards": 2, "placement": "hash"}, 120)
        coordinator.stop(signal.SIGTERM)
        coordinator.start(set_memory_limit)
        assert wait_until(coordinator.is_ready, 90), coordinator.read_log_tail()
        options = {"k": 1000, "include_attributes": not IS_CONTROL}
        searches = [{"vector": vector, **options} for vector in vectors[:2]]
        body, statuses = {"searches": searches, "timeout_ms": 10_000}, []
        for index in range(BATCH_COUNT):
            statuses.append(coordinator.call("notes", "search/batch", body)[0])
            if wait_until(lambda: not coordinator.is_running(), 0.3):
                # The harness would report the abort as a setup error.
                started_processes.remove(coordinator.process)
                return f"the coordinator exited at batch {index}"
        # The bug took four answered batches.
        assert statuses.count(200) >= 4, statuses
    return None


run_check(find_bug)
