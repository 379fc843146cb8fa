"""One write that exceeds the free memory of the index nodes makes them discard every copy.

Both index nodes are at 70% of their limit, and searches of another collection then fail.
--control writes 10 rows instead of 10,000.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import set_faults, upsert_row

DIMENSION = 1536
ROW_COUNT = 10 if IS_CONTROL else 10_000
USED_MEMORY_RATIO = 0.7


def create_write(id_prefix: str, row_count: int) -> dict[str, object]:
    rows = [
        {"id": f"{id_prefix}-{index}", "vector": random.choices(range(10), k=DIMENSION)}
        for index in range(row_count)
    ]
    return {"upserts": rows, "timeout_ms": 20000}


def find_bug() -> str | None:
    arguments = ["--enable-fault-injection", "--threads", "2"]
    with Cluster(get_port(17300), index_node_count=2, arguments=arguments) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        node.create_collection("large", DIMENSION)
        assert upsert_row(node, "note")
        for batch_index in range(8):
            node.write_rows("large", create_write(str(batch_index), 500))
        assert cluster.set_shards({"shards": 1}, 30)

        def can_search() -> bool:
            return bool(node.call("notes", "search", {"vector": [1, 2], "k": 1})[0] == 200)

        time.sleep(5)
        for index_node in cluster.index_nodes:
            used_mib = index_node.get_memory_mib("RssAnon")
            print(f"{index_node.url} uses {used_mib} MiB")
            set_faults(index_node, memory_limit_bytes=int((used_mib << 20) / USED_MEMORY_RATIO))
        time.sleep(3)
        assert wait_until(can_search, 10) and upsert_row(node, "note")
        # Small writes continue, so that a row arrives after the memory is exhausted.
        with ThreadPoolExecutor() as executor:
            write = executor.submit(node.call, "large", "write", create_write("new", ROW_COUNT))
            wait_until(lambda: not upsert_row(node, uuid4().hex) and write.done(), 10, 0.02)
            status, response = write.result()
        assert status in (200, 429), response
        print("write:", status)

        def have_all_discarded() -> bool:
            return all(
                "discarding a copy" in other.read_log_tail(100) for other in cluster.index_nodes
            )

        if not wait_until(have_all_discarded, 15):
            return None
        return f"search succeeds: {can_search()}; {cluster.index_nodes[0].read_log_tail(1)}"


run_check(find_bug)
