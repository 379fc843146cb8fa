"""A replica with an unreadable block in a row file exited at every start, although it had peers.

A preloaded library fails each read of that block with EIO, as a bad sector does. --control flips
a bit of the block instead, which the replica repairs from its peers.
"""

import os
import signal
from pathlib import Path

from cluster_harness import Node, wait_until
from data_support import load_rows
from fault_support import compile_shim
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, found_cluster

DIMENSION, ROW_COUNT, BAD_OFFSET, START_COUNT = 768, 1000, 20_000, 3


def has_all_rows(node: Node) -> bool:
    status, response = node.call("large", "count", {"consistency": "strong", "on_lag": "wait"})
    return bool(status == 200 and response["count"] == ROW_COUNT and node.is_ready())


def damage_row_file(node: Node) -> None:
    row_paths = Path(node.directory, "rows").glob("*.rows")
    row_path = max(row_paths, key=lambda path: path.stat().st_size)
    assert row_path.stat().st_size > BAD_OFFSET
    if IS_CONTROL:
        content = bytearray(row_path.read_bytes())
        content[BAD_OFFSET] ^= 1
        row_path.write_bytes(content)
        return
    # With a hard link, the error follows this inode and not a later file at row_path.
    link_path = f"{node.directory}.damaged"
    os.link(row_path, link_path)
    node.environment = {
        "LD_PRELOAD": compile_shim("read_error_shim", node),
        "EIO_PATH": link_path,
        "EIO_OFFSET": str(BAD_OFFSET),
    }


def find_bug() -> str | None:
    with create_nodes(get_port(25080), 3) as nodes:
        found_cluster(nodes)
        node = nodes[2]
        node.create_collection("large", DIMENSION)
        load_rows(node, "large", DIMENSION, ROW_COUNT)
        assert wait_until(lambda: has_all_rows(node), 60)
        # The shutdown writes a checkpoint.
        node.stop(signal.SIGTERM)
        damage_row_file(node)
        for _ in range(START_COUNT):
            node.start()
            has_finished = wait_until(lambda: not node.is_running() or has_all_rows(node), 60)
            if has_finished and node.is_running():
                return None
            node.stop()
        return f"{START_COUNT} starts failed: {node.read_log_tail(1)}"


run_check(find_bug)
