"""Pipelined writes that a paused node held restore deleted rows, over TLS or behind a full window.

A follower is paused, one HTTP/1.1 connection sends it upserts, and the leader deletes their rows.
The second round exceeds the TCP receive window. With --control the follower is not paused.
"""

import contextlib
import http.client
import signal
import socket
import ssl
import subprocess
import time

from cluster_harness import Cluster, Node
from limits_support import IS_CONTROL, run_check
from membership_support import wait_for_leader
from pipelining_support import encode_upsert

FIRST_PORT, WRITE_COUNT = 12000, 20
PADDING_SIZES = [0, 20_000]


def enable_tls(cluster: Cluster) -> ssl.SSLContext:
    """Give all nodes a certificate, make the harness use it, and return the client's context."""
    key_options = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    for options in (
        "-subj /CN=ca -addext keyUsage=critical,keyCertSign -keyout ca-key.pem -out ca.pem",
        "-subj /CN=node -CA ca.pem -CAkey ca-key.pem -addext basicConstraints=CA:FALSE"
        " -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out node.pem",
    ):
        command = f"openssl req {key_options} {options}".split()
        subprocess.run(command, cwd=cluster.directory, check=True, capture_output=True)
    cluster.seeds = cluster.seeds.replace("http:", "https:")
    for node in cluster.nodes:
        node.arguments = [argument.replace("http:", "https:") for argument in node.arguments]
        for option, name in (("cert", "node"), ("key", "key"), ("ca", "ca")):
            node.arguments += [f"--tls-{option}", f"{cluster.directory}/{name}.pem"]
    context = ssl.create_default_context(cafile=f"{cluster.directory}/ca.pem")

    class TlsConnection(http.client.HTTPConnection):
        def connect(self) -> None:
            super().connect()
            self.sock = context.wrap_socket(self.sock, server_hostname=self.host)

    http.client.HTTPConnection = TlsConnection
    return context


def wait_for_responses(connection: ssl.SSLSocket, response_count: int) -> None:
    """Return after response_count responses, or once the node has closed the connection."""
    responses = b""
    with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
        while responses.count(b"HTTP/1.1 ") < response_count and (data := connection.recv(1 << 16)):
            responses += data


def count_restored_rows(nodes: list[Node], context: ssl.SSLContext, padding_size: int) -> int:
    ids = [f"{padding_size}-{index}" for index in range(WRITE_COUNT)]
    leader = wait_for_leader(nodes, 60)
    follower = next(node for node in nodes if node is not leader)
    plain_socket = socket.create_connection(("127.0.0.1", follower.port), timeout=60)
    with context.wrap_socket(plain_socket, server_hostname="127.0.0.1") as connection:
        # A response shows that the node has finished the handshake.
        connection.sendall(encode_upsert("first"))
        wait_for_responses(connection, 1)
        if not IS_CONTROL:
            follower.process.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
        connection.sendall(b"".join(encode_upsert(row_id, padding_size) for row_id in ids))
        if IS_CONTROL:
            wait_for_responses(connection, WRITE_COUNT)
        # Nodes ignore a delay of under 200 ms.
        time.sleep(1)
        leader.retry_request(
            "POST", "/v1/collections/notes/write", {"deletes": ids}, (429, 503, 504)
        )
        if not IS_CONTROL:
            follower.process.send_signal(signal.SIGCONT)
            wait_for_responses(connection, WRITE_COUNT)
    request = {"ids": ids, "consistency": "strong", "include_attributes": False}
    return len(leader.retry_request("POST", "/v1/collections/notes/get", request, (503,))["rows"])


def find_bug() -> str | None:
    cluster = Cluster(FIRST_PORT, 3)
    context = enable_tls(cluster)
    with cluster:
        cluster.nodes[0].create_collection("notes", 2)
        counts = [count_restored_rows(cluster.nodes, context, size) for size in PADDING_SIZES]
    return f"{counts} deleted rows have returned in the rounds" if any(counts) else None


run_check(find_bug)
