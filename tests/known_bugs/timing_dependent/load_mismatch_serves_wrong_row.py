"""A replica that has detected a load mismatch returns its changed row to strong reads.

r1 restarts with one changed vector (same CRC-32) while r2 is down, so no majority decides the
dispute. A single node is tested too. --control changes no vector.
"""

import signal
import time

from checksum_support import FIRST_PORT, VECTOR, damage_vector, read_vector
from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, run_check


def find_wrong_read(replica_count: int) -> str | None:
    with Cluster(FIRST_PORT + 10 * replica_count, replica_count) as cluster:
        node = cluster.nodes[replica_count // 2]
        node.create_collection("notes", len(VECTOR))
        node.write_rows("notes", {"upserts": [{"id": "note", "vector": VECTOR}]})
        time.sleep(3)
        assert node.send_request("POST", "/v1/cluster/purge", {})[0] == 200
        for stopped_node in cluster.nodes[replica_count // 2 :]:
            stopped_node.stop(signal.SIGTERM)
        if not IS_CONTROL:
            damage_vector(node)
        node.start()
        wait_until(lambda: read_vector(node) is not None, 15)
        time.sleep(5)
        state, vector = node.get_status()["checksum"]["state"], read_vector(node)
        assert not IS_CONTROL or vector == VECTOR, vector
        if vector in (VECTOR, None):
            return None
        return f"with {replica_count=}, a {state} node returns {vector} instead of {VECTOR}"


def find_bug() -> str | None:
    return "; ".join(filter(None, map(find_wrong_read, (3, 1)))) or None


run_check(find_bug)
