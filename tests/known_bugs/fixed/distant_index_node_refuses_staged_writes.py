"""An index node with a round trip of 240 ms refuses each delete by filter without a request_id.

There is no fault. Another caller upserts an unrelated row of the collection.
With --control the round trip is 100 ms.
"""

import contextlib
import queue
import socket
import threading
import time

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check

ONE_WAY_SECONDS = 0.05 if IS_CONTROL else 0.12
WRITE_COUNT = 6


def start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def receive_chunks(source: socket.socket, chunks: queue.SimpleQueue) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic() + ONE_WAY_SECONDS, data))


def send_chunks(target: socket.socket, chunks: queue.SimpleQueue) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while True:
            due_time, data = chunks.get()
            time.sleep(max(0, due_time - time.monotonic()))
            target.sendall(data)


def run_proxy(listener: socket.socket, port: int) -> None:
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            node = socket.create_connection(("127.0.0.1", port))
            for source, target in ((client, node), (node, client)):
                chunks = queue.SimpleQueue()
                start_thread(receive_chunks, source, chunks)
                start_thread(send_chunks, target, chunks)


def find_refused_writes() -> str | None:
    cluster = Cluster(get_port(18000), 3, 1)
    urls = []
    for node in cluster.nodes:
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(run_proxy, listener, node.port)
        urls.append(f"http://127.0.0.1:{listener.getsockname()[1]}")
        node.arguments += ["--advertise-url", urls[-1]]
    cluster.seeds = ",".join(urls)
    for node in cluster.nodes + cluster.index_nodes:
        node.arguments[node.arguments.index("--seeds") + 1] = cluster.seeds
    with cluster:
        cluster.nodes[0].create_collection("notes", 2)
        assert cluster.set_shards({"shards": 1, "copies": 1})
        [index_node] = cluster.index_nodes
        index_node.write_rows("notes", {"deletes": ["absent"]})

        def upsert_other_row() -> None:
            while True:
                cluster.nodes[0].call(
                    "notes", "write", {"upserts": [{"id": "x", "vector": [1, 1]}]}
                )
                time.sleep(0.15)

        start_thread(upsert_other_row)
        delete = {"delete_filter": {"user": "a"}, "timeout_ms": 3000}
        replies = [index_node.call("notes", "write", delete) for _ in range(WRITE_COUNT)]
        print([status for status, _ in replies])
        has_success = any(status == 200 for status, _ in replies)
        return None if has_success else f"all {WRITE_COUNT} deletes failed: {replies}"


run_check(find_refused_writes)
