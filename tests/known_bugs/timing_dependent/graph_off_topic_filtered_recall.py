"""On a `graph`, 1,000 off-topic filtered searches after on-topic traffic have a recall far below
0.95.

--control uses the partitioned index.
"""

import sys
import time
import traceback

import numpy as np
from node_harness import Node
from recall_support import (
    IS_CONTROL,
    PORT,
    Vectors,
    choose_rows,
    generate_unit_vectors,
    measure_recall,
    search_ids,
)


def reproduce_bug() -> bool:
    dimension, search_filter = 256, {"bucket": {"$lt": 80}}
    topics = generate_unit_vectors(400, dimension)

    def generate_on_topic_vectors(count: int) -> Vectors:
        return choose_rows(topics, count) + np.float32(0.15) * generate_unit_vectors(
            count, dimension
        )

    node = Node(port=PORT, arguments=["--threads", "2"])
    node.client.create_collection("notes", dimension, "cosine")
    node.client.post_with_retry(
        "notes", "rebuild", {"index": "partitioned" if IS_CONTROL else "graph"}
    )
    node.import_vectors(
        "notes", generate_on_topic_vectors(30_000), "cosine", lambda index: {"bucket": index % 100}
    )
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for k in (10, 100):
            search_ids(node, generate_on_topic_vectors(1)[0], k=k)
            search_ids(node, generate_on_topic_vectors(1)[0], k=k, filter=search_filter)
    recall = measure_recall(
        node, generate_unit_vectors(1_000, dimension), k=10, filter=search_filter
    )
    print(f"recall@10 of 1,000 off-topic searches with an 80% filter: {recall:.3f}")
    return recall < 0.95


if __name__ == "__main__":
    try:
        sys.exit(int(reproduce_bug()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
