"""After a crash, BM25's statistics count some rows twice, although no row was deleted or replaced.

Every row has one term, and one row of each write has a term of its own. That row must score
ln((row_count + 1) / 1.5). With --control, the node keeps running.
"""

import json
import math
import random
import time

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, run_check

FIRST_PORT, DIMENSION, BATCH_ROW_COUNT, LOAD_SECONDS, ATTEMPT_COUNT = 12000, 256, 100, 3, 6
RETRIED_STATUSES = (429, 503)


def create_template(generator: random.Random) -> str:
    rows = [
        {
            "id": f"BATCH-{index}",
            "vector": [generator.randrange(10) for _ in range(DIMENSION)],
            "attributes": {"body": "common" if index else "termBATCH", "index": index},
        }
        for index in range(BATCH_ROW_COUNT)
    ]
    return json.dumps({"upserts": rows, "timeout_ms": 50_000}, separators=(",", ":"))


def count_extra_rows(node: Node, name: str, templates: list[str]) -> int:
    """Load a collection, restart the node, and return BM25's row count minus the true one."""
    path = f"/v1/collections/{name}"
    settings = {"dimension": DIMENSION, "metric": "l2", "text_attributes": ["body"]}
    node.retry_request("PUT", path, settings, (*RETRIED_STATUSES, 504))
    deadline, batch_count = time.monotonic() + LOAD_SECONDS, 0
    while time.monotonic() < deadline:
        body = templates[batch_count % len(templates)].replace("BATCH", str(batch_count))
        node.retry_request("POST", f"{path}/write", body, RETRIED_STATUSES)
        batch_count += 1
        time.sleep(0.003)
    if not IS_CONTROL:
        node.stop()
        node.start()
    assert wait_until(node.is_ready, 60), node.read_log_tail()
    search = {"text": {"query": "term0"}, "k": 1, "consistency": "strong", "timeout_ms": 50_000}
    [hit] = node.retry_request("POST", f"{path}/search", search, RETRIED_STATUSES)["hits"]
    node.send_request("DELETE", path)
    return round(math.exp(hit["score"]) * 1.5 - 1) - batch_count * BATCH_ROW_COUNT


def find_bug() -> str | None:
    generator = random.Random(1)
    templates = [create_template(generator) for _ in range(20)]
    with Cluster(FIRST_PORT) as cluster:
        for index in range(ATTEMPT_COUNT):
            extra_row_count = count_extra_rows(cluster.nodes[0], f"notes{index}", templates)
            # The score has the precision of a float32.
            if extra_row_count > 10:
                return f"{extra_row_count} rows count twice"
    return None


run_check(find_bug)
