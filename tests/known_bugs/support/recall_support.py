"""Measures the recall of rare queries between two topics, among on-topic queries of any width."""

import json
import subprocess
import sys
import time
import traceback
from typing import NoReturn

import numpy as np
from cluster_harness import Cluster, Node
from numpy.typing import NDArray

Vectors = NDArray[np.float32]

IS_CONTROL = "--control" in sys.argv
ROW_COUNT, DIMENSION, RARE_QUERY_COUNT, BATCH_LENGTH = 80_000, 64, 1_000, 50
generator = np.random.default_rng(1)


def normalize_vectors(vectors: NDArray[np.floating]) -> Vectors:
    return (vectors / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.float32)


def generate_unit_vectors(count: int) -> Vectors:
    return normalize_vectors(generator.standard_normal((count, DIMENSION)))


def choose_vectors(vectors: Vectors, count: int) -> Vectors:
    return vectors[generator.integers(len(vectors), size=count)]


def generate_common_queries(topics: Vectors, count: int) -> Vectors:
    noise = 0.4 if IS_CONTROL else generator.uniform(0.3, 1.2, (count, 1))
    return normalize_vectors(choose_vectors(topics, count) + noise * generate_unit_vectors(count))


def import_rows(node: Node, rows: Vectors) -> None:
    path = f"{node.directory}-rows"
    np.save(f"{path}.npy", rows)
    with open(f"{path}.metadata.jsonl", "w") as file:
        file.writelines(json.dumps({"id": str(index)}) + "\n" for index in range(len(rows)))
    options = ["--collection", "notes", "--metric", "cosine", "--url", node.url]
    subprocess.run([node.binary, "import", f"{path}.npy", *options], check=True)


def search_batch(node: Node, queries: Vectors, k: int) -> list[list[int]]:
    searches = [{"vector": query, "k": k} for query in queries.tolist()]
    request = {"timeout_ms": 50_000, "consistency": "strong", "searches": searches}
    status, body = node.call("notes", "search/batch", request)
    assert status == 200, (status, body)
    return [[int(hit["id"]) for hit in result["hits"]] for result in body["results"]]


def measure_two_topic_recall(index_kind: str, topic_count: int, k: int) -> float:
    topics = generate_unit_vectors(topic_count)
    rows = normalize_vectors(
        choose_vectors(topics, ROW_COUNT) + 0.4 * generate_unit_vectors(ROW_COUNT)
    )
    rare_queries = normalize_vectors(
        choose_vectors(rows, RARE_QUERY_COUNT) + choose_vectors(rows, RARE_QUERY_COUNT)
    )
    results = []
    with Cluster(13500, arguments=["--threads", "2"]) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", DIMENSION, "cosine")
        assert node.call("notes", "rebuild", {"index": index_kind})[0] == 200
        import_rows(node, rows)
        # This waits for the index.
        search_batch(node, generate_common_queries(topics, 1), k)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            search_batch(node, generate_common_queries(topics, 20), k)
            time.sleep(0.03)
        for query in rare_queries:
            queries = generate_common_queries(topics, BATCH_LENGTH)
            index = int(generator.integers(BATCH_LENGTH))
            queries[index] = query
            results.append(search_batch(node, queries, k)[index])
    found_count = sum(
        int((scores[ids] >= np.partition(scores, -k)[-k] - 3e-6).sum())
        for scores, ids in zip(rare_queries @ rows.T, results)
    )
    return found_count / (k * RARE_QUERY_COUNT)


def run_reproduction(index_kind: str, topic_count: int, k: int) -> NoReturn:
    try:
        recall = measure_two_topic_recall(index_kind, topic_count, k)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"recall@{k} of {RARE_QUERY_COUNT} queries between two topics: {recall:.3f}")
    sys.exit(int(recall < 0.95))
