"""Runs the nginx configuration of the deployment guide, without TLS, in front of mock nodes."""

import http.client
import re
import socket
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

MANUAL_PATH = Path(__file__).parents[4] / "docs/guides/deployment.md"


def create_config(directory: Path, proxy_port: int, node_port: int) -> str:
    text = MANUAL_PATH.read_text().partition("```nginx")[2].partition("```")[0]
    text = re.sub(r"(?m)^ *(proxy_)?ssl_.*$", "", text).replace("https://", "http://")
    text = re.sub(r"db\d\.example\.internal:7420", f"127.0.0.1:{node_port}", text)
    text = text.replace("443 ssl", f"127.0.0.1:{proxy_port}")
    return f"daemon off; pid {directory}/pid; events {{}} http {{ access_log off; {text} }}"


@pytest.fixture
def proxy(tmp_path: Path) -> Iterator[tuple[int, list[str]]]:
    """Yields the port of nginx, and the paths that reached a node. No node answers."""
    paths: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def record_path(self) -> None:
            paths.append(self.path)

        do_DELETE = do_POST = do_PUT = record_path

    with (
        HTTPServer(("127.0.0.1", 0), Handler) as node,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        threading.Thread(target=node.serve_forever, daemon=True).start()
        listener.setblocking(False)
        port = listener.getsockname()[1]
        config_path = tmp_path / "nginx.conf"
        config_path.write_text(create_config(tmp_path, port, node.server_port))
        with subprocess.Popen(
            ["/usr/sbin/nginx", "-e", "stderr", "-c", config_path],
            # nginx inherits the listening sockets that this variable names.
            env={"NGINX": f"{listener.fileno()};"},
            pass_fds=[listener.fileno()],
        ) as nginx:
            yield port, paths
            nginx.terminate()
        node.shutdown()


@pytest.mark.parametrize(
    ("method", "path"),
    [
        ("DELETE", "/v1/collections/notes"),
        ("PUT", "/v1/collections/notes"),
        ("POST", "/v1/collections/notes/write"),
        ("DELETE", "/v1/cluster/members/r1"),
        ("PUT", "/v1/cluster/shards"),
        ("PUT", "/v1/keys/acme"),
        ("DELETE", "/v1/keys/acme"),
        ("PUT", "/v1/aliases/notes"),
        ("DELETE", "/v1/aliases/notes"),
    ],
)
def test_write_is_not_repeated(proxy: tuple[int, list[str]], method: str, path: str) -> None:
    port, paths = proxy
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request(method, path)
    assert connection.getresponse().status == http.client.BAD_GATEWAY
    assert paths == [path]
