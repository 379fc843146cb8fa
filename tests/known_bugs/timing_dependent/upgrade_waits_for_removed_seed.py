"""After an upgrade, one seed that 0.2.0 removed keeps all rebooted members waiting. --control
leaves out the purge of the log.

TIDEGATE_PREVIOUS_BIN is the binary of 43d0a14.
"""

import os
import signal
import sys
import traceback
from collections.abc import Callable

from cluster_harness import BINARY, wait_until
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
    with create_nodes(12000, 4) as nodes:
        members, removed = nodes[:3], nodes[3]
        for node in nodes:
            node.binary = os.environ["TIDEGATE_PREVIOUS_BIN"]
        found_cluster(nodes)
        assert run_command(members[0], "member", "remove", "r3")
        removed.stop()
        for index in range(200):
            assert wait_until(lambda: upsert_row(members[0], str(index)))
        assert IS_CONTROL or members[0].send_request("POST", "/v1/cluster/purge", {})[0] == 200
        for node in members[1:]:
            set_seeds(node, members)
        for node in members:
            node.stop(signal.SIGTERM)
            node.binary = BINARY
            node.start()
            assert wait_until_voting(members)
        reboot_nodes(members)
        for node in members:
            node.start()
        has_recovered = wait_until_voting(members, 8)
        for node in members:
            print(describe_node(node))
        return not has_recovered


run_script(has_bug)
