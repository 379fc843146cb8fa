"""Two stray quotes must not merge an invalid row and a valid row, with exit status 0.

With --control, the notes have no quotes.
"""

import subprocess
import sys
import traceback
from pathlib import Path
from typing import Any

from cluster_harness import BINARY, Cluster

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000


def import_path(cluster: Cluster, collection: str, path: Path) -> subprocess.CompletedProcess[str]:
    """Runs tidegate import of path into collection."""
    command = [BINARY, "import", str(path), "--collection", collection, "--url", cluster.seeds]
    result = subprocess.run(command, capture_output=True, text=True, timeout=15)
    print(f"import {path.name}: status {result.returncode}, {result.stderr.strip()[:300]}")
    return result


def scan_attributes(cluster: Cluster, collection: str) -> dict[str, dict[str, Any]]:
    """Returns the attributes in the first page of collection, by id."""
    status, page = cluster.nodes[0].call(collection, "scan", {"consistency": "strong"})
    assert status == 200, (status, page)
    return {row["id"]: row["attributes"] for row in page["rows"]}


def find_violations(cluster: Cluster) -> list[str]:
    texts = {
        "absent-vector": 'id\tnote\tvector\n1\tok\t[1,1]\n2\t"Save fails\t\n3\tmonitor 27"\t[1,3]\n',
        "extra-delimiter": 'id|note|vector\n1|ok|[1,1]\n2|"Save fails | urgent|[1,2]\n3|monitor 27"|[1,3]\n',
    }
    violations = []
    for collection, text in texts.items():
        path = Path(cluster.directory, f"{collection}.csv")
        path.write_text(text.replace('"', "") if IS_CONTROL else text)
        status = import_path(cluster, collection, path).returncode
        assert status in (0, 1), status
        if status == 0 and "3" not in (rows := scan_attributes(cluster, collection)):
            vector = cluster.nodes[0].call(collection, "get", {"ids": ["2"]})[1]["rows"][0][
                "vector"
            ]
            violations.append(
                f"{collection}: status 0 with the ids {sorted(rows)}, and id 2 has the vector {vector}"
            )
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


sys.exit(main())
