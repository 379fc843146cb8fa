"""An aligned CSV file must be trimmed or refused although its vectors are quoted.

With --control, spaces separate the components, so the vectors need no quotes.
"""

import subprocess
import sys
import traceback
from pathlib import Path

from cluster_harness import BINARY, Cluster
from import_support import FIRST_PORT, IS_CONTROL, get_rows


def import_path(cluster: Cluster, collection: str, path: Path) -> int:
    """Runs tidegate import of path into collection, and returns its exit status."""
    command = [BINARY, "import", str(path), "--collection", collection, "--url", cluster.seeds]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    print(f"import {path.name}: status {result.returncode}, {result.stderr.strip()[:300]}")
    assert result.returncode in (0, 1), result.returncode
    return result.returncode


def find_violations(cluster: Cluster) -> list[str]:
    vector = "[0.6 0.8]" if IS_CONTROL else '"[0.6, 0.8]"'
    path = Path(cluster.directory, "notes.csv")
    path.write_text(f"id   ,team   ,vector\ndoc-1,sales  ,{vector}\ndoc-2,billing,{vector}\n")
    if import_path(cluster, "notes", path) != 0:
        return []
    team = get_rows(cluster, "notes", ["doc-1"])["doc-1"]["attributes"]["team"]
    return [] if team == "sales" else [f"expected the team 'sales', got {team!r}"]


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
