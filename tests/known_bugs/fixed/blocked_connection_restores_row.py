"""A write that other streams kept in its sender during a node's pause restores a deleted row.

Reads fill the socket buffers of a connection to a paused node. Another Multiplex stream of that
connection then sends one upsert without a request_id, and another node deletes its row. With
--control that stream has its own connection.
"""

import queue
import signal
import time

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, encode_field, encode_upserts, open_channel, run_check
from membership_support import wait_for_leader

FIRST_PORT, READ_STREAM_COUNT = 12000, 12
METHOD = "/tidegate.v1.Tidegate/Multiplex"


def has_row(node: Node) -> bool:
    status, response = node.call("notes", "get", {"ids": ["row"], "consistency": "strong"})
    return status == 200 and bool(response["rows"])


def encode_frame(field_number: int, body: bytes) -> bytes:
    return encode_field(1, encode_field(1, 1) + encode_field(field_number, body))


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 3) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        leader = wait_for_leader(cluster.nodes, 60)
        follower = next(node for node in cluster.nodes if node is not leader)
        with open_channel(follower) as channel, open_channel(follower) as other_channel:
            channels = [other_channel if IS_CONTROL else channel] + [channel] * READ_STREAM_COUNT
            queues: list[queue.SimpleQueue[bytes]] = [queue.SimpleQueue() for _ in channels]
            streams = [
                stream_channel.stream_stream(METHOD)(iter(frames.get, None))
                for stream_channel, frames in zip(channels, queues)
            ]
            for stream in streams:
                next(stream)
            follower.process.send_signal(signal.SIGSTOP)
            get = encode_field(1, "notes") + encode_field(2, "x" * 60) * 1000
            for frames in queues[1:]:
                frames.put(encode_frame(4, get) * 60)
            time.sleep(0.5)
            queues[0].put(encode_frame(3, encode_upserts("notes", ["row"], 2)))
            # Nodes ignore a delay of under 200 ms.
            time.sleep(1)
            leader.write_rows("notes", {"deletes": ["row"]})
            follower.process.send_signal(signal.SIGCONT)
            is_restored = wait_until(lambda: has_row(leader), 5)
    return "the deleted row has returned" if is_restored else None


run_check(find_bug)
