"""A replay asks the members of the checkpoint for a damaged row, not the present ones.

Default: three nodes shrink to one, which commits an update and is killed. It then waits without end for
the removed nodes, where a single node loads a placeholder. With --control, a purge after the removal
writes a checkpoint.
--growth: one node grows to three. It finds "no peer with the row", and discards its files.
"""

import pathlib
import sys
import time

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, run_check
from membership_support import run_command
from record_support import save_notes, save_records

FIRST_PORT, TIMEOUT_SECONDS = 27320, 40
IS_GROWTH = "--growth" in sys.argv
UPDATE = {"updates": [{"id": "100", "attributes": {"seen": True}}]}


def damage_row(node: Node) -> None:
    for path in pathlib.Path(node.directory).glob("rows/*.records"):
        if (offset := path.read_bytes().find(b"note 100.")) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(b"N")
            return
    raise AssertionError("no record has the row")


def add_members(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    seeds = ["--seeds", ",".join(f"http://127.0.0.1:{FIRST_PORT + i}" for i in range(3))]
    for i in (1, 2):
        peer = Node(f"{cluster.directory}/r{i}", FIRST_PORT + i, ["--replica", str(i), *seeds])
        cluster.nodes.append(peer)
        peer.start()
    node.stop()
    node.arguments += seeds
    node.start()
    assert wait_until(node.is_ready)
    for peer in cluster.nodes[1:]:
        assert run_command(node, "member", "add", peer.url)


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 1 if IS_GROWTH else 3) as cluster:
        node = cluster.nodes[0]
        save_notes(node)
        if IS_GROWTH:
            add_members(cluster)
        else:
            for index in (1, 2):
                assert run_command(node, "member", "remove", f"r{index}")
                cluster.nodes[index].stop()
        if IS_CONTROL:
            save_records(node)
        node.write_rows("notes", UPDATE)
        # A later entry stores that the update has committed, so the start replays it.
        time.sleep(0.3)
        node.write_rows("notes", {"deletes": ["1"]})
        node.stop()
        damage_row(node)
        node.start()
        directory = pathlib.Path(node.directory)
        marker = directory / "rows/checksum-load-mismatch"
        has_started = wait_until(
            lambda: marker.exists() or node.is_ready() or not node.is_running(), TIMEOUT_SECONDS
        )
        print(node.read_log_tail(3))
        if any(directory.glob("corrupt-*")):
            return f"the node has discarded its files; ready: {node.is_ready()}"
        if not has_started or not node.is_running():
            return f"the node has not started after {TIMEOUT_SECONDS} s"
    return None


run_check(find_bug)
