"""A write that a paused node held behind a running request restores a deleted row.

A node is paused just after it has been sent a write. An upsert follows on that connection, and
another node deletes its row. With --control the first write ends before the pause.
"""

import signal
import socket
import time

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, run_check
from membership_support import wait_for_leader
from pipelining_support import encode_upsert

FIRST_PORT, ROUND_COUNT = 12000, 3


def has_row(node: Node, row_id: str) -> bool:
    status, response = node.call("notes", "get", {"ids": [row_id], "consistency": "strong"})
    return status == 200 and bool(response["rows"])


def is_row_restored(nodes: list[Node], row_id: str) -> bool:
    leader = wait_for_leader(nodes, 60)
    follower = next(node for node in nodes if node is not leader)
    with socket.create_connection(("127.0.0.1", follower.port)) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(encode_upsert("first"))
        connection.recv(1 << 16)
        if not IS_CONTROL:
            connection.sendall(encode_upsert("first"))
            time.sleep(0.0005)
        follower.process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        connection.sendall(encode_upsert(row_id))
        # Nodes ignore a delay of under 200 ms.
        time.sleep(1)
        is_deleted = leader.call("notes", "write", {"deletes": [row_id]})[0] == 200
        follower.process.send_signal(signal.SIGCONT)
        return is_deleted and wait_until(lambda: has_row(leader, row_id), 2)


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 3) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        for row_id in map(str, range(ROUND_COUNT)):
            if is_row_restored(cluster.nodes, row_id):
                return f"the deleted row {row_id} has returned"
    return None


run_check(find_bug)
