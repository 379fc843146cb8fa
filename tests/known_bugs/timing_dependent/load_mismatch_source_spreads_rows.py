"""A replica that knows that it loaded wrong rows sends them as a checkpoint, and two replicas
serve them.

r1 is down during a purge. r2 restarts with one changed vector (same CRC-32) and stores
checksum-load-mismatch. r0 is down while r1 returns, and then starts. --control changes no
vector.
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
    damage_vector,
    read_vector,
)
from cluster_harness import Cluster, wait_until

# XOR with the generator polynomial changes no CRC-32 that covers these bytes.


def check_bug() -> bool:
    with Cluster(FIRST_PORT, 3, arguments=["--threads", "2"]) as cluster:
        intact, receiver, damaged = cluster.nodes
        intact.create_collection("notes", 4)
        intact.write_rows(
            "notes",
            {"upserts": [{"id": "note", "vector": VECTOR}, {"id": "old", "vector": [1] * 4}]},
        )
        time.sleep(3)
        receiver.stop(signal.SIGTERM)
        intact.write_rows("notes", {"deletes": ["old"]})
        intact.send_request("POST", "/v1/cluster/purge", {})
        damaged.stop(signal.SIGTERM)
        intact.stop(signal.SIGTERM)
        if not IS_CONTROL:
            damage_vector(damaged)
        damaged.start()
        receiver.start()
        wait_until(lambda: "installed a checkpoint" in receiver.read_log_tail(1000), 15)
        intact.start()
        time.sleep(20)
        vectors = [read_vector(node) for node in cluster.nodes]
        for node, vector in zip(cluster.nodes, vectors):
            markers = glob.glob("checksum-*", root_dir=f"{node.directory}/rows")
            print(
                f"{node.url}: ready {node.is_ready()}, {node.get_status()['checksum']['state']}, {vector}, {markers}"
            )
        return any(vector not in (VECTOR, None) for vector in vectors)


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
