"""Helpers for the scripts on limits: protobuf encoding, gRPC calls, metrics and exit codes."""

import os
import sys
import traceback

import grpc
import numpy
from cluster_harness import create_request_id

IS_CONTROL = "--control" in sys.argv
CHANNEL_OPTIONS = [
    ("grpc.max_send_message_length", -1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
]


def get_port(default):
    return int(os.environ.get("TIDEGATE_TEST_PORT", default))


def encode_varint(value):
    output = bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    return bytes(output) + bytes([value])


def encode_field(number, value):
    """Encodes an int as a varint field, and str or bytes as a length-delimited field."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    content = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def encode_upserts(collection, ids, dimension, attributes="", timeout_ms=10000):
    """Returns a WriteRequest with random vectors. attributes is JSON text or a function of the id."""
    vectors = numpy.random.standard_normal((len(ids), dimension)).astype("<f4")
    upserts = (
        encode_field(
            2,
            encode_field(1, str(row_id))
            + encode_field(2, vector.tobytes())
            + encode_field(3, attributes(row_id) if callable(attributes) else attributes),
        )
        for row_id, vector in zip(ids, vectors)
    )
    return (
        encode_field(1, collection)
        + b"".join(upserts)
        + encode_field(15, encode_field(2, create_request_id()) + encode_field(3, timeout_ms))
    )


def open_channel(node):
    return grpc.insecure_channel(f"127.0.0.1:{node.port}", CHANNEL_OPTIONS)


def call_unary(channel, method, message, timeout_seconds=60, metadata=None):
    """Returns ("OK", response bytes) or (status name, status message)."""
    try:
        call = channel.unary_unary(f"/tidegate.v1.Tidegate/{method}")
        return "OK", call(message, timeout=timeout_seconds, metadata=metadata)
    except grpc.RpcError as error:
        return error.code().name, error.details()


def run_check(find_bug):
    """Exits with 1 if find_bug returns a description, with 0 if it returns None, and with 2 if it raises."""
    try:
        description = find_bug()
    except Exception:
        traceback.print_exc()
        print("RESULT: setup failed")
        sys.exit(2)
    print(f"RESULT: bug: {description}" if description else "RESULT: no bug")
    sys.exit(1 if description else 0)
