"""Shared helpers of the scripts for documented limitations."""

import contextlib
import hashlib
import os
import sys
import threading
import traceback

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
import grpc
from cluster_harness import Cluster

IS_CONTROL = "--control" in sys.argv
CHANNEL_OPTIONS = [
    ("grpc.max_send_message_length", -1),
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
]


def get_first_port(default_port):
    return int(os.environ.get("TIDEGATE_FIRST_PORT", default_port))


def require(condition, message):
    """Raises a setup failure unless condition holds."""
    if not condition:
        raise RuntimeError(message)


def run_script(check_bug):
    """Exits with 1 if check_bug reports the bug, 0 if it does not, and 2 if it raises."""
    try:
        has_bug, summary = check_bug()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(int(bool(has_bug)))


def remove_flush_record(node):
    """Removes the flush record of node, as a reboot does."""
    replica = node.arguments[node.arguments.index("--replica") + 1]
    url_hash = hashlib.sha256(node.url.encode()).hexdigest()[:32]
    with contextlib.suppress(FileNotFoundError):
        os.remove(f"/dev/shm/tidegate-{os.geteuid()}/r{replica}-{url_hash}")


@contextlib.contextmanager
def start_cluster(*arguments, **options):
    """Yields a running Cluster, and also removes its flush records afterwards."""
    cluster = Cluster(*arguments, **options)
    try:
        with cluster:
            yield cluster
    finally:
        for node in cluster.nodes:
            remove_flush_record(node)


def get_outcome(status, body):
    """Returns "OK", the API's error code, or "NO_ANSWER"."""
    return "OK" if status == 200 else body["error"]["code"] if status else "NO_ANSWER"


@contextlib.contextmanager
def repeat_in_background(action, interval_seconds, thread_count=1):
    """Calls action repeatedly on thread_count threads until the context ends."""
    stop_event = threading.Event()

    def repeat_action():
        while not stop_event.wait(interval_seconds):
            action()

    threads = [threading.Thread(target=repeat_action, daemon=True) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def encode_field(number, content):
    """Encodes content as a length-delimited protobuf field with a number below 16."""
    header, length = bytearray([number << 3 | 2]), len(content)
    while length > 127:
        header.append(length & 127 | 128)
        length >>= 7
    return bytes(header) + bytes([length]) + content


def encode_upserts(collection, ids, vectors, attributes=""):
    """Returns a WriteRequest. vectors is a float32 array, and attributes is the JSON text of every row."""
    suffix = encode_field(3, attributes.encode())
    return encode_field(1, collection.encode()) + b"".join(
        encode_field(
            2, encode_field(1, str(row_id).encode()) + encode_field(2, vector.tobytes()) + suffix
        )
        for row_id, vector in zip(ids, vectors)
    )


def open_channel(node):
    return grpc.insecure_channel(f"127.0.0.1:{node.port}", CHANNEL_OPTIONS)


def send_grpc_write(channel, request):
    """Returns "OK" or the message of the gRPC error."""
    try:
        channel.unary_unary("/tidegate.v1.Tidegate/Write")(request, timeout=60)
        return "OK"
    except grpc.RpcError as error:
        return error.details()
