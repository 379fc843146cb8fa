"""Runs real clusters for the tests. TIDEGATE_BINARY names the server binary."""

import contextlib
import json
import os
import random
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from mock_nodes import Network, create_network

import tidegate

REPLICA_COUNT = 3
MAX_NODE_COUNT = 9
START_TIMEOUT_SECONDS = 120
DIMENSION = 8


@dataclass
class RunningCluster:
    nodes: list[dict[str, Any]]

    def get_urls(self) -> list[str]:
        return [node["url"] for node in self.nodes]


def find_free_base_port() -> int:
    """Return the first of consecutive free ports below the ephemeral range."""
    while True:
        base_port = random.randrange(20_000, 32_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as sockets:
            for port in range(base_port, base_port + MAX_NODE_COUNT):
                sockets.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return base_port


@contextlib.contextmanager
def start_cluster(directory: Path, *extra_arguments: str) -> Iterator[RunningCluster]:
    command = [os.environ["TIDEGATE_BINARY"], "cluster", "up", f"--replicas={REPLICA_COUNT}"]
    command += [f"--data-dir={directory}", f"--base-port={find_free_base_port()}", *extra_arguments]
    cluster_file, deadline = directory / "cluster.json", time.monotonic() + START_TIMEOUT_SECONDS
    with subprocess.Popen(command) as process:
        try:
            while not cluster_file.exists():
                assert process.poll() is None, f"{command} exited with {process.returncode}"
                assert time.monotonic() < deadline, f"{command} wrote no cluster.json"
                time.sleep(0.05)
            yield RunningCluster(json.loads(cluster_file.read_text())["nodes"])
        finally:
            process.terminate()
            process.wait()
            for path in directory.glob("*.log"):
                log = path.read_text(errors="replace")
                assert "panicked at" not in log, f"node {path.stem} panicked:\n{log}"


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[RunningCluster]:
    with start_cluster(tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture(scope="session")
def client(cluster: RunningCluster) -> Iterator[tidegate.Client]:
    with tidegate.Client(cluster.get_urls()[0]) as connected:
        yield connected


@pytest.fixture
def session(client: tidegate.Client) -> tidegate.Session:
    return client.create_session()


@pytest.fixture
def collection(session: tidegate.Session) -> str:
    name = f"notes-{uuid.uuid4()}"
    session.create_collection(name, DIMENSION, timeout_ms=60_000)
    return name


@pytest.fixture
def network(monkeypatch: pytest.MonkeyPatch) -> Network:
    return create_network(monkeypatch)
