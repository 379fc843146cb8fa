"""Times every operation through HTTP, unary gRPC, the Rust client and Python.

Requests go one at a time to the node at --url, and none is repeated. The output is a Markdown table
of median milliseconds. Python's times include converting the arguments and results; the others are
for prepared requests. Build the replay program first:

    cargo build --release --example replay_requests
"""

import argparse
import itertools
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import orjson

import tidegate
from tidegate import _reads, _writes

COLLECTION = "tidegate-bench-operations"
TIMEOUT_MS = 120_000
REPLAYED_INTERFACES = ("http", "unary", "rust")
PROBE_COUNT = 3
SECONDS_PER_CELL = 0.5
MAX_REPETITIONS = 300
FILTER_RESOLUTION = 100_000


@dataclass
class Case:
    """A kind of request. `create_arguments` returns new keyword arguments for `method`."""

    name: str
    method: str
    create_arguments: Callable[[], dict[str, Any]]


class Workload:
    """Draws the arguments of requests for a collection of `base` rows."""

    def __init__(self, base: Any, queries: Any) -> None:
        self._row_count = len(base)
        self._queries = queries
        self._rng = np.random.default_rng()
        self._new_ids = map("new-{}".format, itertools.count())
        self._buckets = itertools.count()

    def _draw_vectors(self, count: int) -> Any:
        return self._queries[self._rng.integers(len(self._queries), size=count)]

    def _draw_ids(self, count: int) -> list[str]:
        return list(map(str, self._rng.choice(self._row_count, count, replace=False)))

    def _draw_filter(self, fraction: float) -> tidegate.Filter:
        width = round(fraction * FILTER_RESOLUTION)
        start = int(self._rng.integers(FILTER_RESOLUTION - width + 1))
        return {"bucket": {"$gte": start, "$lt": start + width}}

    def _create_search(self, name: str, fraction: float | None = None, **arguments: Any) -> Case:
        def create_arguments() -> dict[str, Any]:
            condition = {} if fraction is None else {"filter": self._draw_filter(fraction)}
            return {"vector": self._draw_vectors(1)[0], "k": 10, **condition, **arguments}

        return Case(f"search, {name}", "search", create_arguments)

    def _create_sized_case(
        self, name: str, method: str, create: Callable[[int], dict[str, Any]], size: int
    ) -> Case:
        return Case(name.format(f"{size:,}"), method, lambda: create(size))

    def _draw_upserts(self, count: int) -> dict[str, Any]:
        ids = list(itertools.islice(self._new_ids, count))
        return {
            "ids": ids,
            "vectors": self._draw_vectors(count),
            "attributes": [{"team": 1}] * count,
        }

    def _draw_updates(self, count: int) -> dict[str, Any]:
        return {"updates": {id: {"status": "closed"} for id in self._draw_ids(count)}}

    def list_cases(self) -> list[Case]:
        """Return all cases. Those that delete rows come last."""
        cases = [self._create_search(f"k = {k:,}", k=k) for k in (1, 10, 100, 1000)]
        cases += [
            self._create_search(f"filter matches {100 * f:g}%", f)
            for f in (1e-5, 1e-3, 0.01, 0.1, 0.9)
        ]
        cases += [
            self._create_search("exact", exact=True),
            self._create_search("strong", consistency="strong"),
            self._create_search("score threshold", score_threshold=0.8),
            Case("search by id", "search", lambda: {"id": self._draw_ids(1)[0], "k": 10}),
            Case("count", "count", dict),
            Case("count, filter matches 10%", "count", lambda: {"filter": self._draw_filter(0.1)}),
            Case(
                "scan 100, filter matches 0.1%", "scan", lambda: {"filter": self._draw_filter(1e-3)}
            ),
        ]
        sized_cases: list[tuple[str, str, Callable[[int], dict[str, Any]], tuple[int, ...]]] = [
            (
                "batch search {}",
                "search_batch",
                lambda n: {"vectors": self._draw_vectors(n)},
                (8, 256),
            ),
            ("get {}", "get", lambda n: {"ids": self._draw_ids(n)}, (1, 100, 10_000)),
            ("scan {}", "scan", lambda n: {"limit": n}, (100, 10_000)),
            ("upsert {}", "write", self._draw_upserts, (1, 100, 10_000)),
            ("conditional upsert {}", "write", self._draw_conditional_upserts, (1, 1000)),
            ("update attributes {}", "write", self._draw_updates, (1, 10_000)),
            ("delete {}", "write", lambda n: {"deletes": self._draw_ids(n)}, (1, 1000)),
        ]
        for name, method, create, sizes in sized_cases:
            cases += [self._create_sized_case(name, method, create, size) for size in sizes]
        name = "delete by filter, matches 0.001%"
        return [
            *cases,
            Case(name, "write", lambda: {"delete_filter": {"bucket": next(self._buckets)}}),
        ]

    def _draw_conditional_upserts(self, count: int) -> dict[str, Any]:
        arguments = self._draw_upserts(count)
        return {**arguments, "conditions": dict.fromkeys(arguments["ids"], 0)}


