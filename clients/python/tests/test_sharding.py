"""Routing in a sharded cluster."""

import os
import signal
import time
from pathlib import Path

from conftest import start_cluster

import tidegate

TIMEOUT_MS = 60_000


def find_coordinator(session: tidegate.Session) -> str:
    result = session.search("notes", [1, 0], timeout_ms=TIMEOUT_MS)
    assert [hit.id for hit in result.hits] == ["a"]
    return result.served_by


def wait_for_index_node(session: tidegate.Session) -> str:
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while not (node_id := find_coordinator(session)).startswith("i"):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return node_id


def test_searches_use_index_nodes_and_survive_their_failure(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "--shards=2") as cluster,
        tidegate.Client(cluster.get_urls()[0]) as client,
    ):
        session = client.create_session()
        session.create_collection("notes", 2, timeout_ms=TIMEOUT_MS)
        session.upsert("notes", ["a"], [[1, 0]], timeout_ms=TIMEOUT_MS)
        victim_id = wait_for_index_node(session)
        assert session.count("notes", timeout_ms=TIMEOUT_MS).served_by.startswith("r")
        pinned = session.search("notes", [1, 0], node_id="r1", on_lag="wait", timeout_ms=TIMEOUT_MS)
        assert pinned.served_by == "r1"

        [victim] = [node for node in cluster.nodes if node["id"] == victim_id]
        os.kill(victim["pid"], signal.SIGKILL)
        for _ in range(20):
            find_coordinator(session)
        assert wait_for_index_node(session) != victim_id
