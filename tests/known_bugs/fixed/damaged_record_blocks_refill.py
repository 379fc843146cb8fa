"""One damaged record on the only disk blocks every state transfer, so no quorum can delete its row.

Two of three replicas lose their disks. The operator accepts the damage as the manual describes. With
--control nothing is damaged.
"""

import contextlib
import pathlib
import shutil
import signal
import subprocess

from cluster_harness import BINARY, Cluster, Node, wait_until
from limits_support import run_check
from membership_support import count_rows, describe_node, get_status
from record_support import IS_CONTROL, damage_records, delete_note, save_notes


def start_transfer(node: Node) -> bool:
    """The command itself fails after 30 s, because no quorum commits."""
    if "proceed without" in (get_status(node).get("recovery_cause") or ""):
        command = [BINARY, "cluster", "proceed-without", "r1", "--accept-data-loss"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run([*command, "--url", node.url], timeout=10)
    return "downloading the rows" in pathlib.Path(node.log_path).read_text()


def find_bug() -> str | None:
    with Cluster(27180, 3) as cluster:
        source, *emptied = cluster.nodes
        save_notes(source)
        for node in emptied:
            node.stop()
        damage_records(source, [b"note 700."])
        for node in emptied:
            shutil.rmtree(node.directory)
            node.start()
        assert wait_until(lambda: start_transfer(emptied[0]), 120, 1)
        if not IS_CONTROL:
            source.stop(signal.SIGTERM)
            acceptance = pathlib.Path(source.directory, "rows/accept-damaged-records")
            acceptance.touch()
            source.start()
            if not wait_until(lambda: not acceptance.exists(), 60):
                return "the node ignores the acceptance"
            source.stop(signal.SIGTERM)
            acceptance.with_name("checksum-load-mismatch").unlink()
            source.start()
        if not wait_until(lambda: delete_note(source, "700"), 60):
            return f"no quorum has formed: {list(map(describe_node, cluster.nodes))}"
        is_complete = wait_until(lambda: all(count_rows(node) == 999 for node in cluster.nodes), 60)
        return None if is_complete else "rows are missing"


run_check(find_bug)
