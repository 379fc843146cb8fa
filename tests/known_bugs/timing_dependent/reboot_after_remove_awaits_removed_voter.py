"""After a completed member remove, rebooted members wait for the removed node. --control waits 3
s before the reboot.
"""

import sys
import time
import traceback
from collections.abc import Callable

from membership_support import (
    IS_CONTROL,
    create_nodes,
    describe_node,
    found_cluster,
    reboot_nodes,
    run_command,
    set_seeds,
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
        first, emptied, second = nodes
        found_cluster(nodes)
        assert upsert_row(first, "common")
        assert run_command(first, "member", "remove", "r2")
        second.stop()
        time.sleep(3 if IS_CONTROL else 0)
        members = [first, emptied]
        reboot_nodes(members)
        for node in members:
            set_seeds(node, members)
            node.start()
        has_recovered = wait_until_voting(members, 10)
        print(*map(describe_node, members), sep="\n")
        if not has_recovered:
            run_command(first, "cluster", "proceed-without", "r2", "--accept-data-loss")
        return not has_recovered


run_script(has_bug)
