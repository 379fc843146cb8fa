"""While nothing reads the nodes' standard error, a leader change stops the cluster.

Three replicas log to pipes. The script fills those of the followers, as a stalled log collector
would, and then kills and restarts the leader. --control leaves space in the pipes.
"""

import contextlib
import os

from cluster_harness import Node, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, found_cluster, wait_for_leader

RECOVERY_TIMEOUT_SECONDS = 12


def create_pipe(path: str) -> int:
    """Create a named pipe at `path`, and return a non-blocking descriptor that keeps it open."""
    os.mkfifo(path)
    return os.open(path, os.O_RDWR | os.O_NONBLOCK)


def fill_pipe(descriptor: int) -> None:
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n")


def can_write(node: Node) -> bool:
    # A blocked node does not enforce timeout_ms, so the client needs a short timeout too.
    body = {"upserts": [{"id": "a", "vector": [1, 0]}], "timeout_ms": 1000}
    return bool(node.call("notes", "write", body, timeout_seconds=1.5)[0] == 200)


def find_bug() -> str | None:
    with create_nodes(get_port(25000), 3) as nodes:
        descriptors = {node: create_pipe(node.log_path) for node in nodes}
        found_cluster(nodes)
        leader = wait_for_leader(nodes)
        for node in nodes:
            if node is not leader and not IS_CONTROL:
                fill_pipe(descriptors[node])
        leader.stop()
        leader.start()
        if wait_until(lambda: any(map(can_write, nodes)), RECOVERY_TIMEOUT_SECONDS):
            return None
        return f"no write succeeded within {RECOVERY_TIMEOUT_SECONDS} s of the leader's restart"


run_check(find_bug)
