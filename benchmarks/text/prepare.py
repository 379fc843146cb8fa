"""Builds two corpora of real text with labelled queries, and embeds them.

`changelogs`: each entry of the installed Debian changelogs is a ticket, split into chunks.
`docstrings`: the first paragraph of a Python docstring is a query for the rest of it.
`sentences.txt` gets every changelog item, for the speed benchmarks.
"""

import argparse
import ast
import gzip
import json
import random
import re
import sysconfig
from collections import defaultdict
from pathlib import Path

import numpy as np
from sentence_transformers import SentenceTransformer

# The kind of query, its text and the indexes of the relevant rows.
Query = tuple[str, str, list[int]]
# The rows, the number of each one's ticket, and the queries.
Corpus = tuple[list[str], list[int], list[Query]]

CHUNK_CHARACTERS = 250
QUERY_COUNT = 300
CODE_PATTERNS = {
    "bug number": r"(?<=#)\d{6,7}\b",
    "CVE id": r"\bCVE-\d{4}-\d+\b",
    "constant": r"\b[A-Z]+(?:_[A-Z]+)+\b",
}
SENTENCES = [
    "A customer is asking what happened with {}, can you find the ticket?",
    "Was {} fixed in the last upload of the package?",
    "The build still fails after the security update for {} and I need the patch",
    "what do we know about {}",
    "Since version 2 of the library, {} makes the install crash on 3 of our servers.",
]


def read_tickets() -> list[list[str]]:
    """Returns the items of each changelog entry. No item occurs twice."""
    tickets, seen_items = [], set()
    for path in sorted(Path("/usr/share/doc").glob("*/changelog.Debian.gz")):
        text = gzip.decompress(path.read_bytes()).decode(errors="replace")
        for entry in re.findall(r"urgency=[^\n]*\n(.*?)\n -- ", text, re.DOTALL):
            items = [" ".join(item.split()) for item in re.split(r"\n\s+[*+-] ", entry)]
            items = [item for item in items if len(item) > 20 and item not in seen_items]
            seen_items.update(items)
            tickets += [items[:100]] if items else []
    return tickets


def build_changelogs(row_count: int, generator: random.Random) -> Corpus:
    tickets = read_tickets()
    generator.shuffle(tickets)
    rows: list[str] = []
    row_tickets: list[int] = []
    queries: list[Query] = []
    while tickets and len(rows) < row_count:
        items, first_index = tickets.pop(), len(rows)
        plain_items = [item for item in items if not re.search(r"[\d_\[]", item)]
        query = generator.choice(plain_items) if plain_items and len(items) > 2 else None
        rows.append("")
        for item in (item for item in items if item != query):
            if rows[-1] and len(rows[-1]) + len(item) > CHUNK_CHARACTERS:
                rows.append("")
            rows[-1] = f"{rows[-1]} {item}".strip()
        row_tickets += [first_index] * (len(rows) - first_index)
        if query:
            queries.append(("related item", query, list(range(first_index, len(rows)))))
    queries = queries[: 5 * QUERY_COUNT]
    for kind, pattern in CODE_PATTERNS.items():
        indexes = defaultdict(list)
        for index, row in enumerate(rows):
            for code in set(re.findall(pattern, row)):
                indexes[code].append(index)
        codes = sorted(code for code in indexes if len(indexes[code]) <= 5)
        for code in generator.sample(codes, min(QUERY_COUNT, len(codes))):
            sentence = generator.choice(SENTENCES).format(code)
            queries.append((kind, code, indexes[code]))
            queries.append((f"{kind} in a sentence", sentence, indexes[code]))
    return rows, row_tickets, queries


def build_docstrings(row_count: int, generator: random.Random) -> Corpus:
    paths = sorted(Path(sysconfig.get_path("purelib")).rglob("*.py"))
    generator.shuffle(paths)
    summaries: dict[str, str] = {}
    while paths and len(summaries) < row_count:
        try:
            tree = ast.parse(paths.pop().read_bytes())
        except SyntaxError:
            continue
        for node in ast.walk(tree):
            if isinstance(node, ast.FunctionDef | ast.ClassDef):
                summary, _, body = (ast.get_docstring(node) or "").partition("\n\n")
                if 20 < len(summary) < 150 and len(body) > 100:
                    summaries[" ".join(body.split())[:300]] = " ".join(summary.split())
    queries = [("summary", text, [index]) for index, text in enumerate(summaries.values())]
    queries = generator.sample(queries, min(len(queries), 5 * QUERY_COUNT))
    return list(summaries), list(range(len(summaries))), queries


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--rows", type=int, default=20_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(exist_ok=True)
    items = [item for ticket in read_tickets() for item in ticket]
    (arguments.output_directory / "sentences.txt").write_text("\n".join(items))
    model = SentenceTransformer("sentence-transformers/all-MiniLM-L6-v2", device="cpu")
    generator = random.Random(arguments.seed)
    corpora = {
        "changelogs": build_changelogs(arguments.rows, generator),
        "docstrings": build_docstrings(arguments.rows // 4, generator),
    }
    for name, (rows, tickets, queries) in corpora.items():
        path = arguments.output_directory / name
        np.save(path.with_suffix(".npy"), model.encode(rows + [query[1] for query in queries]))
        labels = {"rows": rows, "tickets": tickets, "queries": queries}
        path.with_suffix(".json").write_text(json.dumps(labels))


if __name__ == "__main__":
    main()
