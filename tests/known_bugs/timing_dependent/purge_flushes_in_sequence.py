"""A purge needs so many flushes in sequence that it takes minutes on a saturated disk.

A preloaded library records the flushes of three nodes while they purge one deleted row from ten
collections. With --control they are idle for 1 s instead.
"""

import time
from pathlib import Path

from cluster_harness import Node
from fault_support import compile_shim
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, found_cluster

COLLECTIONS = tuple("abcdefghij")
DIMENSION, ROW_COUNT = 16, 1100
# At 0.5 s for each flush, these take 15 s.
MAX_FLUSH_COUNT = 30
TRANSIENT_STATUSES = (429, 503, 504)


def count_sequential_flushes(node: Node, start_time: float) -> int:
    """Return the largest number of flushes of `node` after `start_time` of which no two overlap."""
    lines = Path(node.environment["SYNC_LOG_PATH"]).read_text().split("\n")[:-1]
    flushes = [tuple(map(float, line.split())) for line in lines]
    flush_count = 0
    for flush_start, flush_end in sorted(flushes, key=lambda flush: flush[1]):
        if flush_start >= start_time:
            flush_count, start_time = flush_count + 1, flush_end
    return flush_count


def find_bug() -> str | None:
    with create_nodes(get_port(13600), 3) as nodes:
        for node in nodes:
            node.environment = {
                "LD_PRELOAD": compile_shim("slow_sync_shim", node),
                "SYNC_LOG_PATH": f"{node.directory}.flushes",
            }
        found_cluster(nodes)

        def send_request(path: str, body: object) -> dict:
            return nodes[0].retry_request("POST", path, body, TRANSIENT_STATUSES)

        def purge_files() -> None:
            assert any(send_request("/v1/cluster/purge", {})["is_complete"] for _ in range(10))

        upserts = [{"id": str(index), "vector": [index] * DIMENSION} for index in range(ROW_COUNT)]
        for name in COLLECTIONS:
            nodes[0].create_collection(name, DIMENSION)
            send_request(f"/v1/collections/{name}/write", {"upserts": upserts})
        # This puts the rows into checkpoints and saved indexes.
        purge_files()
        for name in COLLECTIONS:
            send_request(f"/v1/collections/{name}/write", {"deletes": ["0"]})
        # Background checkpoints end meanwhile.
        time.sleep(3)
        start_time = time.monotonic()
        if IS_CONTROL:
            time.sleep(1)
        else:
            purge_files()
        flush_count = max(count_sequential_flushes(node, start_time) for node in nodes)
        description = f"a node made {flush_count} flushes in sequence"
        print(description)
        return description if flush_count > MAX_FLUSH_COUNT else None


run_check(find_bug)
