"""Shared helpers of the scripts that block links with proxies."""

import contextlib
import re
import select
import socket
import sys
import threading

from cluster_harness import Cluster

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000
REPLICA_COUNT = 5
blocked_links: set[tuple[int, int]] = set()


def relay_connection(client: socket.socket, target: int) -> None:
    """Relays bytes unless the link is blocked. A peer's greeting has its advertised URL, which identifies the source."""
    source = None
    with (
        contextlib.suppress(OSError),
        client,
        socket.create_connection(("127.0.0.1", FIRST_PORT + target)) as server,
    ):
        opposites = {client: server, server: client}
        for connection in opposites:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            for connection in select.select(list(opposites), [], [])[0]:
                if not (data := connection.recv(1 << 16)):
                    return
                if (
                    source is None
                    and connection is client
                    and (match := re.search(rb"//127.0.0.1:(\d{5})", data))
                ):
                    source = int(match[1]) - FIRST_PORT - REPLICA_COUNT
                if (source, target) not in blocked_links:
                    opposites[connection].sendall(data)


def run_proxy(listener: socket.socket, target: int) -> None:
    while True:
        threading.Thread(
            target=relay_connection, args=(listener.accept()[0], target), daemon=True
        ).start()


def create_proxied_cluster() -> Cluster:
    cluster = Cluster(FIRST_PORT, REPLICA_COUNT)
    urls = [f"http://127.0.0.1:{node.port + REPLICA_COUNT}" for node in cluster.nodes]
    cluster.seeds = ",".join(urls)
    for index, node in enumerate(cluster.nodes):
        listener = socket.create_server(("127.0.0.1", node.port + REPLICA_COUNT))
        threading.Thread(target=run_proxy, args=(listener, index), daemon=True).start()
        node.arguments = [
            "--replica",
            str(index),
            "--advertise-url",
            urls[index],
            "--seeds",
            cluster.seeds,
            "--threads",
            "1",
        ]
    return cluster
