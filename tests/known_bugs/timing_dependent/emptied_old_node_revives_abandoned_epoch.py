"""An emptied node of 0.2.0 (TIDEGATE_PREVIOUS_BIN) revives an abandoned epoch.
--control upgrades all nodes.
"""

import os
import shutil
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
        if not IS_CONTROL:
            emptied.binary = second.binary = os.environ["TIDEGATE_PREVIOUS_BIN"]
        found_cluster(nodes)
        assert upsert_row(first, "common")
        time.sleep(0.5)
        reboot_nodes(nodes)
        proceed_without(second, first, emptied)
        token = first.write_rows("notes", {"deletes": ["common"]})["token"]
        time.sleep(1.5)
        reboot_nodes(nodes)
        proceed_without(first, second, emptied)
        for index in range(20):
            assert upsert_row(second, str(index))
        reboot_nodes(nodes)
        shutil.rmtree(emptied.directory)
        for node in nodes:
            node.start()
        time.sleep(4)
        reboot_nodes([first])
        shutil.rmtree(first.directory)
        first.start()
        wait_until_voting(nodes, 10)
        for node in nodes:
            print(describe_node(node), "strong count", count_rows(node))
        status, body = second.call("notes", "get", {"ids": ["common"], "token": token})
        print("get with the token of the abandoned delete:", status, body)
        return status == 200 or count_rows(second) != 21


run_script(has_bug)
