"""After a corrected clock jump, a slow clock and a stopped member accelerate commit timestamps."""

import signal
import sys
import time
import traceback
import uuid

from cluster_harness import wait_until
from limits_support import get_port
from membership_support import (
    IS_CONTROL,
    Node,
    create_nodes,
    found_cluster,
    set_faults,
    wait_until_voting,
)

CLOCK_OFFSET_MS = 0 if IS_CONTROL else -300_000
LOGICAL_BIT_COUNT = 20


def commit_write(node: Node) -> float:
    """Write with a `request_id` of the correct time, and return the commit time in seconds."""
    request_id = time.time_ns() // 10**6 << 80 | 7 << 76 | uuid.uuid4().int & (1 << 76) - 1
    body = {"deletes": ["a"], "request_id": str(uuid.UUID(int=request_id))}
    return (int(node.write_rows("notes", body)["commit_timestamp"]) >> LOGICAL_BIT_COUNT) / 1000


def measure_timestamp_rate() -> float:
    with create_nodes(get_port(11300), 3) as nodes:
        found_cluster(nodes)
        for offset_ms in (600_000, 0):
            for node in nodes:
                set_faults(node, clock_offset_ms=offset_ms)
            time.sleep(3)
        slow, correct, absent = nodes
        absent.stop()
        # A restart forgets the absent member's clock, and clears the injected offset.
        for node in (correct, slow):
            node.stop(signal.SIGTERM)
            node.start()
            assert wait_until_voting([slow, correct])
        set_faults(slow, clock_offset_ms=CLOCK_OFFSET_MS)
        assert wait_until(lambda: correct.call("notes", "write", {"deletes": ["a"]})[0] == 200)
        start_time = time.monotonic()
        first_seconds = commit_write(correct)
        while time.monotonic() < start_time + 5:
            correct.write_rows("notes", {"deletes": ["a"]})
            commit_write(correct)
        rate = (commit_write(correct) - first_seconds) / (time.monotonic() - start_time)
        print(f"commit timestamps advanced at {rate:.2f} times real time")
        return rate


if __name__ == "__main__":
    try:
        sys.exit(int(measure_timestamp_rate() > 2))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
