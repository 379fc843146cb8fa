"""Rare off-topic searches have a recall below 0.95 if the rows form large groups of near-duplicates."""

import sys
import time
import traceback

import numpy as np
from cluster_harness import Cluster
from numpy.typing import NDArray
from recall_support import search_batch

NOISE = 0.1 if "--control" in sys.argv else 0.001
ROW_COUNT, DIMENSION, GROUP_COUNT, QUERY_COUNT, K = 72_000, 128, 100, 300, 10
# About 8 float32 steps of a squared distance, so that ties are not counted as misses.
TOLERANCE = 1e-6


def measure_recall() -> float:
    generator = np.random.default_rng()
    directions = generator.normal(size=(GROUP_COUNT + QUERY_COUNT, DIMENSION))
    directions /= np.linalg.norm(directions, axis=1, keepdims=True)

    def generate_vectors(count: int) -> NDArray[np.float64]:
        noise = NOISE * generator.normal(size=(count, DIMENSION)) / DIMENSION**0.5
        vectors = directions[generator.integers(GROUP_COUNT, size=count)] + noise
        return vectors.astype(np.float32).astype(np.float64)

    rows = generate_vectors(ROW_COUNT)
    squared_norms = (rows * rows).sum(axis=1)
    with Cluster(12000, arguments=["--threads", "2"]) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", DIMENSION, "l2")
        for indexes in np.array_split(np.arange(ROW_COUNT), 36):
            upserts = [{"id": str(index), "vector": rows[index].tolist()} for index in indexes]
            node.write_rows("notes", {"upserts": upserts})
        deadline = time.monotonic() + 13
        while time.monotonic() < deadline:
            search_batch(node, generate_vectors(20), K)
            time.sleep(0.05)
        found_count = 0
        for query in directions[GROUP_COUNT:]:
            distances = squared_norms - 2 * (rows @ query)
            is_neighbor = distances <= np.partition(distances, K - 1)[K - 1] + TOLERANCE
            ids = search_batch(node, np.vstack([query, generate_vectors(8)]), K)[0]
            found_count += int(is_neighbor[ids].sum())
        for query in directions[GROUP_COUNT:][:50]:
            distances = squared_norms - 2 * (rows @ query)
            _, body = node.call(
                "notes", "search", {"vector": query.tolist(), "k": K, "exact": True}
            )
            worst_distance = max(distances[int(hit["id"])] for hit in body["hits"])
            assert worst_distance <= np.partition(distances, K - 1)[K - 1] + TOLERANCE
    return found_count / (K * QUERY_COUNT)


try:
    recall = measure_recall()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"recall@{K} of {QUERY_COUNT} off-topic queries at noise {NOISE}: {recall:.3f}")
sys.exit(int(recall < 0.95))
