"""A write of a paused index node restores a deleted row while a link of 12 Mbit/s still carries it.

The upsert has 2.8 MB and no request_id. Its row is deleted 1 s into the pause.
With --control no node is paused, and the delete waits for the upsert.
"""

import contextlib
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

DIMENSION, ROW_COUNT = 768, 900
BYTES_PER_SECOND = 1_500_000
CHUNK_BYTES = 16 << 10
PAUSE_OFFSET_BYTES, PAUSE_SECONDS = 500_000, 1
TRANSIENT_STATUSES = (429, 503, 504)
# Set when a connection has relayed PAUSE_OFFSET_BYTES.
upload_started = threading.Event()


def start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def relay_chunks(source: socket.socket, target: socket.socket) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    byte_count = 0
    with contextlib.suppress(OSError):
        while data := source.recv(CHUNK_BYTES):
            time.sleep(len(data) / BYTES_PER_SECOND)
            target.sendall(data)
            byte_count += len(data)
            if byte_count >= PAUSE_OFFSET_BYTES:
                upload_started.set()
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def run_proxy(listener: socket.socket, port: int) -> None:
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            node = socket.create_connection(("127.0.0.1", port))
            start_thread(relay_chunks, client, node)
            start_thread(relay_chunks, node, client)


def find_restored_row() -> str | None:
    cluster, urls = Cluster(get_port(18000), 3, 1), []
    for node in cluster.nodes:
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(run_proxy, listener, node.port)
        urls.append(f"http://127.0.0.1:{listener.getsockname()[1]}")
        node.arguments += ["--advertise-url", urls[-1]]
    cluster.seeds = ",".join(urls)
    for node in cluster.nodes + cluster.index_nodes:
        node.arguments[node.arguments.index("--seeds") + 1] = cluster.seeds
    with cluster, ThreadPoolExecutor() as executor:
        cluster.nodes[0].create_collection("notes", DIMENSION)
        assert cluster.set_shards({"shards": 1, "copies": 1})
        leader, [index_node] = wait_for_leader(cluster.nodes, 60), cluster.index_nodes
        index_node.write_rows("notes", {"deletes": ["absent"]})
        upserts = [{"id": str(index), "vector": [1] * DIMENSION} for index in range(ROW_COUNT)]
        body = {"upserts": upserts, "timeout_ms": 15000}
        upsert = executor.submit(index_node.call, "notes", "write", body)
        assert upload_started.wait(30)
        if IS_CONTROL:
            upsert.result()
        else:
            index_node.process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
        leader.write_rows("notes", {"deletes": ["0"]})
        index_node.process.send_signal(signal.SIGCONT)
        status, query = upsert.result()[0], {"ids": ["0"], "consistency": "strong"}
        print(f"the upsert got status {status}")
        path = "/v1/collections/notes/get"
        rows = leader.retry_request("POST", path, query, TRANSIENT_STATUSES)["rows"]
        return "the deleted row exists" if rows else None


run_check(find_restored_row)
