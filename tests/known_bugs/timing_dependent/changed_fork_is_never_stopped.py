"""A revived membership that removes its retired node again is never stopped. --control leaves
out that removal.
"""

import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable

from cluster_harness import wait_until
from membership_support import (
    IS_CONTROL,
    copy_directory,
    count_rows,
    create_nodes,
    describe_node,
    found_cluster,
    get_status,
    reboot_nodes,
    restore_directory,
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
        restored, retired, lagging, added = nodes
        found_cluster(nodes[:3])
        assert upsert_row(restored, "deleted-later")
        time.sleep(1.5)
        lagging.stop(signal.SIGTERM)
        assert wait_until(lambda: upsert_row(restored, "deleted-later"))
        copy_directory(restored)
        assert wait_until_voting(nodes[:2])
        set_seeds(added, [restored, lagging, added])
        added.start()
        assert wait_until(lambda: get_status(added))
        assert run_command(restored, "member", "replace", "r1", added.url)
        restored.write_rows(
            "notes",
            {
                "deletes": ["deleted-later"],
                "upserts": [{"id": str(index), "vector": [1, 2]} for index in range(100)],
            },
        )
        reboot_nodes(nodes)
        shutil.rmtree(retired.directory)
        restore_directory(restored)
        for node in nodes[:3]:
            node.start()
        is_acknowledged = wait_until(lambda: upsert_row(restored, "lost", 500), 5)
        if is_acknowledged:
            assert wait_until_voting(nodes[:3])
            for _ in range(200):
                assert upsert_row(restored, "lost")
            if not IS_CONTROL:
                assert run_command(restored, "member", "remove", "r1")
        added.start()
        time.sleep(5)
        for node in nodes:
            print(describe_node(node), "strong count", count_rows(node))
        return any(count_rows(node) not in (None, 100, 101) for node in (restored, added))


run_script(has_bug)
