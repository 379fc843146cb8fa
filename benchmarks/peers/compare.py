#!/usr/bin/env python3
"""Compare the CPU that Tidegate's indexes and peer libraries need for one replica share.

A replica share is 12,500 searches, 22,500 inserts and 22,500 removals a second. Every index is
tuned to recall@10 of 0.95 on the same data. The comparison favors the libraries: they remove no
rows, train for free, and search in large batches if that is cheaper. Tidegate is measured under
churn, one query at a time.
"""

import argparse
import hashlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import faiss
import numpy as np

from libraries import Faiss, Hnswlib, K, Library, Qdrant, RowNumbers, Vectors, list_faiss_factories

SEARCH_RATE = 12_500
INSERT_RATE = 22_500
REMOVE_RATE = 22_500
TARGET_RECALL = 0.95
MAX_EFFORT = 2048
QUERY_COUNT = 3000
# The rows at the end of the dataset whose insertion each repeat times.
INSERT_COUNT = 10_000
REPOSITORY = Path(__file__).resolve().parents[2]
LIBRARY_NAMES = ["hnswlib", "faiss", "qdrant"]
INDEX_NAMES = ["partitioned"]


@dataclass(frozen=True)
class Sample:
    """The CPU microseconds for each operation in one repeat."""

    search_us: float
    insert_us: float
    remove_us: float = 0.0

    @property
    def cores(self) -> float:
        update_us = INSERT_RATE * self.insert_us + REMOVE_RATE * self.remove_us
        return (SEARCH_RATE * self.search_us + update_us) / 1e6


@dataclass(frozen=True)
class Result:
    name: str
    settings: str
    recall: float
    samples: list[Sample]

    @property
    def cores(self) -> float:
        return statistics.median(sample.cores for sample in self.samples)


class Dataset:
    """Unit-length rows and queries, with the exact answers among the rows indexed in advance."""

    def __init__(self, directory: Path, repeat_count: int) -> None:
        rows: Vectors = np.load(directory / "base.npy").astype(np.float32, copy=False)
        self.queries: Vectors = np.load(directory / "queries.npy")[:QUERY_COUNT].astype(np.float32)
        faiss.normalize_L2(rows)
        faiss.normalize_L2(self.queries)
        self.row_count = len(rows)
        indexed_count = len(rows) - repeat_count * INSERT_COUNT
        if indexed_count < INSERT_COUNT:
            minimum = (repeat_count + 1) * INSERT_COUNT
            sys.exit(f"error: base.npy has {len(rows)} rows, expected at least {minimum}")
        self.rows = rows[:indexed_count]
        self.insert_batches = np.split(rows[indexed_count:], repeat_count)
        scores, _ = faiss.knn(self.queries, self.rows, K, metric=faiss.METRIC_INNER_PRODUCT)
        self.lowest_scores = scores[:, -1:]

    def compute_recall(self, results: RowNumbers) -> float:
        """Return the share of `results` that score as well as the exact `K`-th row."""
        scores = np.einsum("qd,qkd->qk", self.queries, self.rows[results])
        return float(np.mean((scores >= self.lowest_scores - 1e-6) & (results >= 0)))

    def compute_digest(self) -> str:
        return f"{len(self.rows)}-{hashlib.sha256(self.rows[::997].tobytes()).hexdigest()[:12]}"


