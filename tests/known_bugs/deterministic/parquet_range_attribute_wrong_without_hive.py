"""Files that repeat a named range index must not store wrong values of it, whatever their
directories are called.

With --control, the index is written as a column.
"""

import subprocess
import sys
import traceback
from pathlib import Path
from typing import Any

import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
from cluster_harness import BINARY, Cluster

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000


def import_path(cluster: Cluster, collection: str, path: Path, *options: str) -> int:
    """Runs tidegate import of path into collection, and returns its exit status."""
    command = [
        BINARY,
        "import",
        str(path),
        "--collection",
        collection,
        "--url",
        cluster.seeds,
        *options,
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    print(f"import {path.name}: status {result.returncode}, {result.stderr.strip()[:300]}")
    assert result.returncode in (0, 1), result.returncode
    return result.returncode


def get_rows(cluster: Cluster, collection: str, ids: list[str]) -> dict[str, dict[str, Any]]:
    """Returns the live rows among ids, by id."""
    status, response = cluster.nodes[0].call(
        collection, "get", {"ids": ids, "consistency": "strong"}
    )
    assert status == 200, (status, response)
    return {row["id"]: row for row in response["rows"]}


def find_violations(cluster: Cluster) -> list[str]:
    frames = [
        pd.DataFrame(
            {"id": list(ids), "vector": [[1.0, 0.0]] * 2, "day": day},
            pd.RangeIndex(start, start + 2, name="ticket"),
        )
        for ids, day, start in [("ab", 1, 100), ("cd", 2, 102)]
    ]
    table = pa.concat_tables(
        pa.Table.from_pandas(frame, preserve_index=True if IS_CONTROL else None) for frame in frames
    )
    cases: dict[str, dict[str, Any]] = {
        "partitions": {"partitioning": ["day"]},
        "chunks": {"max_rows_per_file": 2, "max_rows_per_group": 2},
    }
    violations = []
    for collection, options in cases.items():
        directory = Path(cluster.directory, collection)
        ds.write_dataset(table, directory, format="parquet", use_threads=False, **options)
        if import_path(cluster, collection, directory) == 0:
            rows = get_rows(cluster, collection, list("abcd"))
            tickets = [rows[row_id].get("attributes", {}).get("ticket") for row_id in "abcd"]
            if tickets not in ([100, 101, 102, 103], [None] * 4):
                violations.append(f"{collection}: the tickets 100 to 103 are stored as {tickets}")
    return violations


def main() -> int:
    try:
        with Cluster(FIRST_PORT) as cluster:
            violations = find_violations(cluster)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        return 2
    print("BUG: " + "; ".join(violations) if violations else "OK")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
