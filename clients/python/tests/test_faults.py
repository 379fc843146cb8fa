"""The client while nodes of a real cluster are paused or killed."""

import json
import os
import signal
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from conftest import RunningCluster, find_free_base_port, start_cluster

from tidegate import Client, ErrorCode, TidegateError

TIMEOUT_MS = 60_000
VECTORS = np.eye(20)


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[RunningCluster]:
    with start_cluster(tmp_path) as running:
        yield running


def get_leader_pid(cluster: RunningCluster) -> int:
    """Return the leader's process id, after any election that is in progress."""
    pids = {node["id"]: int(node["pid"]) for node in cluster.nodes}
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while True:
        with urllib.request.urlopen(f"{cluster.get_urls()[0]}/v1/status") as response:
            leader_id = json.load(response).get("leader_id")
        if leader_id in pids:
            return pids[leader_id]
        assert time.monotonic() < deadline, "the cluster has no leader"
        time.sleep(0.02)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_session_continues_without_the_leader(own_cluster: RunningCluster, fault: int) -> None:
    with Client(own_cluster.get_urls()) as client:
        session = client.create_session()
        session.create_collection("notes", len(VECTORS), timeout_ms=TIMEOUT_MS)
        pid = get_leader_pid(own_cluster)
        os.kill(pid, fault)
        try:
            for index, vector in enumerate(VECTORS):
                session.upsert("notes", [index], [vector], timeout_ms=TIMEOUT_MS)
                hits = session.search("notes", vector, 1, timeout_ms=TIMEOUT_MS).hits
                assert hits[0].id == str(index)
        finally:
            if fault == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)


def test_unknown_outcome_is_resolved_by_its_request_id(own_cluster: RunningCluster) -> None:
    with Client(own_cluster.get_urls()[0], discover_members=False) as client:
        session = client.create_session()
        session.create_collection("notes", len(VECTORS), timeout_ms=TIMEOUT_MS)
        pid = own_cluster.nodes[0]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(0.5)  # The signal is delivered asynchronously.
            with pytest.raises(TidegateError) as caught:
                session.upsert("notes", ["a"], VECTORS[:1], conditions={"a": 0}, timeout_ms=200)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert caught.value.code == ErrorCode.OUTCOME_UNKNOWN
        assert caught.value.request_id is not None
        # A second application would fail the condition.
        result = session.upsert(
            "notes",
            ["a"],
            VECTORS[:1],
            conditions={"a": 0},
            request_id=caught.value.request_id,
            timeout_ms=TIMEOUT_MS,
        )
        [row] = session.get("notes", ["a"], timeout_ms=TIMEOUT_MS).rows
        assert row.commit_timestamp == result.commit_timestamp


def test_unreachable_cluster_is_unavailable() -> None:
    url = f"http://127.0.0.1:{find_free_base_port()}"
    with Client(url) as client, pytest.raises(TidegateError, match=f"UNAVAILABLE: .*{url}"):
        client.create_session().list_collections(timeout_ms=300)
