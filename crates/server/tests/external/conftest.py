"""Starts clusters of the binary that TIDEGATE_BINARY names."""

import json
import os
import socket
import subprocess
import time
from contextlib import ExitStack

import pytest

START_TIMEOUT_SECONDS = 60


def find_free_ports(count):
    """Returns the first of `count` consecutive free ports."""
    for base_port in range(4000, 5000, count):
        with ExitStack() as stack:
            try:
                for port in range(base_port, base_port + count):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
            return base_port
    raise RuntimeError(f"no {count} consecutive ports are free")


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts a cluster and returns the nodes of its cluster.json."""
    with ExitStack() as stack:

        def start(replica_count, *flags, **environment):
            command = [os.environ["TIDEGATE_BINARY"], "cluster", "up", "--threads=2", *flags]
            command += [f"--replicas={replica_count}", f"--data-dir={tmp_path}"]
            command += [f"--base-port={find_free_ports(replica_count)}"]
            process = stack.enter_context(subprocess.Popen(command, env=os.environ | environment))
            stack.callback(process.terminate)
            cluster_file = tmp_path / "cluster.json"
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not cluster_file.exists():
                assert process.poll() is None and time.monotonic() < deadline
                time.sleep(0.05)
            return json.loads(cluster_file.read_text())["nodes"]

        yield start
    for path in tmp_path.glob("*.log"):
        log = path.read_text(errors="replace")
        assert "panicked at" not in log, f"node {path.stem} panicked:\n{log}"
