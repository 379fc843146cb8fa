"""A late copy of an alias change without a request_id moves the alias back to an old collection.

A paused node holds the first copy. The caller repeats it on another node, and then moves the alias
again. With --control both copies have one request_id.
"""

import http.client
import json
import signal
from contextlib import closing

from cluster_harness import Cluster, create_request_id, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

ALIAS_PATH = "/v1/aliases/live"
TRANSIENT_STATUSES = (429, 503, 504)


def find_moved_alias() -> str | None:
    with Cluster(get_port(13800), 3) as cluster:
        leader = wait_for_leader(cluster.nodes)
        follower = next(node for node in cluster.nodes if node is not leader)
        for name in ("old", "new"):
            leader.create_collection(name, 2)
        change = {"collection": "old", "timeout_ms": 60_000}
        if IS_CONTROL:
            change["request_id"] = create_request_id()
        with closing(http.client.HTTPConnection("127.0.0.1", follower.port)) as connection:
            follower.process.send_signal(signal.SIGSTOP)
            status_path = f"/proc/{follower.process.pid}/status"
            assert wait_until(lambda: "State:\tT" in open(status_path).read())
            connection.request("PUT", ALIAS_PATH, json.dumps(change))
            for body in (change, {"collection": "new"}):
                leader.retry_request("PUT", ALIAS_PATH, body, TRANSIENT_STATUSES)
            follower.process.send_signal(signal.SIGCONT)
            connection.getresponse()
        path = "/v1/collections/live?consistency=strong"
        name = leader.retry_request("GET", path, None, TRANSIENT_STATUSES)["name"]
        return None if name == "new" else f"the alias names {name!r}"


run_check(find_moved_alias)
