"""The leader sends the same large append again and again to a follower that refuses it.

The follower has no disk space, and the leader gets a write of 1.2 MB. With --control it has space.
"""

import time
from pathlib import Path

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

DIMENSION, ROW_COUNT = 1024, 300
WRITE_BYTES = ROW_COUNT * DIMENSION * 4
MAX_COPY_COUNT = 8
OBSERVATION_SECONDS = 3
TRANSIENT_STATUSES = (429, 503, 504)


def read_loopback_bytes() -> int:
    """Return the traffic of all nodes. The script needs a network namespace of its own."""
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if "lo:" in line)


def find_bug() -> str | None:
    with Cluster(get_port(13700), 3, 0, ["--enable-fault-injection"]) as cluster:
        cluster.nodes[0].create_collection("notes", DIMENSION)
        leader = wait_for_leader(cluster.nodes, 60)
        follower = next(node for node in cluster.nodes if node is not leader)
        if not IS_CONTROL:
            faults = {"available_disk_bytes": 0}
            follower.retry_request("PUT", "/v1/faults", faults, TRANSIENT_STATUSES)
        # The follower notices the fault meanwhile.
        time.sleep(3)
        upserts = [{"id": str(index), "vector": [0.1] * DIMENSION} for index in range(ROW_COUNT)]
        path = "/v1/collections/notes/write"
        leader.retry_request("POST", path, {"upserts": upserts}, TRANSIENT_STATUSES)
        initial_bytes = read_loopback_bytes()
        time.sleep(OBSERVATION_SECONDS)
        copy_count = (read_loopback_bytes() - initial_bytes) / WRITE_BYTES
        description = f"the nodes sent {copy_count:.1f} times the write's size after its commit"
        print(description)
        return description if copy_count > MAX_COPY_COUNT else None


run_check(find_bug)
