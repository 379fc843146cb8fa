"""A filter with 600 array conditions is within the limit of 1,024, and must be accepted.

With --control, the arrays are float64.
"""

import sys
import traceback

import numpy as np
import tidegate
from cluster_harness import Cluster
from import_support import FIRST_PORT, IS_CONTROL


def find_violations(cluster: Cluster) -> list[str]:
    points = (np.arange(1200).reshape(600, 2) + 0.1).astype(
        np.float64 if IS_CONTROL else np.float32
    )
    with tidegate.Client(cluster.seeds) as client:
        session = client.create_session()
        session.create_collection("notes", 2)
        session.upsert("notes", ["a"], [[1, 0]], [{"position": points[0]}])
        try:
            count = session.count(
                "notes", {"$or": [{"position": point} for point in points]}, timeout_ms=10_000
            ).count
        except tidegate.TidegateError as error:
            assert error.code == "INVALID_ARGUMENT", error
            return [str(error)]
    assert count == 1, count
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
