"""A filtered count is too high by one on a node that has loaded its attribute index.

It was seen once, and this script has not shown it. See journal/bugs/count-off-by-one.md.
--control does not restart the node.
"""

import random
import signal
import sys

from cluster_harness import Cluster, Node, wait_until
from limits_support import run_check

FIRST_PORT, COLLECTION = 7700, "rows"
ROW_COUNT, GROUP_COUNT = 20_000, 20
RESTART_COUNT, WRITES_PER_RESTART = 2, 50

generator = random.Random(1)


def write_rows(node: Node, groups: dict[int, int], row_count: int) -> str:
    """Upserts or deletes row_count rows, records their groups, and returns the token."""
    rows = generator.sample(range(ROW_COUNT), row_count)
    deleted_rows, upserted_rows = rows[: row_count // 7], rows[row_count // 7 :]
    for row in deleted_rows:
        groups.pop(row, None)
    groups.update({row: generator.randrange(GROUP_COUNT) for row in upserted_rows})
    upserts = [
        {"id": str(row), "vector": [row, 0], "attributes": {"group": groups[row]}}
        for row in upserted_rows
    ]
    body = {"upserts": upserts, "deletes": [str(row) for row in deleted_rows]}
    return str(node.write_rows(COLLECTION, body)["token"])


def find_wrong_count() -> str | None:
    groups: dict[int, int] = {}
    with Cluster(FIRST_PORT) as cluster:
        node = cluster.nodes[0]
        node.create_collection(COLLECTION, 2)
        for _ in range(8):
            write_rows(node, groups, 5_000)
        for _ in range(RESTART_COUNT):
            if "--control" not in sys.argv:
                node.stop(signal.SIGTERM)
                node.start()
                assert wait_until(node.is_ready, 120), node.read_log_tail()
            for _ in range(WRITES_PER_RESTART):
                token = write_rows(node, groups, generator.choice([1, 20, 500]))
                excluded_groups = generator.sample(range(GROUP_COUNT), 4)
                row_filter = {"$not": {"group": {"$in": excluded_groups}}}
                body = {"filter": row_filter, "token": token, "timeout_ms": 50_000}
                path = f"/v1/collections/{COLLECTION}/count"
                actual = node.retry_request("POST", path, body, (429, 503))["count"]
                expected = sum(group not in excluded_groups for group in groups.values())
                if actual != expected:
                    return f"{row_filter} counted {actual} rows, expected {expected}"
    return None


run_check(find_wrong_count)
