"""After one pause of a node, a pipelining connection that is never idle is refused forever.

The client keeps PIPELINE_DEPTH upserts of one row outstanding. With --control there is no pause.
"""

import contextlib
import http.client
import signal
import socket
import time

from cluster_harness import Cluster
from limits_support import IS_CONTROL, run_check
from pipelining_support import encode_upsert

FIRST_PORT, PIPELINE_DEPTH, REQUEST_COUNT = 12000, 64, 600
# More than the requests in the 32 KiB after which the node closes the connection.
MAX_REFUSAL_COUNT = 400


def find_bug() -> str | None:
    statuses: list[int] = []
    with Cluster(FIRST_PORT) as cluster:
        [node] = cluster.nodes
        node.create_collection("notes", 2)
        connection = socket.create_connection(("127.0.0.1", node.port), timeout=60)
        with connection, connection.makefile("rb") as reader, contextlib.suppress(ConnectionError):
            connection.sendall(encode_upsert("a") * PIPELINE_DEPTH)
            while len(statuses) < REQUEST_COUNT and (status_line := reader.readline()):
                reader.read(int(http.client.parse_headers(reader)["content-length"]))
                statuses.append(int(status_line.split()[1]))
                connection.sendall(encode_upsert("a"))
                if len(statuses) == 1 and not IS_CONTROL:
                    node.process.send_signal(signal.SIGSTOP)
                    time.sleep(0.5)
                    node.process.send_signal(signal.SIGCONT)
        assert statuses and node.is_running(), node.read_log_tail()
    refusal_count = statuses.count(503)
    print(f"{refusal_count} of {len(statuses)} writes were refused")
    return "the refusals did not end" if refusal_count > MAX_REFUSAL_COUNT else None


run_check(find_bug)
