"""A duplicate of a staged write puts a deleted row back into purged logs.

A follower holds the duplicate while it is paused, and the purge fails for that node only.
--control sends no duplicate.
"""

import http.client
import json
import signal
import time
from contextlib import closing
from pathlib import Path

from cluster_harness import Node, create_request_id, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, find_leader, found_cluster

DELETED_TEXT = "personal-data-4f1c9a"


def has_deleted_text(nodes: list[Node]) -> bool:
    paths = (path for node in nodes for path in Path(node.directory).glob("log/*.wal"))
    return any(DELETED_TEXT.encode() in path.read_bytes() for path in paths)


def find_logged_duplicate() -> str | None:
    with create_nodes(get_port(17700), 3) as nodes:
        found_cluster(nodes)
        leader = find_leader(nodes)
        assert leader is not None
        follower = next(node for node in nodes if node is not leader)
        purged_nodes = [node for node in nodes if node is not follower]
        row = {"id": "ticket", "vector": [1, 2], "attributes": {"text": DELETED_TEXT}}
        body = {"request_id": create_request_id(), "upserts": [row]}
        # A write with a filter is always staged.
        body["delete_filter"] = {"text": "absent"}
        with closing(http.client.HTTPConnection("127.0.0.1", follower.port)) as connection:
            follower.process.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            if not IS_CONTROL:
                connection.request("POST", "/v1/collections/notes/write", json.dumps(body))
            leader.write_rows("notes", body)
            leader.write_rows("notes", {"deletes": ["ticket"]})
            status, response = leader.send_request("POST", "/v1/cluster/purge", {})
            assert status == 200 and not response["is_complete"], response
            assert not has_deleted_text(purged_nodes), response
            follower.process.send_signal(signal.SIGCONT)
            if wait_until(lambda: has_deleted_text(purged_nodes), 8, 0.5):
                return f"the deleted row is in a purged log after {response}"
            return None


run_check(find_logged_duplicate)
