"""On a graph, rare off-topic queries miss the recall if their distances are those of easy ones."""

import sys
import time
import traceback

import numpy as np
from cluster_harness import Cluster, Node
from numpy.typing import NDArray

IS_CONTROL = "--control" in sys.argv
ROW_COUNT, DIMENSION, TOPIC_COUNT, QUERY_COUNT, K = 200_000, 256, 1_000, 500, 10
# Several float32 steps of a squared distance, so that ties are not counted as misses.
TOLERANCE = 1e-3


def search_batch(node: Node, queries: NDArray[np.float64]) -> list[list[int]]:
    searches = [{"vector": query, "k": K, "exact": IS_CONTROL} for query in queries.tolist()]
    request = {"timeout_ms": 50_000, "consistency": "strong", "searches": searches}
    status, body = node.call("notes", "search/batch", request)
    assert status == 200, (status, body)
    return [[int(hit["id"]) for hit in result["hits"]] for result in body["results"]]


def measure_recall() -> float:
    generator = np.random.default_rng(305)
    centers = generator.standard_normal((TOPIC_COUNT, DIMENSION))

    def generate_vectors(topics: NDArray[np.int64]) -> NDArray[np.float64]:
        noise = 0.3 * generator.standard_normal((len(topics), DIMENSION))
        vectors = centers[topics] + noise * np.exp(generator.standard_normal((len(topics), 1)))
        return vectors.astype(np.float32).astype(np.float64)

    topics = generator.integers(TOPIC_COUNT, size=ROW_COUNT)
    rows = generate_vectors(topics)
    squared_norms = (rows * rows).sum(axis=1)
    is_loaded = squared_norms > np.median(squared_norms)
    rows, squared_norms = rows[is_loaded], squared_norms[is_loaded]
    queries = rows.std(axis=0) * generator.standard_normal((QUERY_COUNT, DIMENSION))
    with Cluster(12000, arguments=["--threads", "2"]) as cluster:
        node = cluster.nodes[0]

        def send_common_searches(seconds: float) -> None:
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                search_batch(node, generate_vectors(generator.choice(topics, 40)))
                time.sleep(0.03)

        node.create_collection("notes", DIMENSION, "l2")
        assert node.call("notes", "rebuild", {"index": "graph"})[0] == 200
        for indexes in np.array_split(np.arange(len(rows)), 100):
            upserts = [{"id": str(index), "vector": rows[index].tolist()} for index in indexes]
            node.write_rows("notes", {"upserts": upserts})
        send_common_searches(40)
        results = [ids for batch in np.split(queries, 10) for ids in search_batch(node, batch)]
    all_distances = squared_norms - 2 * queries @ rows.T
    found_count = sum(
        int((distances[ids] <= np.partition(distances, K - 1)[K - 1] + TOLERANCE).sum())
        for distances, ids in zip(all_distances, results)
    )
    return found_count / (K * QUERY_COUNT)


try:
    recall = measure_recall()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"recall@{K} of {QUERY_COUNT} off-topic queries: {recall:.3f}")
sys.exit(int(recall < 0.95))
