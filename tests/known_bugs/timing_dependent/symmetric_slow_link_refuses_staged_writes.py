"""A follower on a lossless link of 16 Mbit/s refuses each upsert of 4.6 MB without a request_id.

The follower's connections share one queue in each direction. Another caller upserts an unrelated
row of the collection through the leader. With --control the large upserts have a request_id.
"""

import contextlib
import os
import queue
import socket
import threading
import time
import uuid

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

DIMENSION, ROW_COUNT, WRITE_COUNT = 768, 1500, 3
BYTES_PER_SECOND = 2_000_000
CHUNK_BYTES = 16 << 10
QUEUE_BYTES = 1_000_000
# In a peer connection, this follows the preamble, the greeting's length and the cluster version.
REPLICA_OFFSET = 6
# The queue between two nodes, by the replicas of the sender and the receiver.
links: dict[tuple[int, int], queue.Queue] = {}


def start_thread(function, *arguments) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def relay_chunks(source: socket.socket, target: socket.socket, replicas: tuple[int, int]) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(CHUNK_BYTES):
            if replicas in links:
                links[replicas].put((target, data))
            else:
                target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def send_chunks(link: queue.Queue) -> None:
    while True:
        target, data = link.get()
        time.sleep(len(data) / BYTES_PER_SECOND)
        with contextlib.suppress(OSError):
            target.sendall(data)


def run_proxy(listener: socket.socket, port: int, replica: int) -> None:
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError, IndexError):
            header = client.recv(REPLICA_OFFSET + 1, socket.MSG_WAITALL)
            caller = header[REPLICA_OFFSET]
            node = socket.create_connection(("127.0.0.1", port))
            node.sendall(header)
            start_thread(relay_chunks, client, node, (caller, replica))
            start_thread(relay_chunks, node, client, (replica, caller))


def create_request_id() -> str:
    """Return a UUIDv7."""
    content = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    content[6], content[8] = content[6] & 0x0F | 0x70, content[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(content)))


def find_refused_writes() -> str | None:
    cluster, urls = Cluster(get_port(18000), 3), []
    for index, node in enumerate(cluster.nodes):
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(run_proxy, listener, node.port, index)
        urls.append(f"http://127.0.0.1:{listener.getsockname()[1]}")
        node.arguments += ["--advertise-url", urls[-1]]
    cluster.seeds = ",".join(urls)
    for node in cluster.nodes:
        node.arguments[node.arguments.index("--seeds") + 1] = cluster.seeds
    with cluster:
        cluster.nodes[0].create_collection("notes", DIMENSION)
        leader = wait_for_leader(cluster.nodes, 60)
        follower = next(node for node in cluster.nodes if node is not leader)
        follower_replica = cluster.nodes.index(follower)
        inbound, outbound = (queue.Queue(QUEUE_BYTES // CHUNK_BYTES) for _ in range(2))
        for link in (inbound, outbound):
            start_thread(send_chunks, link)
        for replica in range(len(cluster.nodes)):
            links[replica, follower_replica], links[follower_replica, replica] = inbound, outbound

        def upsert_other_row() -> None:
            while True:
                leader.call("notes", "write", {"upserts": [{"id": "x", "vector": [1] * DIMENSION}]})
                time.sleep(0.15)

        start_thread(upsert_other_row)
        upserts = [{"id": str(index), "vector": [1] * DIMENSION} for index in range(ROW_COUNT)]
        replies = []
        for _ in range(WRITE_COUNT):
            options = {"request_id": create_request_id()} if IS_CONTROL else {}
            body = {"upserts": upserts, "timeout_ms": 30000, **options}
            replies.append(follower.call("notes", "write", body))
        print([status for status, _ in replies])
        is_refused = all("was delayed" in str(reply) for reply in replies)
        return f"all {WRITE_COUNT} upserts were refused as delayed" if is_refused else None


run_check(find_refused_writes)
