"""After a short partition, the caller's kernel retransmits an upsert, which restores a deleted row.

The caller's upsert times out. It closes the socket, repeats the upsert on another node, and deletes
the row. An upsert without a request_id must be refused, and one with it must apply only once.
With --control no packet is dropped.
"""

import http.client
import json
import subprocess
import time

from cluster_harness import Cluster, Node, create_request_id
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

CALLER_TIMEOUT_SECONDS = 1
RETRANSMISSION_SECONDS = 3
WRITE_PATH = "/v1/collections/notes/write"


def set_input_rule(rule: str) -> None:
    chain = f"chain input {{\ntype filter hook input priority 0\n{rule}\n}}"
    table = "table inet partition"
    script = f"{table}\ndelete {table}\n{table} {{\n{chain}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def send_delayed_copy(node: Node, upsert: dict[str, object]) -> None:
    """Sends upsert on a connection whose packets are dropped until the next set_input_rule."""
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=CALLER_TIMEOUT_SECONDS)
    connection.request("GET", "/healthz")
    connection.getresponse().read()
    if not IS_CONTROL:
        set_input_rule(f"tcp sport {connection.sock.getsockname()[1]} drop")
    try:
        connection.request("POST", WRITE_PATH, json.dumps(upsert).encode())
        connection.getresponse()
        assert IS_CONTROL, "the upsert passed the partition"
    except TimeoutError:
        pass
    connection.close()


def is_row_restored(node: Node, other_node: Node, has_request_id: bool) -> bool:
    row_id = create_request_id()
    upsert: dict[str, object] = {"upserts": [{"id": row_id, "vector": [1, 0]}]}
    if has_request_id:
        upsert["request_id"] = create_request_id()
    send_delayed_copy(node, upsert)
    # The harness adds a request_id to a retry that has none.
    other_node.write_rows("notes", upsert)
    deletion = other_node.write_rows("notes", {"deletes": [row_id]})
    assert deletion["deleted_count"] == 1, deletion
    set_input_rule("")
    time.sleep(RETRANSMISSION_SECONDS)
    read = {"ids": [row_id], "consistency": "strong"}
    return bool(other_node.retry_request("POST", "/v1/collections/notes/get", read, (503,))["rows"])


def find_restored_row() -> str | None:
    with Cluster(get_port(13700), 3, arguments=["--threads", "2"]) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        leader = wait_for_leader(cluster.nodes)
        follower, other_node = (node for node in cluster.nodes if node is not leader)
        for role, node in (("leader", leader), ("follower", follower)):
            for has_request_id in (False, True):
                if is_row_restored(node, other_node, has_request_id):
                    return f"a late copy on the {role} restored its row; {has_request_id=}"
    return None


run_check(find_restored_row)
