"""A leader that only its own zone can connect to keeps leading, so the majority commits no
write.

Five nodes are advertised through proxies, which discard the bytes of connections from three of
them to the leader and one follower, as the inbound firewall of one zone would. --control also
blocks that follower's connections to the leader.
"""

import contextlib
import re
import select
import socket
import sys
import threading
import time
import traceback

from cluster_harness import Cluster, wait_until

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000
REPLICA_COUNT = 5
# Each entry has the replica that opened the connection, and the one that accepted it.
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


def check_bug() -> bool:
    with create_proxied_cluster() as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        time.sleep(3)
        leader = int(cluster.nodes[0].get_status()["leader_id"][1:])
        zone_peer, *majority = (index for index in range(REPLICA_COUNT) if index != leader)
        blocked_links.update(
            (source, target) for source in majority for target in (leader, zone_peer)
        )
        if IS_CONTROL:
            blocked_links.update([(zone_peer, leader), (leader, zone_peer)])
        start_time = time.monotonic()
        body = {"upserts": [{"id": "row", "vector": [1, 1]}], "timeout_ms": 500}
        nodes = [cluster.nodes[index] for index in majority]
        has_recovered = wait_until(
            lambda: any(node.call("notes", "write", body)[0] == 200 for node in nodes), 25
        )
        print(f"a write succeeded: {has_recovered}, after {time.monotonic() - start_time:.1f} s")
        for node in cluster.nodes:
            print(
                node.url,
                node.get_status()["leader_id"],
                "ready:",
                node.is_ready(),
                "count:",
                node.call("notes", "count", {})[0],
            )
        return not has_recovered


def main() -> int:
    try:
        has_bug = check_bug()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        return 2
    print("BUG" if has_bug else "OK")
    return int(has_bug)


if __name__ == "__main__":
    sys.exit(main())
