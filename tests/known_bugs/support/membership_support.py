"""Shared helpers of the scripts for old disks and changes of membership."""

import contextlib
import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from typing import Any

from cluster_harness import Node, wait_until

IS_CONTROL = "--control" in sys.argv


def remove_flush_record(node: Node) -> None:
    """Removes the flush record of node, as a reboot does."""
    url_hash = hashlib.sha256(node.url.encode()).hexdigest()[:32]
    with contextlib.suppress(FileNotFoundError):
        os.remove(f"/dev/shm/tidegate-{os.geteuid()}/r{node.arguments[1]}-{url_hash}")


def set_seeds(node: Node, seeds: list[Node]) -> None:
    node.arguments[3:] = ["--seeds", ",".join(seed.url for seed in seeds)] if seeds else []


@contextlib.contextmanager
def create_nodes(first_port: int, node_count: int) -> Iterator[list[Node]]:
    directory = tempfile.mkdtemp(prefix="tidegate-rejoin-")
    nodes = [
        Node(
            f"{directory}/r{index}",
            first_port + index,
            ["--replica", str(index), "--enable-fault-injection"],
        )
        for index in range(node_count)
    ]
    try:
        yield nodes
    finally:
        for node in nodes:
            node.stop()
            remove_flush_record(node)
        shutil.rmtree(directory, ignore_errors=True)


def get_status(node: Node) -> dict[str, Any]:
    status = node.get_status()
    return status if isinstance(status, dict) else {}


def describe_node(node: Node) -> str:
    status = get_status(node)
    if not status:
        return f"{node.url}: no answer: {node.read_log_tail(2)}"
    members = [member["node_id"] for member in status["members"]]
    return f"{status['node_id']}: {members=} leader={status['leader_id']} cause={status['recovery_cause']}"


def wait_until_voting(nodes: list[Node], timeout_seconds: float = 20) -> bool:
    return bool(
        wait_until(
            lambda: all(get_status(node).get("is_voter") and node.is_ready() for node in nodes),
            timeout_seconds,
        )
    )


def find_leader(nodes: list[Node]) -> Node | None:
    return next(
        (node for node in nodes if get_status(node).get("leader_id") == f"r{node.arguments[1]}"),
        None,
    )


def wait_for_leader(nodes: list[Node], timeout_seconds: float = 30) -> Node:
    deadline = time.monotonic() + timeout_seconds
    while not (leader := find_leader(nodes)):
        assert time.monotonic() < deadline, f"no leader within {timeout_seconds} s"
        time.sleep(0.05)
    return leader


def run_command(node: Node, *arguments: str) -> bool:
    result = subprocess.run(
        [node.binary, *arguments, "--url", node.url], capture_output=True, text=True, timeout=90
    )
    print(" ".join(arguments), "->", result.returncode, (result.stdout + result.stderr).strip())
    return result.returncode == 0


def found_cluster(nodes: list[Node]) -> None:
    for node in nodes:
        set_seeds(node, nodes)
        node.start()
    body = {"urls": [node.url for node in nodes]}
    assert wait_until(lambda: nodes[0].send_request("POST", "/v1/cluster/init", body)[0] == 200)
    assert wait_until_voting(nodes)
    nodes[0].create_collection("notes", 2)


def upsert_row(node: Node, row_id: str, timeout_ms: int = 3000) -> bool:
    body = {"upserts": [{"id": row_id, "vector": [1, 2]}], "timeout_ms": timeout_ms}
    return bool(node.call("notes", "write", body)[0] == 200)


def count_rows(node: Node) -> int | None:
    status, body = node.call("notes", "count", {"consistency": "strong"})
    return int(body["count"]) if status == 200 else None


def reboot_nodes(nodes: list[Node]) -> None:
    """Kills nodes and removes their flush records. It does not start them."""
    for node in nodes:
        node.stop()
        remove_flush_record(node)


def set_faults(node: Node, **faults: Any) -> None:
    response = node.send_request("PUT", "/v1/faults", faults)
    assert response[0] == 200, response


def proceed_without(missing: Node, intact: Node, emptied: Node) -> None:
    node_id = f"r{missing.arguments[1]}"
    shutil.rmtree(emptied.directory)
    intact.start()
    emptied.start()
    assert wait_until(
        lambda: all(
            node_id in (get_status(node).get("recovery_cause") or "") for node in (intact, emptied)
        )
    )
    time.sleep(0.5)
    assert run_command(intact, "cluster", "proceed-without", node_id, "--accept-data-loss")
