"""A paused node with an abandoned higher epoch resumes and marks the majority as diverged.
--control keeps the clock correct.
"""

import signal
import sys
import time
import traceback
from collections.abc import Callable

from membership_support import (
    IS_CONTROL,
    count_rows,
    create_nodes,
    describe_node,
    found_cluster,
    proceed_without,
    reboot_nodes,
    upsert_row,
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
        first, emptied, second = nodes
        found_cluster(nodes)
        assert upsert_row(first, "common")
        time.sleep(0.5)
        reboot_nodes(nodes)
        proceed_without(second, first, emptied, 0 if IS_CONTROL else 60_000)
        assert upsert_row(first, "abandoned")
        time.sleep(1.5)
        first.process.send_signal(signal.SIGSTOP)
        reboot_nodes([emptied])
        proceed_without(first, second, emptied)
        for index in range(20):
            assert upsert_row(second, str(index))
        first.process.send_signal(signal.SIGCONT)
        time.sleep(6)
        for node in nodes:
            print(describe_node(node), "strong count", count_rows(node))
        return count_rows(second) != 21


run_script(has_bug)
