"""A write that flow control kept in its sender during a node's pause restores a deleted row.

Upserts without a request_id exceed the window of a Multiplex stream to a paused node, and another
node deletes the row of the last one. With --control the caller cancels the stream before the delete.
"""

import signal
import threading
import time
from collections.abc import Iterator

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, encode_field, encode_upserts, open_channel, run_check
from membership_support import wait_for_leader

FIRST_PORT, WRITE_COUNT = 12000, 1500
ATTRIBUTES = '{"text": "' + "x" * 8000 + '"}'
LAST_ID = str(WRITE_COUNT)


def has_last_row(node: Node) -> bool:
    status, response = node.call("notes", "get", {"ids": [LAST_ID], "consistency": "strong"})
    return status == 200 and bool(response["rows"])


def generate_frames(is_paused: threading.Event) -> Iterator[bytes]:
    yield b""
    is_paused.wait()
    for number in range(1, WRITE_COUNT + 1):
        write = encode_upserts("notes", [number], 2, ATTRIBUTES)
        yield encode_field(1, encode_field(1, number) + encode_field(3, write))


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 3) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        leader = wait_for_leader(cluster.nodes, 60)
        follower = next(node for node in cluster.nodes if node is not leader)
        is_paused = threading.Event()
        with open_channel(follower) as channel:
            multiplex = channel.stream_stream("/tidegate.v1.Tidegate/Multiplex")
            responses = multiplex(generate_frames(is_paused))
            next(responses)
            follower.process.send_signal(signal.SIGSTOP)
            is_paused.set()
            # Nodes ignore a delay of under 200 ms.
            time.sleep(1)
            if IS_CONTROL:
                responses.cancel()
            is_deleted = leader.call("notes", "write", {"deletes": [LAST_ID]})[0] == 200
            follower.process.send_signal(signal.SIGCONT)
            is_restored = is_deleted and wait_until(lambda: has_last_row(leader), 5)
    return f"the deleted row {LAST_ID} has returned" if is_restored else None


run_check(find_bug)
