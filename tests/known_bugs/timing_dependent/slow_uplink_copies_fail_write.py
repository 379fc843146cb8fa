"""Failover copies make a write time out although one upload takes 60% of its timeout.

Proxies give the client one slow uplink to all nodes. With --control, it knows only one node.
"""

import contextlib
import socket
import sys
import threading
import time
import traceback

import numpy as np
import tidegate
from cluster_harness import Cluster

BYTES_PER_SECOND = 500_000
ROW_COUNT, DIMENSION = 1000, 768
UPLINK_LOCK = threading.Lock()


def copy_bytes(source: socket.socket, destination: socket.socket, is_upload: bool) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16 << 10):
            if is_upload:
                with UPLINK_LOCK:
                    time.sleep(len(data) / BYTES_PER_SECOND)
            destination.sendall(data)


def start_proxy(port: int) -> str:
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections() -> None:
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for arguments in [(client, node, True), (node, client, False)]:
                threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def check_bug() -> bool:
    with Cluster(12000, 3) as cluster:
        nodes = cluster.nodes[:1] if "--control" in sys.argv else cluster.nodes
        urls = [start_proxy(node.port) for node in nodes]
        with tidegate.Client(urls, discover_members=False) as client:
            session = client.create_session()
            session.create_collection("notes", DIMENSION, timeout_ms=20_000)
            vectors = np.ones((ROW_COUNT, DIMENSION))
            try:
                session.upsert("notes", range(ROW_COUNT), vectors, timeout_ms=10_000)
            except tidegate.TidegateError as error:
                if error.code != "OUTCOME_UNKNOWN":
                    raise
                print(error)
                return True
    return False


if __name__ == "__main__":
    try:
        sys.exit(int(check_bug()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
