"""A copy from between a shrink and a regrowth leads alone while its peers are down. --control
leaves out the shrink.
"""

import shutil
import sys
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
    with create_nodes(12000, 3) as nodes:
        restored, peers = nodes[0], nodes[1:]
        if IS_CONTROL:
            found_cluster([restored])
            set_seeds(restored, nodes)
        else:
            found_cluster(nodes)
            for peer in peers:
                assert wait_until(lambda: upsert_row(restored, "first"))
                assert run_command(restored, "member", "remove", f"r{peer.arguments[1]}")
                reboot_nodes([peer])
                shutil.rmtree(peer.directory)
        assert wait_until(lambda: upsert_row(restored, "first"))
        copy_directory(restored)
        assert wait_until_voting([restored])
        for peer in peers:
            set_seeds(peer, nodes)
            peer.start()
            assert wait_until(lambda: get_status(peer))
            assert run_command(restored, "member", "add", peer.url)
        restored.write_rows(
            "notes",
            {
                "deletes": ["first"],
                "upserts": [{"id": str(index), "vector": [1, 2]} for index in range(100)],
            },
        )
        reboot_nodes(nodes)
        restore_directory(restored)
        restored.start()
        is_acknowledged = wait_until(lambda: upsert_row(restored, "lost", 500), 4)
        early_count = count_rows(restored)
        print(f"{is_acknowledged=}, strong count on the copy: {early_count}")
        for peer in peers:
            peer.start()
        if not wait_until_voting(nodes, 4):
            print(describe_node(restored))
            reboot_nodes([restored])
            shutil.rmtree(restored.directory)
            restored.start()
            assert wait_until_voting(nodes)
        row_count = count_rows(restored)
        print(f"final {row_count=}")
        return early_count not in (None, 100, 101) or (bool(is_acknowledged) and row_count != 101)


run_script(has_bug)
