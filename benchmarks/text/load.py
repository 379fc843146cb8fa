"""Measures the CPU time of text searches on a local node, beside 30,000 row writes a second.

Notes and queries are drawn like those of engines/, which measures tantivy.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import re
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
from tidegate import Client, Session

COLLECTION = "notes"
DIMENSION = 8
WRITE_RATE = 30_000
WRITER_COUNT = 6
ROWS_PER_WRITE = 200
# A search tokenizes the rows that the indexer has yet to take, and saves it that work. At a low
# search rate, that would count as the cost of a few searches.
SEARCHER_COUNT = 4
MAX_BACKLOG_ROWS = 5_000
PHASE_SECONDS = 6
# Each kind of search, with the number of words in its query. A query without words is a code.
PHASES = [
    *[("text", word_count) for word_count in (0, 1, 2, 4, 12)],
    *[("vector", 0), ("hybrid", 4), ("$match", 0), ("$match", 2)],
]


def create_note(sentences: list[str], index: int) -> str:
    note = " ".join(random.choices(sentences, k=random.randint(2, 6)))
    return note if index % 3 else f"{note} ORD-{100_000 + index}"


def write_rows(url: str, sentences: list[str], row_count: int) -> None:
    """Upserts three of four rows, and deletes the fourth until the next write."""
    session, generator = Client(url).create_session(), np.random.default_rng()
    deadline, deletes = time.monotonic(), list[int]()
    while True:
        drawn = set(random.sample(range(row_count), ROWS_PER_WRITE * 3 // 4)) - set(deletes)
        ids = [*drawn, *deletes]
        deletes, ids = ids[: ROWS_PER_WRITE // 4], ids[ROWS_PER_WRITE // 4 :]
        attributes = [{"body": create_note(sentences, index)} for index in ids]
        vectors = generator.standard_normal((len(ids), DIMENSION), np.float32)
        session.write(COLLECTION, ids=ids, vectors=vectors, attributes=attributes, deletes=deletes)
        deadline += ROWS_PER_WRITE * WRITER_COUNT / WRITE_RATE
        if time.monotonic() > deadline + 1:
            print("a writer is 1 s behind its schedule, and skips those writes", flush=True)
            deadline = time.monotonic()
        time.sleep(max(0, deadline - time.monotonic()))


def read_cpu_times(pid: int) -> Counter[str]:
    """Returns the CPU nanoseconds of the process, and of its threads that serve requests."""
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    total = (int(fields[13]) + int(fields[14])) * 10**9 // os.sysconf("SC_CLK_TCK")
    totals = Counter(all=total, requests=total)
    # A thread that serves a long read can exit, so the others are subtracted.
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if not (task / "comm").read_text().startswith(("io", "read")):
                totals["requests"] -= int((task / "schedstat").read_text().split()[0])
    return totals


def run_search(
    session: Session, sentences: list[str], row_count: int, kind: str, word_count: int
) -> None:
    words = re.findall(r"[^\W_]+", create_note(sentences, 1))[1 : 1 + word_count]
    text = " ".join(words) or f"ORD-{100_000 + random.randrange(0, row_count, 3)}"
    session.search(
        COLLECTION,
        None if kind == "text" else np.random.standard_normal(DIMENSION),
        text=text if kind in ("text", "hybrid") else None,
        filter={"body": {"$match": text}} if kind == "$match" else None,
        timeout_ms=60_000,
    )


def run_phase(url: str, sentences: list[str], row_count: int, kind: str, word_count: int) -> int:
    """Searches for `PHASE_SECONDS`, and returns the number of searches."""
    with Client(url) as client:
        session, search_count = client.create_session(), 0
        deadline = time.monotonic() + PHASE_SECONDS
        while time.monotonic() < deadline:
            run_search(session, sentences, row_count, kind, word_count)
            search_count += 1
    return search_count


def read_index_status(url: str, name: str) -> dict[str, Any]:
    with urllib.request.urlopen(f"{url}/v1/status") as response:
        indexes: list[dict[str, Any]] = json.load(response)["indexes"]
    return next(index for index in indexes if index["name"] == name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("pid", type=int)
    parser.add_argument("sentences_file", type=Path)
    parser.add_argument("--rows", type=int, default=1_000_000)
    arguments = parser.parse_args()
    sentences, row_count = arguments.sentences_file.read_text().splitlines(), arguments.rows
    session = Client(arguments.url).create_session()
    session.create_collection(COLLECTION, DIMENSION, text_attributes=["body"])
    attributes = [{"body": create_note(sentences, index)} for index in range(row_count)]
    vectors = np.random.default_rng().standard_normal((row_count, DIMENSION), np.float32)
    session.bulk_load(COLLECTION, range(row_count), vectors, attributes)
    while read_index_status(arguments.url, "text")["backlog_rows"] > MAX_BACKLOG_ROWS:
        time.sleep(1)
    context = multiprocessing.get_context("spawn")
    searchers = context.Pool(SEARCHER_COUNT)
    for _ in range(WRITER_COUNT):
        context.Process(
            target=write_rows, args=(arguments.url, sentences, row_count), daemon=True
        ).start()
    time.sleep(4 * PHASE_SECONDS)
    start = read_cpu_times(arguments.pid)
    time.sleep(PHASE_SECONDS)
    idle = read_cpu_times(arguments.pid) - start
    print(f"writes alone: {idle['all'] / PHASE_SECONDS / 1e9:.2f} cores")
    for kind, word_count in PHASES:
        start, phase = read_cpu_times(arguments.pid), (sentences, row_count, kind, word_count)
        search_count = sum(searchers.starmap(run_phase, [(arguments.url, *phase)] * SEARCHER_COUNT))
        cost = (read_cpu_times(arguments.pid) - start - idle)["requests"] / search_count / 1e3
        print(f"{kind}, {word_count} words: {cost:.0f} µs, {search_count} searches", flush=True)
    memory_bytes = read_index_status(arguments.url, "text")["memory_bytes"]
    print(f"text index: {memory_bytes / row_count:.0f} bytes a row")


if __name__ == "__main__":
    main()
