"""Two running, intact replicas of three commit nothing after the faulty third one has died.

r2 is down. r1 gets one changed vector in its log, disputes with r0, and is killed after a purge.
r2 then starts.

--control leaves the rows of r1 intact.
"""

import glob
import signal
import sys
import time
import traceback

from checksum_support import (
    FIRST_PORT,
    IS_CONTROL,
    VECTOR,
    damage_logged_vector,
    read_vector,
)
from cluster_harness import Cluster, wait_until


def check_bug() -> bool:
    with Cluster(FIRST_PORT, 3, arguments=["--threads", "2"]) as cluster:
        intact, damaged, absent = cluster.nodes
        intact.create_collection("notes", 4)
        intact.write_rows(
            "notes",
            {"upserts": [{"id": "note", "vector": VECTOR}, {"id": "old", "vector": [1] * 4}]},
        )
        time.sleep(3)
        absent.stop(signal.SIGTERM)
        damaged.stop()
        if not IS_CONTROL:
            damage_logged_vector(damaged)
        damaged.start()
        assert wait_until(damaged.is_ready)
        assert IS_CONTROL or wait_until(
            lambda: intact.get_status()["checksum"]["state"] == "disputed"
        )
        intact.write_rows("notes", {"deletes": ["old"]})
        intact.send_request("POST", "/v1/cluster/purge", {})
        time.sleep(2)
        damaged.stop()
        absent.start()

        def can_write() -> bool:
            return intact.call("notes", "write", {"deletes": ["old"], "timeout_ms": 500})[0] == 200

        has_recovered = wait_until(can_write, 40, 0.5)
        markers = glob.glob("checksum-*", root_dir=f"{intact.directory}/rows")
        print(
            f"writes commit: {has_recovered}; strong read: {read_vector(intact)}; {markers}; {absent.read_log_tail(1)}"
        )
        if not has_recovered:
            print(
                "member remove:",
                intact.send_request("DELETE", "/v1/cluster/members/r1", timeout_seconds=15),
            )
            damaged.directory += "-empty"
            damaged.start()
            print(
                "writes commit with an empty node at the URL of r1:", wait_until(can_write, 30, 0.5)
            )
        return not has_recovered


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
