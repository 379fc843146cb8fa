"""`import` exits with 1 if its link slows from 120 to 2 Mbit/s, although it works at a steady 2 Mbit/s.

The 16 MiB that are pending then all time out after 20 s, and are sent again together. The upload
window shrinks only on an acknowledgement and does not limit retries, so a batch uses up its 90 s.
--control has 2 Mbit/s from the start. Exit status: 1 bug, 0 no bug, 2 setup failure.
"""

import contextlib
import socket
import subprocess
import sys
import threading
import time
import traceback

import numpy as np
from cluster_harness import BINARY, Cluster, wait_until

PORT, PROXY_PORT = 13420, 13421
FAST_BYTES_PER_SECOND, SLOW_BYTES_PER_SECOND, SLOW_SECONDS = 15e6, 250e3, 108
IS_CONTROL = "--control" in sys.argv
link = {"bytes_per_second": SLOW_BYTES_PER_SECOND if IS_CONTROL else FAST_BYTES_PER_SECOND}


def create_socket() -> socket.socket:
    new_socket = socket.socket()
    new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    new_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    return new_socket


def copy_bytes(source: socket.socket, target: socket.socket, is_upload: bool) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 14):
            target.sendall(data)
            if is_upload:
                time.sleep(len(data) / link["bytes_per_second"])
    for connection in (source, target):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
        for arguments in ((client, server, True), (server, client, False)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def run_test() -> bool:
    listener = create_socket()
    listener.bind(("127.0.0.1", PROXY_PORT))
    listener.listen()
    threading.Thread(target=run_proxy, args=(listener,), daemon=True).start()
    with Cluster(PORT, arguments=["--threads", "2"]) as cluster:
        path = cluster.directory + "/rows.npy"
        np.save(path, np.random.rand(30_000, 768).astype("f4"))

        def count_rows() -> int:
            return cluster.nodes[0].call("rows", "count", {})[1].get("count", 0)

        process = subprocess.Popen(
            [
                BINARY,
                "import",
                path,
                "--collection",
                "rows",
                "--url",
                f"http://127.0.0.1:{PROXY_PORT}",
            ]
        )
        try:
            assert IS_CONTROL or wait_until(lambda: count_rows() > 9000)
            link["bytes_per_second"], initial_count = SLOW_BYTES_PER_SECOND, count_rows()
            wait_until(lambda: process.poll() is not None, SLOW_SECONDS)
            print(f"{count_rows() - initial_count} rows were saved on the slow link")
            link["bytes_per_second"] = FAST_BYTES_PER_SECOND
            return process.wait(60) != 0
        finally:
            process.kill()


if __name__ == "__main__":
    try:
        sys.exit(int(run_test()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