def find_effort(library: Library, dataset: Dataset, rerank_factor: int) -> tuple[int, float] | None:
    """Return the lowest effort that reaches the target and its recall, or None if none does."""
    recalls: dict[int, float] = {}

    def is_sufficient(effort: int) -> bool:
        results = library.search(dataset.queries, effort, rerank_factor)
        recalls[effort] = dataset.compute_recall(results)
        return recalls[effort] >= TARGET_RECALL

    low, high = 0, 32
    while not is_sufficient(high):
        has_plateaued = recalls[high] - recalls.get(low, 0) < (TARGET_RECALL - recalls[high]) / 4
        if high >= MAX_EFFORT or has_plateaued:
            return None
        low, high = high, 2 * high
    while high - low > max(1, high // 32):
        middle = (low + high) // 2
        low, high = (low, middle) if is_sufficient(middle) else (middle, high)
    return high, recalls[high]


def measure_search(library: Library, queries: Vectors, effort: int, rerank_factor: int) -> float:
    """Return the CPU microseconds for each query, in one batch or singly, whichever is lower."""
    seconds = []
    for batch_length in (len(queries), 1):
        start = time.process_time()
        for first in range(0, len(queries), batch_length):
            library.search(queries[first : first + batch_length], effort, rerank_factor)
        seconds.append(time.process_time() - start)
    return 1e6 * min(seconds) / len(queries)


def measure_library(library: Library, dataset: Dataset) -> Result | None:
    """Tune `library` and time it. Return None if it cannot reach the target recall."""
    options = []
    for factor in library.rerank_factors:
        if tuning := find_effort(library, dataset, factor):
            options.append(
                (measure_search(library, dataset.queries, tuning[0], factor), factor, *tuning)
            )
    if not options:
        return None
    _, factor, effort, recall = min(options)
    # The exact answers cover only the rows indexed in advance, so all searches come first.
    search_us = [
        measure_search(library, dataset.queries, effort, factor) for _ in dataset.insert_batches
    ]
    insert_us = [1e6 * library.measure_insert(rows) for rows in dataset.insert_batches]
    settings = f"{library.settings}; effort {effort}, rerank {factor}x"
    return Result(library.library_name, settings, recall, list(map(Sample, search_us, insert_us)))


def list_builders(
    args: argparse.Namespace, dataset: Dataset, cache_directory: Path
) -> Iterator[Callable[[], Library]]:
    """Yield a builder for each selected configuration, so that only one is in memory at once."""
    if "hnswlib" in args.only:
        yield partial(Hnswlib, dataset.rows, dataset.row_count, cache_directory, args.threads)
    if "faiss" in args.only:
        for factory in args.faiss_factory or list_faiss_factories(*dataset.rows.shape):
            yield partial(Faiss, dataset.rows, factory, cache_directory, args.threads)
    if "qdrant" in args.only:
        yield partial(Qdrant, dataset.rows, cache_directory, args.threads)


def measure_libraries(args: argparse.Namespace, cache_root: Path) -> list[Result]:
    """Return the cheapest configuration of each selected library."""
    dataset = Dataset(args.data_directory, args.repeats)
    cache_directory = cache_root / dataset.compute_digest()
    cache_directory.mkdir(parents=True, exist_ok=True)
    best: dict[str, Result] = {}
    for build_library in list_builders(args, dataset, cache_directory):
        library = build_library()
        result = measure_library(library, dataset)
        failure = f"{library.settings} does not reach recall {TARGET_RECALL}"
        print(format_row(result) if result else failure, file=sys.stderr, flush=True)
        del library
        if result and (result.name not in best or result.cores < best[result.name].cores):
            best[result.name] = result
    return list(best.values())


def measure_tidegate(index_name: str, args: argparse.Namespace) -> Result:
    """Run the index benchmark of the Rust workspace."""
    command = ["cargo", "run", "--quiet", "--release", "-p", "tidegate-index"]
    command += ["--example", "index_benchmark", "--"]
    command += ["--data", str(args.data_directory.resolve()), "--repeats", str(args.repeats)]
    output = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    records = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    samples = [Sample(row["search_us"], row["insert_us"], row["remove_us"]) for row in records]
    return Result("Tidegate", index_name, min(row["recall"] for row in records), samples)


def format_row(result: Result) -> str:
    def format_range(field: str, digits: int) -> str:
        values = [getattr(sample, field) for sample in result.samples]
        low, high = f"{min(values):.{digits}f}", f"{max(values):.{digits}f}"
        return low if low == high else f"{low} to {high}"

    cells = [result.name, result.settings, f"{result.recall:.3f}", format_range("search_us", 0)]
    cells += [format_range("insert_us", 1), format_range("remove_us", 1), format_range("cores", 2)]
    return f"| {' | '.join(cells)} |"


def print_report(indexes: list[Result], libraries: list[Result]) -> None:
    print("| Index | Settings | Recall@10 | Search µs | Insert µs | Remove µs | Cores |")
    print("|---" * 7 + "|")
    for result in sorted(indexes + libraries, key=lambda result: result.cores):
        print(format_row(result))
    print()
    for index in indexes:
        for library in sorted(libraries, key=lambda result: result.cores):
            ratio = index.cores / library.cores
            print(f"- {index.settings} / {library.name}: {ratio:.3f} (median cores)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="holds base.npy and queries.npy")
    names = LIBRARY_NAMES + INDEX_NAMES
    parser.add_argument("--only", nargs="+", choices=names, default=names)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="for untimed builds")
    parser.add_argument("--cache-directory", type=Path, help="keeps built indexes between runs")
    parser.add_argument("--faiss-factory", nargs="+", help="replaces the built-in configurations")
    args = parser.parse_args()

    indexes = [measure_tidegate(name, args) for name in INDEX_NAMES if name in args.only]
    for index in indexes:
        print(format_row(index), file=sys.stderr, flush=True)
    libraries = []
    if set(args.only) & set(LIBRARY_NAMES):
        with tempfile.TemporaryDirectory() as temporary_directory:
            libraries = measure_libraries(args, args.cache_directory or Path(temporary_directory))
    print_report(indexes, libraries)


if __name__ == "__main__":
    main()
