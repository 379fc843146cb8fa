"""A single node misses a lost log tail if a power loss left an older flushed-end. --control
keeps flushed-end current.
"""

import os
import shutil
import sys
import traceback
from collections.abc import Callable

from cluster_harness import wait_until
from membership_support import (
    IS_CONTROL,
    count_rows,
    create_nodes,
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
    with create_nodes(12000, 1) as (node,):
        node.start()
        assert wait_until_voting([node])
        node.create_collection("notes", 2)
        log_directory = f"{node.directory}/log"
        for index in range(500):
            assert upsert_row(node, str(index))
            if index == 100:
                shutil.copy(f"{log_directory}/flushed-end", node.directory + ".end")
        reboot_nodes([node])
        # The node never calls fsync on flushed-end, so a power loss can leave this version.
        if not IS_CONTROL:
            shutil.copy(node.directory + ".end", f"{log_directory}/flushed-end")
        segment_name = max(name for name in os.listdir(log_directory) if name.endswith(".wal"))
        os.truncate(f"{log_directory}/{segment_name}", 300 * 4096)
        node.start()
        assert wait_until(lambda: node.is_ready() or not node.is_running())
        row_count = count_rows(node)
        print(f"strong {row_count=} of 500;", node.read_log_tail(1))
        return row_count not in (None, 500)


run_script(has_bug)
