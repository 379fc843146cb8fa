"""Shared helpers of the recall scripts."""

import sys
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
