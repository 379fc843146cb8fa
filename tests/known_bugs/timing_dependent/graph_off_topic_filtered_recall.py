"""On a `graph`, 1,000 off-topic filtered searches after on-topic traffic have a recall far below
0.95.

--control uses the partitioned index.
"""

import sys
import time
import traceback
from typing import Any

import numpy as np
from node_harness import Node
from numpy.typing import NDArray

IS_CONTROL = "--control" in sys.argv
PORT = 12000
Vectors = NDArray[np.float32]
generator = np.random.default_rng(1)


def generate_unit_vectors(count: int, dimension: int = 64) -> Vectors:
    vectors = generator.standard_normal((count, dimension), dtype=np.float32)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors


def choose_rows(rows: Vectors, count: int) -> Vectors:
    return rows[generator.integers(len(rows), size=count)]


def search_ids(node: Node, query: Vectors, **options: Any) -> set[str]:
    body = {"vector": query, "include_attributes": False, "timeout_ms": 30_000, **options}
    return {hit["id"] for hit in node.client.post_with_retry("notes", "search", body)["hits"]}


def measure_recall(node: Node, queries: Vectors, **options: Any) -> float:
    """Returns the mean recall against `exact` searches. A query without any true hit counts as 1."""
    results = [search_ids(node, query, **options) for query in queries]
    expected_results = [search_ids(node, query, exact=True, **options) for query in queries]
    return float(
        np.mean(
            [
                len(ids & expected) / len(expected) if expected else 1
                for ids, expected in zip(results, expected_results)
            ]
        )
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
