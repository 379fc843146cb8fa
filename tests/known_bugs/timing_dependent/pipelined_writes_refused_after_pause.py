"""After one short pause, a node keeps refusing the writes of a busy HTTP/1.1 connection.

The connection keeps 64 upserts outstanding over 100 rows. The responses from 3 s to 4 s after the
pause are counted. --control does not pause the node.
"""

import itertools
import signal
import socket
import time

from cluster_harness import Cluster
from limits_support import IS_CONTROL, run_check
from pipelining_support import encode_upsert

FIRST_PORT, PIPELINE_DEPTH = 12000, 64


def find_bug() -> str | None:
    with Cluster(FIRST_PORT) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        requests = (encode_upsert(str(index % 100)) for index in itertools.count())
        connection = socket.create_connection(("127.0.0.1", node.port))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(b"".join(itertools.islice(requests, PIPELINE_DEPTH)))
        reader = connection.makefile("rb")

        def exchange_requests(duration_seconds: float) -> list[int]:
            """Send a request for each response, and return the responses' statuses."""
            statuses, deadline = [], time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                statuses.append(int(reader.readline().split()[1]))
                headers = dict(
                    line.lower().split(b":", 1) for line in iter(reader.readline, b"\r\n")
                )
                reader.read(int(headers[b"content-length"]))
                connection.sendall(next(requests))
            return statuses

        exchange_requests(1)
        if not IS_CONTROL:
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.4)
            node.process.send_signal(signal.SIGCONT)
        exchange_requests(3)
        statuses = exchange_requests(1)
        refused_count = statuses.count(503)
        is_refusing = refused_count > len(statuses) / 10
        return f"{refused_count} of {len(statuses)} writes were refused" if is_refusing else None


run_check(find_bug)
