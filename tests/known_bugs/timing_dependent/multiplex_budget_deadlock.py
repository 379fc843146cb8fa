"""Multiplex streams that wait for the request budget use up the connection's HTTP/2 window.

The streams that hold the budget then receive no more data, and fail after 30 s.
"""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

import h2.connection
import h2.events
from cluster_harness import Cluster
from limits_support import (
    IS_CONTROL,
    call_unary,
    encode_field,
    encode_upserts,
    get_port,
    open_channel,
    run_check,
)

STREAM_COUNT = 12
DIMENSION = 768
HEADERS = [
    (":method", "POST"),
    (":scheme", "http"),
    (":authority", "127.0.0.1"),
    (":path", "/tidegate.v1.Tidegate/Multiplex"),
    ("content-type", "application/grpc"),
    ("te", "trailers"),
]


def send_streams(port, message, stream_count):
    """Sends message on stream_count streams of one connection, round-robin and within flow control.

    Returns the gRPC status, the status message and the duration in seconds of each stream.
    """
    connection, unsent_by_stream, results = h2.connection.H2Connection(), {}, []
    connection.initiate_connection()
    for _ in range(stream_count):
        stream_id = connection.get_next_available_stream_id()
        connection.send_headers(stream_id, HEADERS)
        unsent_by_stream[stream_id] = memoryview(message)
    started_at = time.monotonic()
    with socket.create_connection(("127.0.0.1", port)) as client:
        while len(results) < stream_count:
            assert time.monotonic() < started_at + 100, "the streams did not end within 100 s"
            has_sent = False
            for stream_id, unsent in list(unsent_by_stream.items()):
                if unsent and (window := connection.local_flow_control_window(stream_id)):
                    length = min(window, connection.max_outbound_frame_size)
                    connection.send_data(
                        stream_id, bytes(unsent[:length]), end_stream=length >= len(unsent)
                    )
                    del unsent_by_stream[stream_id]  # Moves the stream to the end of the order.
                    unsent_by_stream[stream_id], has_sent = unsent[length:], True
            client.settimeout(30)
            client.sendall(connection.data_to_send())
            client.settimeout(0 if has_sent else 0.5)
            try:
                events = connection.receive_data(client.recv(1 << 16))
            except (TimeoutError, BlockingIOError):
                continue
            for event in events:
                if isinstance(event, h2.events.TrailersReceived):
                    trailers = dict(event.headers)
                    del unsent_by_stream[event.stream_id]
                    results.append(
                        (
                            int(trailers[b"grpc-status"]),
                            unquote(trailers.get(b"grpc-message", b"")),
                            round(time.monotonic() - started_at, 1),
                        )
                    )
    return results


def find_bug():
    with Cluster(get_port(17120)) as cluster, ThreadPoolExecutor(STREAM_COUNT) as pool:
        node = cluster.nodes[0]
        node.create_collection("notes", DIMENSION)
        write = encode_upserts("notes", range(10000), DIMENSION, timeout_ms=60000)
        frame = encode_field(1, encode_field(1, 1) + encode_field(3, write))
        message = struct.pack(">BI", 0, len(frame)) + frame
        # The control gives each stream its own connection.
        stream_counts = [1] * STREAM_COUNT if IS_CONTROL else [STREAM_COUNT]
        futures = [
            pool.submit(send_streams, node.port, message, stream_count)
            for stream_count in stream_counts
        ]
        time.sleep(20)
        other_outcome = call_unary(
            open_channel(node), "Write", encode_upserts("notes", range(3000), DIMENSION)
        )
        print("a 9 MB write on another connection, after 20 s:", other_outcome[0])
        results = [result for future in futures for result in future.result()]
        print(*results, sep="\n")
        failure_count = sum(status != 0 for status, _, _ in results)
        if failure_count:
            return f"{failure_count} of {STREAM_COUNT} streams with one valid write of {len(frame)} bytes failed"


run_check(find_bug)
