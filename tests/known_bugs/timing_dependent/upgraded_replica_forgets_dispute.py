"""A damaged replica of 0.2.0 (TIDEGATE_PREVIOUS_BIN) forgets its dispute in an upgrade.

r2 is down. r1 gets one changed vector in its log, and disputes with r0. r2 starts after a purge,
and gets no checkpoint. r1 is then upgraded, and sends its wrong row to r2.

--control runs the current release on r1 from the start.
"""

import os
import signal
import sys
import time
import traceback

from checksum_support import FIRST_PORT, IS_CONTROL, VECTOR, damage_logged_vector, read_vector
from cluster_harness import Cluster, wait_until


def check_bug() -> bool:
    cluster = Cluster(FIRST_PORT, 3, arguments=["--threads", "2"])
    intact, damaged, lagging = cluster.nodes
    if not IS_CONTROL:
        damaged.binary = os.environ["TIDEGATE_PREVIOUS_BIN"]
    with cluster:
        intact.create_collection("notes", 4)
        rows = [{"id": "note", "vector": VECTOR}, {"id": "old", "vector": [1] * 4}]
        intact.write_rows("notes", {"upserts": rows})
        time.sleep(3)
        lagging.stop(signal.SIGTERM)
        damaged.stop()
        damage_logged_vector(damaged)
        damaged.start()
        assert wait_until(damaged.is_ready)
        for node in (intact, damaged):
            assert wait_until(
                lambda node=node: node.get_status()["checksum"]["state"] == "disputed"
            )
        intact.write_rows("notes", {"deletes": ["old"]})
        for node in (intact, damaged):
            node.send_request("POST", "/v1/cluster/purge", {})
        lagging.start()
        assert not wait_until(lagging.is_ready, 4)

        damaged.stop(signal.SIGTERM)
        damaged.binary = intact.binary
        damaged.start()
        if not wait_until(lagging.is_ready, 10):
            return False
        vector = read_vector(lagging)
        print(f"r2 is ready, and returns {vector}")
        return vector not in (VECTOR, None)


def main() -> int:
    try:
        has_bug = check_bug()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        return 2
    print("BUG" if has_bug else "OK")
    return int(has_bug)


if __name__ == "__main__":
    sys.exit(main())
