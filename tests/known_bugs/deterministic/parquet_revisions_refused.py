"""An import of two revisions of one data frame must store the last row of each id.

With --control, the files are written with index=True.
"""

import subprocess
import sys
import traceback
from pathlib import Path

import pandas as pd
from cluster_harness import BINARY, Cluster
from import_support import FIRST_PORT, IS_CONTROL, get_rows


def import_paths(cluster: Cluster, collection: str, paths: list[Path]) -> int:
    """Runs tidegate import of paths into collection, and returns its exit status."""
    command = [
        BINARY,
        "import",
        *map(str, paths),
        "--collection",
        collection,
        "--url",
        cluster.seeds,
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    print(f"import: status {result.returncode}, {result.stderr.strip()[:300]}")
    assert result.returncode in (0, 1), result.returncode
    return result.returncode


def find_violations(cluster: Cluster) -> list[str]:
    paths = [Path(cluster.directory, f"notes-v{revision}.parquet") for revision in range(2)]
    for revision, path in enumerate(paths):
        frame = pd.DataFrame(
            {"id": [1001, 1002, 1003], "vector": [[1.0, 0.0]] * 3, "revision": revision}
        )
        # pandas 3 makes a range index of consecutive integers.
        frame.set_index("id").to_parquet(path, index=IS_CONTROL or None)
    if import_paths(cluster, "notes", paths) != 0:
        return ["two revisions of the same rows are refused"]
    rows = get_rows(cluster, "notes", ["1001", "1002", "1003"])
    assert [row["attributes"] for row in rows.values()] == [{"revision": 1}] * 3, rows
    return []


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
