"""A node that loads another vector than it saved keeps serving it if the row has a record.

The stored vector is changed so that no CRC-32 changes, like damage in memory before a checkpoint.
The row has a string of 300 bytes, which is stored in a record. With --control it has 200 bytes and
no record, and the node detects the mismatch.
"""

import signal

from checksum_support import FIRST_PORT, IS_CONTROL, VECTOR, damage_stored_vector, read_vector
from cluster_harness import Cluster, Node, wait_until
from limits_support import run_check
from membership_support import get_status

DETECTION_TIMEOUT_SECONDS = 5


def is_divergent(node: Node) -> bool:
    return (get_status(node).get("checksum") or {}).get("state") == "divergent"


def find_bug() -> str | None:
    with Cluster(FIRST_PORT) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", len(VECTOR))
        attributes = {"body": "x" * (200 if IS_CONTROL else 300)}
        row = {"id": "note", "vector": VECTOR, "attributes": attributes}
        node.write_rows("notes", {"upserts": [row]})
        node.stop(signal.SIGTERM)
        damage_stored_vector(node, "rows/*.rows")
        node.start()
        assert wait_until(lambda: is_divergent(node) or read_vector(node), 60), node.read_log_tail()
        is_detected = wait_until(
            lambda: is_divergent(node) or read_vector(node) == VECTOR, DETECTION_TIMEOUT_SECONDS
        )
        return None if is_detected else f"the node returns {read_vector(node)}, not {VECTOR}"


run_check(find_bug)
