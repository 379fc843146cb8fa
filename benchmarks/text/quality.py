"""Measures how often a cluster ranks a relevant row of prepare.py's corpora in its top 10."""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np
from tidegate import Client, Session

MODES = ["vector", "text", "hybrid"]


def measure_corpus(session: Session, path: Path) -> None:
    corpus, vectors = json.loads(path.read_text()), np.load(path.with_suffix(".npy"))
    name, row_count = path.stem, len(corpus["rows"])
    session.create_collection(name, vectors.shape[1], text_attributes=["body"])
    attributes = [{"body": row} for row in corpus["rows"]]
    session.bulk_load(name, range(row_count), vectors[:row_count], attributes)
    reciprocal_ranks: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for (kind, text, relevant), vector in zip(corpus["queries"], vectors[row_count:], strict=True):
        for mode in MODES:
            result = session.search(
                name,
                None if mode == "text" else vector,
                text=None if mode == "vector" else text,
                timeout_ms=60_000,
            )
            ranks = [rank for rank, hit in enumerate(result.hits, 1) if int(hit.id) in relevant]
            reciprocal_ranks[kind][mode].append(1 / ranks[0] if ranks else 0)
    session.delete_collection(name)
    for kind, modes in reciprocal_ranks.items():
        values = [np.array(modes[mode]) for mode in MODES]
        cells = [f"{np.mean(ranks > 0):.1%} ({ranks.mean():.2f})" for ranks in values]
        print(f"| {kind} | {len(values[0])} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("input_directory", type=Path)
    arguments = parser.parse_args()
    print("Share of queries with a relevant row in the top 10 (mean reciprocal rank)")
    print("| query | count |", " | ".join(MODES), "|")
    with Client(arguments.url) as client:
        for path in sorted(arguments.input_directory.glob("*.json")):
            measure_corpus(client.create_session(), path)


if __name__ == "__main__":
    main()
