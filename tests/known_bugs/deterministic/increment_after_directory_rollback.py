"""After a return to a machine snapshot, an increment restores a row version that was undone.

A single node's directory is copied, a row is overwritten, and a full backup is taken. The node
reboots with the copy, and an increment is based on that backup. The increment must be refused, or
restore the node's rows. --control reboots with the current directory.
"""

import shutil
import signal

from cluster_harness import Cluster, Node, wait_until
from import_support import FIRST_PORT, IS_CONTROL, get_rows
from limits_support import run_check
from membership_support import remove_flush_record, run_command


def write_row(node: Node, row_id: str, text: str) -> None:
    row = {"id": row_id, "vector": [1, 2], "attributes": {"text": text}}
    node.write_rows("notes", {"upserts": [row]})


def read_texts(cluster: Cluster) -> dict[str, str]:
    rows = get_rows(cluster, "notes", ["a", "b"], timeout_ms=50_000)
    return {row_id: row["attributes"]["text"] for row_id, row in rows.items()}


def start_node(node: Node) -> None:
    node.start()
    assert wait_until(node.is_ready, 60), node.read_log_tail()


def find_bug() -> str | None:
    with Cluster(FIRST_PORT) as source, Cluster(FIRST_PORT + 1) as target:
        node = source.nodes[0]
        copy, full, increment = (
            f"{source.directory}/{name}" for name in ("copy", "full.backup", "next.increment")
        )
        node.create_collection("notes", 2)
        write_row(node, "a", "original")
        node.stop(signal.SIGTERM)
        shutil.copytree(node.directory, copy)
        start_node(node)
        write_row(node, "a", "undone")
        assert run_command(node, "backup", full)
        node.stop(signal.SIGTERM)
        if not IS_CONTROL:
            shutil.rmtree(node.directory)
            shutil.move(copy, node.directory)
        remove_flush_record(node)
        start_node(node)
        write_row(node, "b", "new")
        if not run_command(node, "backup", increment, "--base", full):
            assert not IS_CONTROL, "the increment of an unchanged history was refused"
            return None
        assert run_command(target.nodes[0], "restore", full, increment)
        expected, actual = read_texts(source), read_texts(target)
        return None if actual == expected else f"restored {actual}, but the source has {expected}"


run_check(find_bug)
