"""On shards, recall at k = 1 is below 0.95 if the best hit is one of a few rows outside all topics.

0.5% of the rows are outliers. A query is the sum of an outlier and a topic, and follows a warmup with
sums of a topic and noise, whose hits are as distant.
--steady warms up with the measured kind. --control measures on-topic queries.
--unsharded uses no shards.
--top-10 uses k = 10, cosine and denser topics.
--on-topic warms up with on-topic queries.
"""

import sys
import time
import traceback

import numpy as np
from cluster_harness import Cluster, Node
from numpy.typing import NDArray

IS_CONTROL, IS_STEADY = "--control" in sys.argv, "--steady" in sys.argv
IS_SHARDED = "--unsharded" not in sys.argv
ROW_COUNT, OUTLIER_COUNT, DIMENSION = 200_000, 1_000, 64
IS_TOP_10, IS_NOISY = "--top-10" in sys.argv, "--on-topic" not in sys.argv and not IS_STEADY
K, METRIC, TOPIC_COUNT, NOISE = (10, "cosine", 50, 0.1) if IS_TOP_10 else (1, "l2", 100, 0.2)
BATCH_LENGTH, WARMUP_SECONDS, ROUND_COUNT, ROUND_LENGTH = 50, 30, 5, 1_000
# Several float32 steps of a squared distance, so that ties are not counted as misses.
TOLERANCE = 2e-5 if METRIC == "cosine" else 1e-3


def search_batch(node: Node, queries: NDArray[np.float32]) -> list[list[int]]:
    searches = [{"vector": query, "k": K} for query in queries.tolist()]
    request = {"timeout_ms": 50_000, "consistency": "strong", "searches": searches}
    status, body = node.call("notes", "search/batch", request)
    assert status == 200, (status, body)
    time.sleep(0.03)
    return [[int(hit["id"]) for hit in result["hits"]] for result in body["results"]]


def measure_recalls() -> NDArray[np.float64]:
    generator = np.random.default_rng(7)

    def generate_noise(count: int) -> NDArray[np.float32]:
        return generator.standard_normal((count, DIMENSION), dtype=np.float32)

    def generate_vectors(count: int, is_on_topic: bool) -> NDArray[np.float32]:
        if is_on_topic:
            return generator.choice(topics, count) + NOISE * generate_noise(count)
        return generator.choice(outliers, count) + 0.8 * generator.choice(topics, count)

    topics, outliers = generate_noise(TOPIC_COUNT), generate_noise(OUTLIER_COUNT)
    rows = np.concatenate([generate_vectors(ROW_COUNT, True), outliers])
    generator.shuffle(rows)
    if METRIC == "cosine":
        rows /= np.linalg.norm(rows, axis=1, keepdims=True)
    batch_count = ROUND_COUNT * ROUND_LENGTH // BATCH_LENGTH
    batches = [generate_vectors(BATCH_LENGTH, IS_CONTROL) for _ in range(batch_count)]
    with Cluster(23000, 1, 2 if IS_SHARDED else 0, arguments=["--threads", "2"]) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", DIMENSION, METRIC)
        for indexes in np.array_split(np.arange(len(rows)), 50):
            upserts = [{"id": str(index), "vector": rows[index].tolist()} for index in indexes]
            node.write_rows("notes", {"upserts": upserts})
        if IS_SHARDED:
            assert cluster.set_shards({"shards": 4}), "the layout did not settle"
        deadline = time.monotonic() + WARMUP_SECONDS
        while time.monotonic() < deadline:
            if IS_NOISY:
                batch = generate_noise(BATCH_LENGTH) + 0.8 * generator.choice(topics, BATCH_LENGTH)
            else:
                batch = generate_vectors(BATCH_LENGTH, not IS_STEADY)
            search_batch(node, batch)
        results = [search_batch(node, batch) for batch in batches]
    squared_norms = (rows * rows).sum(axis=1)
    is_found = [
        distances[hit_ids] <= np.partition(distances, K - 1)[K - 1] + TOLERANCE
        for batch, ids in zip(batches, results)
        for distances, hit_ids in zip(squared_norms - 2 * batch @ rows.T, ids)
    ]
    return np.reshape(is_found, (ROUND_COUNT, ROUND_LENGTH * K)).mean(axis=1)


try:
    recalls = measure_recalls()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"recall@{K} is {recalls.mean():.3f}; for each {ROUND_LENGTH} searches: {recalls.tolist()}")
sys.exit(int(recalls.mean() < 0.95))
