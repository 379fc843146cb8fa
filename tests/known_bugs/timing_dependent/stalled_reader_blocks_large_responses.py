"""One client that never reads its responses makes another client's responses of 64 KiB or more
fail.

The first client has a read key. It repeats a `get` on new connections, and halves its size after
OVERLOADED. The second has another key and asks for 600 KB.

--control makes the first client read its responses.
"""

import collections
import json
import socket
import time

from known_support import (
    IS_CONTROL,
    get_first_port,
    get_outcome,
    repeat_in_background,
    require,
    run_script,
    start_cluster,
)

READ_KEY, ADMIN_KEY = "read-key-0123456789", "admin-key-0123456789"
ADMIN_HEADERS = {"Authorization": f"Bearer {ADMIN_KEY}"}
ROW_COUNT, ATTRIBUTE_BYTES, OBSERVATION_SECONDS, MAX_CONNECTION_COUNT = 2000, 60_000, 45, 600


def request_rows(node, row_count):
    """Sends a `get` of row_count rows, and returns the connection and whether the status is 200."""
    connection = socket.socket()
    if not IS_CONTROL:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        # The segment size of Ethernet keeps the node's send buffer as small as on a real network.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    connection.settimeout(20)
    connection.connect(("127.0.0.1", node.port))
    body = json.dumps({"ids": [str(index) for index in range(row_count)]})
    connection.sendall(
        f"POST /v1/collections/notes/get HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {READ_KEY}\r\n"
        f"Connection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    return connection, connection.recv(12).endswith(b"200")


def check_bug():
    environment = {"TIDEGATE_READ_KEY": READ_KEY, "TIDEGATE_ADMIN_KEY": ADMIN_KEY}
    with start_cluster(get_first_port(19150), environment=environment) as cluster:
        node = cluster.nodes[0]
        node.send_request(
            "PUT", "/v1/collections/notes", {"dimension": 2, "metric": "l2"}, headers=ADMIN_HEADERS
        )
        for start in range(0, ROW_COUNT, 50):
            upserts = [
                {"id": str(index), "vector": [1, 0], "attributes": {"text": "x" * ATTRIBUTE_BYTES}}
                for index in range(start, start + 50)
            ]
            require(
                node.call("notes", "write", {"upserts": upserts}, headers=ADMIN_HEADERS)[0] == 200,
                "a write failed",
            )
        outcomes, connections, refusal_times = collections.Counter(), [], []

        def get_rows():
            body = {"ids": [str(index) for index in range(10)]}
            outcome = get_outcome(*node.call("notes", "get", body, headers=ADMIN_HEADERS))
            outcomes[outcome] += 1
            if outcome == "OVERLOADED":
                refusal_times.append(time.monotonic())

        row_count, deadline = ROW_COUNT, time.monotonic() + OBSERVATION_SECONDS
        with repeat_in_background(get_rows, 0.1):
            while time.monotonic() < deadline and len(connections) < MAX_CONNECTION_COUNT:
                connection, is_accepted = request_rows(node, row_count)
                if is_accepted and not IS_CONTROL:
                    connections.append(connection)
                else:
                    while connection.recv(1 << 20):
                        pass
                    connection.close()
                row_count = min(ROW_COUNT, row_count * 4) if is_accepted else max(8, row_count // 2)
                time.sleep(0.01)
        for connection in connections:
            connection.close()
        if refusal_times:
            print(f"the refusals span {refusal_times[-1] - refusal_times[0]:.0f} s")
        return outcomes["OVERLOADED"] > sum(outcomes.values()) / 10, (
            f"the other client's reads of 600 KB: {dict(outcomes)}; unread responses: {len(connections)}"
        )


run_script(check_bug)
