"""After proceed-without, a returning member whose extra write was never acknowledged is marked
as diverged. --control omits the write.
"""

import sys
import time
import traceback
from collections.abc import Callable

from membership_support import (
    IS_CONTROL,
    create_nodes,
    describe_node,
    find_leader,
    found_cluster,
    proceed_without,
    reboot_nodes,
    set_faults,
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
        found_cluster(nodes)
        time.sleep(0.5)
        returning = find_leader(nodes)
        assert returning
        others = [node for node in nodes if node is not returning]
        set_faults(returning, blocked_outbound=[f"r{node.arguments[1]}" for node in others])
        assert IS_CONTROL or not upsert_row(returning, "unacknowledged", 30)
        reboot_nodes([*others, returning])
        proceed_without(returning, others[0], others[1])
        returning.start()
        is_voter = wait_until_voting([returning], 6)
        print(describe_node(returning))
        return not is_voter


run_script(has_bug)
