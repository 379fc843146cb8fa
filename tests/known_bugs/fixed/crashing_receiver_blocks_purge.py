"""A replica that keeps crashing in a state transfer keeps deleted rows in its peers' logs.

It runs for about a second in every 13, and is killed when its download starts.
--control leaves it stopped after the first crash.
"""

import contextlib
import shutil
import time
from pathlib import Path

from cluster_harness import Node, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, find_leader, found_cluster, get_status

DELETED_TEXT = "personal-data-4f1c9a"
RETENTION_SECONDS = 60
RESTART_DELAY_SECONDS = 12


def has_deleted_text(node: Node) -> bool:
    for path in Path(node.directory).glob("log/*.wal"):
        with contextlib.suppress(FileNotFoundError):
            if DELETED_TEXT.encode() in path.read_bytes():
                return True
    return False


def is_downloading(node: Node) -> bool:
    """A download that resumes after a restart logs nothing, but shows in the status."""
    if "download" in Path(node.log_path).read_text():
        return True
    return (get_status(node).get("catch_up") or {}).get("phase") == "transfer"


def crash_during_download(node: Node) -> None:
    log_path = Path(node.log_path)
    log_path.write_text("")
    node.start()
    assert wait_until(lambda: is_downloading(node), 30, 0.002), node.read_log_tail(10)
    node.stop()
    assert "installed a checkpoint" not in log_path.read_text()


def find_retained_row() -> str | None:
    with create_nodes(get_port(17710), 3) as nodes:
        for node in nodes:
            node.environment = {"TIDEGATE_DELETED_DATA_RETENTION_S": str(RETENTION_SECONDS)}
        found_cluster(nodes)
        row = {"vector": [1, 2], "attributes": {"text": "x" * 60_000}}
        for batch_index in range(20):
            rows = [{**row, "id": f"{batch_index}-{index}"} for index in range(100)]
            nodes[0].write_rows("notes", {"upserts": rows})
        assert wait_until(
            lambda: nodes[0].send_request("POST", "/v1/cluster/purge", {})[1].get("is_complete"), 60
        )
        leader = find_leader(nodes)
        receiver = next(node for node in nodes if node is not leader)
        peers = [node for node in nodes if node is not receiver]
        receiver.stop()
        shutil.rmtree(receiver.directory)
        crash_during_download(receiver)
        row = {"id": "ticket", "vector": [1, 2], "attributes": {"text": DELETED_TEXT}}
        peers[0].write_rows("notes", {"upserts": [row]})
        peers[0].write_rows("notes", {"deletes": ["ticket"]})
        deleted_at = time.monotonic()
        assert all(map(has_deleted_text, peers))
        while (age_seconds := time.monotonic() - deleted_at) < 2 * RETENTION_SECONDS:
            if wait_until(
                lambda: not any(map(has_deleted_text, peers)), RESTART_DELAY_SECONDS, 0.5
            ):
                print(f"purged after {time.monotonic() - deleted_at:.0f} s")
                return None
            if not IS_CONTROL:
                crash_during_download(receiver)
        urls = [node.url for node in peers if has_deleted_text(node)]
        return f"the logs of {urls} have a row {age_seconds:.0f} s after its delete"


run_check(find_retained_row)
