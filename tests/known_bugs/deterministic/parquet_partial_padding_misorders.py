"""The newest Parquet file must win if text order and numeric order agree that it is the newer one.

With --control, all numbers in a directory have one width.
"""

import subprocess
import sys
import traceback
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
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
    # The older file, the newer file, and a file with another id.
    cases = {
        "suffix": ["part-2b", "part-3", "part-4" if IS_CONTROL else "part-10"],
        "fraction": [
            "20260301T100000.25",
            "20260301T100000.50" if IS_CONTROL else "20260301T100000.5",
            "other",
        ],
    }
    violations = []
    for collection, names in cases.items():
        directory = Path(cluster.directory, collection)
        directory.mkdir()
        for row_id, name in zip("aab", names):
            pq.write_table(
                pa.table({"id": [row_id], "vector": [[1.0, 0.0]], "source": [name]}),
                directory / f"{name}.parquet",
            )
        assert import_path(cluster, collection, directory) == 0
        if get_rows(cluster, collection, ["a"])["a"]["attributes"]["source"] != names[1]:
            violations.append(f"the row of {names[0]} replaced that of {names[1]}")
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
