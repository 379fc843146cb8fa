"""The report of a diverged node fences a rebooted member, and revives the abandoned epoch.
--control keeps the clock correct.
"""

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
        found_cluster(nodes)
        assert upsert_row(first, "common")
        time.sleep(0.5)
        reboot_nodes(nodes)
        proceed_without(second, first, emptied, 0 if IS_CONTROL else 60_000)
        token = first.write_rows("notes", {"deletes": ["common"]})["token"]
        time.sleep(1.5)
        reboot_nodes(nodes)
        proceed_without(first, second, emptied)
        for index in range(20):
            assert upsert_row(second, str(index))
        first.start()
        time.sleep(3)
        assert count_rows(second) == 21
        print(describe_node(first))
        reboot_nodes([emptied])
        emptied.start()
        has_recovered = wait_until_voting([emptied, second], 10)
        for node in nodes:
            print(describe_node(node), "strong count", count_rows(node))
        print("emptying r0, as its status advises")
        reboot_nodes([first])
        shutil.rmtree(first.directory)
        first.start()
        print("all nodes vote:", wait_until_voting(nodes, 10))
        status, body = second.call("notes", "get", {"ids": ["common"], "token": token})
        print(f"{has_recovered=}; get with the token of the abandoned delete:", status, body)
        return not has_recovered or (status == 200 and bool(body["rows"]))


run_script(has_bug)
