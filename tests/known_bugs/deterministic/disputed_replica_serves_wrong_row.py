"""A replica with a wrong row serves it throughout a dispute.

r1 is down, and r2 replays a log entry with damage that keeps its CRC. --control leaves the log intact.
"""

import signal

from checksum_support import FIRST_PORT, IS_CONTROL, VECTOR, damage_logged_vector, read_vector
from cluster_harness import Cluster, wait_until
from limits_support import run_check
from membership_support import get_status, wait_until_voting


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 3, arguments=["--threads", "2"]) as cluster:
        intact, absent, damaged = cluster.nodes
        intact.create_collection("notes", 4)
        absent.stop(signal.SIGTERM)
        # The only other voter must have flushed an acknowledged write.
        write = {"upserts": [{"id": "note", "vector": VECTOR}]}
        intact.retry_request("POST", "/v1/collections/notes/write", write, (429, 503, 504))
        assert wait_until(lambda: read_vector(damaged) == VECTOR)
        damaged.stop()
        if not IS_CONTROL:
            damage_logged_vector(damaged)
        damaged.start()
        assert wait_until_voting([damaged], 60)
        state = "consistent" if IS_CONTROL else "disputed"
        assert wait_until(lambda: get_status(damaged).get("checksum", {}).get("state") == state)
        is_wrong = wait_until(lambda: read_vector(damaged) not in (None, VECTOR), 10)
    return "a strong read returned the damaged vector" if is_wrong else None


run_check(find_bug)