def encode_http_body(method: str, arguments: dict[str, Any]) -> bytes:
    """Return the JSON body that is equivalent to a call of the Python method."""
    body = dict(arguments)
    if method == "search_batch":
        body["searches"] = [{"vector": vector, "k": 10} for vector in body.pop("vectors")]
    if method == "write":
        rows = zip(*(body.pop(key, ()) for key in ("ids", "vectors", "attributes")), strict=True)
        body["upserts"] = [
            dict(zip(("id", "vector", "attributes"), row, strict=True)) for row in rows
        ]
        body["updates"] = [
            {"id": id, "attributes": value} for id, value in body.get("updates", {}).items()
        ]
        conditions = body.get("conditions", {}).items()
        body["conditions"] = [
            {"id": id, "commit_timestamp": str(value)} for id, value in conditions
        ]
    return orjson.dumps({**body, "timeout_ms": TIMEOUT_MS}, option=orjson.OPT_SERIALIZE_NUMPY)


def encode_frame(method: str, arguments: dict[str, Any]) -> bytes:
    """Return the protobuf frame that the Python method would send."""
    create_call = getattr(_writes if method == "write" else _reads, method)
    return bytes(create_call(COLLECTION, **arguments, timeout_ms=TIMEOUT_MS).encode_frame())


def time_replay(options: argparse.Namespace, interface: str, case: Case, count: int) -> float:
    """Return the median milliseconds of `count` requests sent by the replay program."""
    encode = encode_http_body if interface == "http" else encode_frame
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, str(index)) for index in range(count)]
        for path in paths:
            path.write_bytes(encode(case.method, case.create_arguments()))
        job = {
            "interface": interface,
            "url": options.url,
            "path": f"/v1/collections/{COLLECTION}/{case.method.replace('_', '/')}",
            "request_files": list(map(str, paths)),
        }
        return float(subprocess.check_output([options.replay], input=orjson.dumps(job)))


def time_python(session: tidegate.Session, case: Case, count: int) -> float:
    """Return the median milliseconds of `count` calls."""
    latencies = []
    for arguments in [case.create_arguments() for _ in range(count)]:
        started_at = time.perf_counter()
        getattr(session, case.method)(COLLECTION, **arguments, timeout_ms=TIMEOUT_MS)
        latencies.append(1000 * (time.perf_counter() - started_at))
    return statistics.median(latencies)


def load_rows(session: tidegate.Session, base: Any) -> None:
    """Replace the collection, and print the rate of the bulk load."""
    if any(collection.name == COLLECTION for collection in session.list_collections()):
        session.delete_collection(COLLECTION)
    session.create_collection(COLLECTION, base.shape[1])
    attributes = [{"bucket": row % FILTER_RESOLUTION, "team": row % 8} for row in range(len(base))]
    started_at, cpu_at_start = time.perf_counter(), time.process_time()
    session.bulk_load(COLLECTION, range(len(base)), base, attributes)
    cpu_us = 1e6 * (time.process_time() - cpu_at_start) / len(base)
    session.search(COLLECTION, base[0], filter={"team": 0}, timeout_ms=TIMEOUT_MS)
    rate = len(base) / (time.perf_counter() - started_at)
    print(f"Bulk load from Python: {rate:,.0f} searchable rows/s, {cpu_us:.1f} µs CPU per row\n")


def main() -> None:
    """Load the rows and print the table."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--url", default="http://127.0.0.1:7420")
    parser.add_argument("--base", type=Path, required=True, help="rows to load (.npy)")
    parser.add_argument("--queries", type=Path, required=True, help="queries and new rows (.npy)")
    parser.add_argument("--rows", type=int, default=1_000_000, help="rows of --base to use")
    parser.add_argument("--replay", default="target/release/examples/replay_requests")
    options = parser.parse_args()

    base = np.load(options.base, mmap_mode="r")[: options.rows]
    with tidegate.Client(options.url, discover_members=False) as client:
        session = client.create_session()
        load_rows(session, base)
        print("| Operation (median ms) | HTTP | Unary gRPC | Rust client | Python |")
        print("|---|--:|--:|--:|--:|")
        for case in Workload(base, np.load(options.queries)).list_cases():
            probe_ms = time_python(session, case, PROBE_COUNT)
            count = min(max(int(1000 * SECONDS_PER_CELL / probe_ms), 5), MAX_REPETITIONS)
            medians = [time_replay(options, name, case, count) for name in REPLAYED_INTERFACES]
            medians.append(time_python(session, case, count))
            print(
                f"| {case.name} | {' | '.join(f'{value:.3g}' for value in medians)} |", flush=True
            )
        session.delete_collection(COLLECTION)


if __name__ == "__main__":
    main()
