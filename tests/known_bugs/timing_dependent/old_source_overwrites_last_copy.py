"""A checkpoint from a 0.2.0 source replaces the last copy of lost writes. --control runs the new
release on all nodes.

TIDEGATE_PREVIOUS_BIN is the binary of 43d0a14.
"""

import os
import signal
import sys
import time
import traceback
from collections.abc import Callable

from cluster_harness import wait_until
from membership_support import (
    IS_CONTROL,
    count_rows,
    create_nodes,
    describe_node,
    found_cluster,
    proceed_without,
    reboot_nodes,
    upsert_row,
    wait_until_voting,
)


def run_script(has_bug: Callable[[], bool]) -> None:
    try:
        exit_code = int(has_bug())
    except Exception:
        traceback.print_exc()
        exit_code = 2
    print(["PASS", "BUG", "SETUP FAILED"][exit_code])
    sys.exit(exit_code)


def has_bug() -> bool:
    with create_nodes(12000, 3) as nodes:
        emptied, lagging, returning = nodes
        if not IS_CONTROL:
            emptied.binary = lagging.binary = os.environ["TIDEGATE_PREVIOUS_BIN"]
        found_cluster(nodes)
        time.sleep(0.5)
        lagging.stop(signal.SIGTERM)
        for index in range(50):
            assert wait_until(lambda: upsert_row(returning, f"lost-{index}"))
        reboot_nodes(nodes)
        proceed_without(returning, lagging, emptied)
        assert wait_until_voting(nodes[:2])
        for index in range(200):
            assert upsert_row(lagging, str(index))
        print("purge:", lagging.send_request("POST", "/v1/cluster/purge", {})[0])
        returning.start()
        is_voter = wait_until_voting([returning], 6)
        print(describe_node(returning), f"{is_voter=}", "strong count", count_rows(returning))
        return is_voter


run_script(has_bug)
