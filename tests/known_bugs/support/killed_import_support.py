"""An import that gets SIGKILL while a proxy delays its first batch."""

import contextlib
import json
import socket
import subprocess
import threading
from pathlib import Path

from cluster_harness import BINARY, Cluster
from import_support import FIRST_PORT, get_rows

PROXY_PORT = FIRST_PORT + 1
PROXY_URL = f"http://127.0.0.1:{PROXY_PORT}"
# An import's first batch ends at 32 KiB.
PADDING = "x" * (33 << 10)


class DelayingProxy:
    """Forwards bytes in order, but delays the connections that send PADDING while is_delaying."""

    def __init__(self) -> None:
        self.is_delaying = True
        self.has_batch, self.release = threading.Event(), threading.Event()
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client = self.listener.accept()[0]
            node = socket.create_connection(("127.0.0.1", FIRST_PORT))
            for target in (self.forward_requests, self.forward_responses):
                threading.Thread(target=target, args=(client, node), daemon=True).start()

    def forward_requests(self, client: socket.socket, node: socket.socket) -> None:
        delayed = b""
        with contextlib.suppress(OSError):
            while data := client.recv(1 << 20):
                if delayed or (self.is_delaying and PADDING[:64].encode() in data):
                    delayed += data
                    if len(delayed) >= len(PADDING):
                        self.has_batch.set()
                else:
                    node.sendall(data)
        self.release.wait()
        with contextlib.suppress(OSError):
            node.sendall(delayed)

    def forward_responses(self, client: socket.socket, node: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := node.recv(1 << 20):
                with contextlib.suppress(OSError):
                    client.sendall(data)


def read_revision(cluster: Cluster) -> int | None:
    rows = get_rows(cluster, "notes", ["a"], timeout_ms=50_000)
    return rows["a"]["attributes"]["revision"] if rows else None


def kill_import(cluster: Cluster, proxy: DelayingProxy) -> list[str]:
    """Kills an import of two revisions of row a during the first, and returns its command."""
    path = Path(cluster.directory, "notes.jsonl")
    cluster.nodes[0].create_collection("notes", 2)
    rows = [
        {"id": "a", "vector": [1, 2], "revision": 1, "padding": PADDING},
        {"id": "a", "vector": [1, 2], "revision": 2},
    ]
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    command = [BINARY, "import", str(path), "--collection", "notes", "--url", PROXY_URL]
    with subprocess.Popen(command) as process:
        has_batch = proxy.has_batch.wait(60)
        process.kill()
    assert has_batch, "the proxy did not receive the first batch"
    proxy.is_delaying = False
    return command
