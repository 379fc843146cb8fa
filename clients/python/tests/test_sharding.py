"""Routing in a sharded cluster."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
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


def test_searches_go_to_a_copy_of_their_shard(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "--shards=2") as cluster,
        tidegate.Client(cluster.get_urls()[0]) as client,
    ):
        session = client.create_session()
        session.create_collection("notes", 5, timeout_ms=TIMEOUT_MS)
        topics = np.eye(5)[:2]
        vectors = topics[np.arange(400) % 2] + np.random.default_rng(1).normal(0, 0.02, (400, 5))
        session.upsert("notes", list(map(str, range(400))), vectors, timeout_ms=TIMEOUT_MS)
        command = [os.environ["TIDEGATE_BINARY"], "shards"]
        url = f"--url={cluster.get_urls()[0]}"
        subprocess.run([*command, "set", "--placement=neighborhood", "--wait", url], check=True)
        status = json.loads(subprocess.check_output([*command, "status", "--json", url]))
        shards = {node["node_id"]: node["copies"][0]["shard"] for node in status["nodes"]}

        def find_shard(vector: list[float]) -> int | None:
            return shards.get(session.search("notes", vector, timeout_ms=TIMEOUT_MS).served_by)

        # A few cells of a topic may be in the other shard. Random nodes pass once in 10^8 rounds.
        deadline = time.monotonic() + TIMEOUT_MS / 1000
        while True:
            found = [find_shard(vector) for vector in vectors[:120]]
            match_counts = [sum(found[row] == (row + s) % 2 for row in range(120)) for s in (0, 1)]
            if max(match_counts) >= 92:
                break
            assert time.monotonic() < deadline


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
