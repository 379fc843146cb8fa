"""Stalled replication, a slow clock and a restart make the tokens of lost writes valid."""

import itertools
import sys
import time
import traceback

from cluster_harness import wait_until
from limits_support import get_port
from membership_support import (
    IS_CONTROL,
    create_nodes,
    find_leader,
    found_cluster,
    proceed_without,
    reboot_nodes,
    set_faults,
    upsert_row,
    wait_until_voting,
)

CLOCK_OFFSET_MS = 0 if IS_CONTROL else -30_000
ATTEMPT_COUNT = 2


def count_accepted_lost_tokens(first_port: int) -> int:
    with create_nodes(first_port, 3) as nodes:
        found_cluster(nodes)
        deposed = find_leader(nodes)
        slow, correct = [node for node in nodes if node is not deposed]
        set_faults(slow, clock_offset_ms=CLOCK_OFFSET_MS)
        time.sleep(1)
        assert upsert_row(deposed, "replicated")
        # Heartbeats confirm the leader for 5 s after the last entry that it replicates.
        set_faults(slow, clock_offset_ms=CLOCK_OFFSET_MS, log_delay_ms=20_000)
        set_faults(correct, log_delay_ms=20_000)
        time.sleep(5)
        assert not upsert_row(deposed, "unacknowledged", timeout_ms=20)
        for node in nodes:
            node.stop()
        # A restart clears the injected offset, so it is set again before a quorum runs.
        slow.start()
        faults = {"clock_offset_ms": CLOCK_OFFSET_MS}
        assert wait_until(lambda: slow.send_request("PUT", "/v1/faults", faults)[0] == 200)
        correct.start()
        tokens, deadline = {}, time.monotonic() + 30
        for row_id in map(str, itertools.count()):
            body = {"upserts": [{"id": row_id, "vector": [1, 2]}]}
            status, response = correct.call("notes", "write", body)
            if status == 200:
                tokens[row_id] = response["token"]
                deadline = min(deadline, time.monotonic() + 1.5)
            if time.monotonic() > deadline:
                break
            time.sleep(0.005)
        assert tokens
        reboot_nodes(nodes)
        proceed_without(slow, deposed, correct)
        assert wait_until_voting([deposed, correct])
        accepted_count = 0
        for row_id, token in tokens.items():
            status, response = deposed.call("notes", "get", {"ids": [row_id], "token": token})
            if status == 200:
                assert not response["rows"], response
                accepted_count += 1
            else:
                assert response["error"]["code"] == "INVALID_TOKEN", response
        print(f"{accepted_count} of {len(tokens)} lost tokens got status 200 without their row")
        return accepted_count


if __name__ == "__main__":
    try:
        ports = (get_port(11300) + 3 * index for index in range(ATTEMPT_COUNT))
        sys.exit(int(any(count_accepted_lost_tokens(port) for port in ports)))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
