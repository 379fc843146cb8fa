"""A key with a scope value of 300 bytes blocks the log by deleting a row that no replica has intact.

With --control the scope value has 1 byte.
"""

import os

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from record_support import damage_note, delete_note, save_records

ADMIN_KEY = "a" * 32
ENVIRONMENT = {"TIDEGATE_ADMIN_KEY": ADMIN_KEY, "TIDEGATE_CLUSTER_SECRET": "s" * 32}
SCOPE = {"tenant": "t" * (1 if IS_CONTROL else 300)}
TIMEOUT_SECONDS = 8
send_unauthenticated_request = Node.send_request


def send_request(node, method, path, body=None, timeout_seconds=60, headers=None):
    """Sends ADMIN_KEY unless there are headers."""
    headers = headers or {"Authorization": f"Bearer {ADMIN_KEY}"}
    return send_unauthenticated_request(node, method, path, body, timeout_seconds, headers)


def create_row(index: int) -> dict:
    attributes = {"text": f"note {index}." * 60, **SCOPE}
    return {"id": str(index), "vector": [index, 1], "attributes": attributes}


def find_bug() -> str | None:
    Node.send_request, os.environ["TIDEGATE_API_KEY"] = send_request, ADMIN_KEY
    with Cluster(get_port(12000), 3, environment=ENVIRONMENT) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        settings = {"role": "write", "collections": ["notes"], "scope": SCOPE}
        key = node.retry_request("PUT", "/v1/keys/scoped", settings, (429, 503))["key"]
        node.write_rows("notes", {"upserts": [*map(create_row, range(1000))]})
        save_records(node)
        for replica in cluster.nodes:
            damage_note(replica.directory)
        delete = {"deletes": ["700"], "timeout_ms": 3000}
        headers = {"Authorization": f"Bearer {key}"}

        def send_scoped_delete() -> bool:
            status, response = node.call("notes", "write", delete, headers=headers)
            return status in (200, 504) or "damaged" in str(response)

        assert wait_until(send_scoped_delete)
        if wait_until(lambda: delete_note(node, "700"), TIMEOUT_SECONDS):
            return None
        return f"no write commits for {TIMEOUT_SECONDS} s: {node.read_log_tail(1)}"


run_check(find_bug)
