"""An unreadable block right after the last frame kept all three nodes down after a reboot.

The nodes get SIGTERM one at a time, the leader last. The first unused block of its newest segment
then returns EIO permanently. --control moves the error to the next block.
"""

import signal
from pathlib import Path

from fault_support import compile_shim
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import (
    create_nodes,
    describe_node,
    found_cluster,
    reboot_nodes,
    upsert_row,
    wait_for_leader,
    wait_until_voting,
)

BLOCK_BYTES = 4096


def find_bug() -> str | None:
    with create_nodes(get_port(14000), 3) as nodes:
        found_cluster(nodes)
        leader = wait_for_leader(nodes)
        followers = [node for node in nodes if node is not leader]
        for node in followers:
            node.stop(signal.SIGTERM)
        assert not upsert_row(leader, "uncommitted", 1000)
        leader.stop(signal.SIGTERM)
        reboot_nodes(nodes)
        segment = max(Path(leader.directory, "log").glob("*.wal"))
        last_used_block = (len(segment.read_bytes().rstrip(b"\0")) - 1) // BLOCK_BYTES
        leader.environment = {
            "LD_PRELOAD": compile_shim("read_error_shim", leader),
            "EIO_PATH": str(segment),
            "EIO_OFFSET": str((last_used_block + 1 + IS_CONTROL) * BLOCK_BYTES),
        }
        for node in nodes:
            node.start()
        return None if wait_until_voting(followers, 60) else "; ".join(map(describe_node, nodes))


run_check(find_bug)
