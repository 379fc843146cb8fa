"""Behind a balancer, all Python writes of 2 MiB or more fail while one follower is cut off.

The client's first connection to the balancer reaches the leader, and its second one a follower.
With --control the write has 1.5 MB, so it uses the first connection.
"""

import contextlib
import itertools
import socket
import threading
import time

import numpy
from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader
from tidegate import Client, TidegateError

DIMENSION = 768
ROW_COUNT = 500 if IS_CONTROL else 1000
WRITE_COUNT = 3


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)


def run_balancer(listener: socket.socket, ports: list[int]) -> None:
    for port in itertools.cycle(ports):
        client = listener.accept()[0]
        node = socket.create_connection(("127.0.0.1", port))
        for arguments in ((client, node), (node, client)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def find_failed_writes() -> str | None:
    with Cluster(get_port(18000), 3, 0, ["--enable-fault-injection"]) as cluster:
        cluster.nodes[0].create_collection("notes", DIMENSION)
        leader = wait_for_leader(cluster.nodes, 60)
        follower, other = (node for node in cluster.nodes if node is not leader)
        listener = socket.create_server(("127.0.0.1", 0))
        ports = [node.port for node in (leader, follower, other)]
        threading.Thread(target=run_balancer, args=(listener, ports), daemon=True).start()
        ids, vectors = list(range(ROW_COUNT)), numpy.ones((ROW_COUNT, DIMENSION), "f4")
        errors = []
        with Client(f"http://127.0.0.1:{listener.getsockname()[1]}") as client:
            session = client.create_session()
            session.delete("notes", ["absent"])
            time.sleep(1)
            session.upsert("notes", ids, vectors)
            for node in cluster.nodes:
                peers = (leader, other) if node is follower else (follower,)
                faults = {"blocked_inbound": [f"r{peer.arguments[1]}" for peer in peers]}
                node.retry_request("PUT", "/v1/faults", faults, ())
            time.sleep(2)
            for _ in range(WRITE_COUNT):
                session.delete("notes", ["absent"])
                try:
                    session.upsert("notes", ids, vectors)
                except TidegateError as error:
                    errors.append(str(error))
        return f"{len(errors)} of {WRITE_COUNT} writes failed: {errors}" if errors else None


run_check(find_failed_writes)
