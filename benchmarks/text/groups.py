"""Compares the CPU time and the recall of searches with and without `group_by`, on a local node.

The last 1,000 vectors of the file are the queries. The groups are the tickets of a corpus from
prepare.py, or else the rows that are nearest to the same one of some randomly drawn rows.
"""

import argparse
import json
import time
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tidegate import Client, Hit, Session

from load import read_cpu_times

COLLECTION = "groups"
QUERY_COUNT, BATCH_SIZE, K = 1_000, 10, 10
WARMUP_SECONDS, REPEAT_COUNT = 20, 5
# `None` stands for a search without `group_by`.
GROUP_SIZES = [None, 1, 3]


def group_by_neighborhood(vectors: NDArray[Any], rows_per_group: int) -> list[int]:
    centers = np.random.default_rng(1).choice(vectors, len(vectors) // rows_per_group, False)
    blocks = np.array_split(vectors, len(vectors) // 1_000)
    return [int(group) for block in blocks for group in (block @ centers.T).argmax(axis=1)]


def list_expected_keys(scores: NDArray[Any], groups: NDArray[Any], size: int | None) -> set[int]:
    """Returns the best groups at size 1, and otherwise the rows of the exact answer."""
    order = np.argsort(-scores)
    if size is None:
        return set(order[:K].tolist())
    ranked_groups = groups[order]
    best_groups = ranked_groups[np.sort(np.unique(ranked_groups[:20_000], True)[1])[:K]]
    if size == 1:
        return set(best_groups.tolist())
    return {int(row) for group in best_groups for row in order[ranked_groups == group][:size]}


def run_searches(session: Session, queries: NDArray[Any], size: int | None) -> list[list[Hit]]:
    options: dict[str, Any] = {"group_by": "ticket", "group_size": size} if size else {}
    return [
        hits
        for batch in np.split(queries, len(queries) // BATCH_SIZE)
        for hits in session.search_batch(COLLECTION, batch, K, timeout_ms=60_000, **options).results
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("vectors_file", type=Path, help="unit vectors, as .npy")
    parser.add_argument("pids", type=int, nargs="+", help="of all nodes")
    parser.add_argument("--rows-per-group", type=int)
    arguments = parser.parse_args()
    vectors = np.load(arguments.vectors_file)
    vectors, queries = vectors[:-QUERY_COUNT], vectors[-QUERY_COUNT:]
    if arguments.rows_per_group:
        tickets = group_by_neighborhood(vectors, arguments.rows_per_group)
    else:
        tickets = json.loads(arguments.vectors_file.with_suffix(".json").read_text())["tickets"]
        vectors = vectors[: len(tickets)]
    session, groups = Client(arguments.url).create_session(), np.array(tickets)
    session.create_collection(COLLECTION, vectors.shape[1])
    attributes = [{"ticket": f"T-{ticket}"} for ticket in tickets]
    session.bulk_load(COLLECTION, range(len(vectors)), vectors, attributes)
    expected = {
        size: [list_expected_keys(scores, groups, size) for scores in queries[:300] @ vectors.T]
        for size in GROUP_SIZES
    }
    deadline = time.monotonic() + WARMUP_SECONDS
    while time.monotonic() < deadline:
        for size in GROUP_SIZES:
            run_searches(session, queries, size)

    for _ in range(REPEAT_COUNT):
        for size in GROUP_SIZES:
            start = sum(read_cpu_times(pid)["requests"] for pid in arguments.pids)
            for _ in range(3):
                results = run_searches(session, queries, size)
            nanoseconds = sum(read_cpu_times(pid)["requests"] for pid in arguments.pids) - start
            keys = [[int(hit.id) for hit in hits] for hits in results]
            keys = [groups[rows].tolist() for rows in keys] if size == 1 else keys
            pairs = zip(expected[size], keys, strict=False)
            recall = np.mean([len(exact & set(found)) / len(exact) for exact, found in pairs])
            cost = nanoseconds / (3 * QUERY_COUNT) / 1e3
            print(f"group_size {size}: {cost:.0f} µs, recall {recall:.3f}", flush=True)
    session.delete_collection(COLLECTION)


if __name__ == "__main__":
    main()
