"""Shared helpers of the log reproduction scripts."""

import contextlib
import hashlib
import os
import shutil
import signal
import sys
import tempfile
import traceback

from cluster_harness import Node, wait_until

IS_CONTROL = "--control" in sys.argv


def get_first_port(default_port):
    return int(os.environ.get("TIDEGATE_FIRST_PORT", default_port))


def require(condition, message):
    """Raises a setup failure unless condition holds."""
    if not condition:
        raise RuntimeError(message)


def run_script(check_bug):
    """Exits with 1 if check_bug reports the bug, 0 if it does not, and 2 if it raises."""
    try:
        has_bug, summary = check_bug()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(int(has_bug))


def remove_flush_record(node):
    """Removes the flush record of node, as a reboot does."""
    replica = node.arguments[node.arguments.index("--replica") + 1]
    url_hash = hashlib.sha256(node.url.encode()).hexdigest()[:32]
    with contextlib.suppress(FileNotFoundError):
        os.remove(f"/dev/shm/tidegate-{os.geteuid()}/r{replica}-{url_hash}")


@contextlib.contextmanager
def create_nodes(first_port, replica_count, arguments=(), has_seeds=True):
    """Yields replica_count stopped nodes, and removes their processes and files afterwards."""
    directory = tempfile.mkdtemp(prefix="tidegate-log-")
    seeds = ",".join(f"http://127.0.0.1:{first_port + index}" for index in range(replica_count))
    seed_arguments = ["--seeds", seeds] if has_seeds else []
    nodes = [
        Node(
            f"{directory}/r{index}",
            first_port + index,
            ["--replica", str(index), *arguments, *seed_arguments],
        )
        for index in range(replica_count)
    ]
    try:
        yield nodes
    finally:
        for node in nodes:
            node.stop(signal.SIGKILL)
            remove_flush_record(node)
        if not os.environ.get("TIDEGATE_KEEP_FILES"):
            shutil.rmtree(directory, ignore_errors=True)


def get_status(node):
    """Returns the status of node, or {} if it does not answer."""
    status = node.get_status()
    return status if isinstance(status, dict) else {}


def is_ready_voter(node):
    status = get_status(node)
    return bool(status.get("is_voter") and status.get("is_ready"))


def wait_until_ready(nodes, timeout_seconds=30):
    return wait_until(lambda: all(map(is_ready_voter, nodes)), timeout_seconds)


def found_cluster(nodes):
    for node in nodes:
        node.start()
    body = {"urls": [node.url for node in nodes]}
    require(
        wait_until(lambda: nodes[0].send_request("POST", "/v1/cluster/init", body)[0] == 200),
        "init failed",
    )
    require(wait_until_ready(nodes), "the founders did not become ready")
