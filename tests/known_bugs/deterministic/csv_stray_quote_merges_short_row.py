"""Two stray quotes must not give an id the vector of the next row, with exit status 0.

With --control, the notes have no quotes.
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
    cases = {
        "short-row": ("2", "3", ""),
        "ulid-empty-vector": ("01J9ZK3M7QW8XRT5VNB2HGYP4S", "01J9ZK3N2TX6YSV8WPC4JHZQ7M", ","),
    }
    violations = []
    for collection, (first_id, second_id, suffix) in cases.items():
        text = f'id,note,vector\n{first_id},"Save fails{suffix}\n{second_id},monitor 27",[1 3]\n'
        path = Path(cluster.directory, f"{collection}.csv")
        path.write_text(text.replace('"', "") if IS_CONTROL else text)
        if import_path(cluster, collection, path) == 0:
            rows = get_rows(cluster, collection, [first_id, second_id])
            if second_id not in rows:
                violations.append(
                    f"{collection}: id {second_id} is absent, and id {first_id} has its vector {rows[first_id]['vector']}"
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


if __name__ == "__main__":
    sys.exit(main())
