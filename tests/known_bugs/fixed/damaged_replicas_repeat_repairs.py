"""Two replicas that cannot read the same row ask each other for it without end, after one read.

The third replica is stopped. With --control nothing is damaged.
"""

import pathlib
import time

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import IS_CONTROL, damage_records, save_notes

IDLE_SECONDS = 3
# Each background pass, at most one in 30 s, also attempts the repair.
MAX_ATTEMPT_COUNT = 20


def find_bug() -> str | None:
    with Cluster(27210, 3) as cluster:
        node, peer, third = cluster.nodes
        save_notes(node)
        third.stop()
        for replica in [node, peer]:
            damage_records(replica, [b"note 700."])

        def count_attempts() -> int:
            return pathlib.Path(node.log_path).read_text().count("a row stays damaged")

        def has_read_failed() -> bool:
            response = node.call("notes", "get", {"ids": ["700"], "on_lag": "fail"})[1]
            return "damaged" in str(response)

        assert IS_CONTROL or wait_until(has_read_failed, 60)
        assert IS_CONTROL or wait_until(count_attempts, 60)
        time.sleep(IDLE_SECONDS)
        attempt_count = count_attempts()
        is_repeating = attempt_count > MAX_ATTEMPT_COUNT
        return f"one read has caused {attempt_count} repairs" if is_repeating else None


run_check(find_bug)
