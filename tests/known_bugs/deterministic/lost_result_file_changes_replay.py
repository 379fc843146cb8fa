"""A single node that loses a result file and the string that decided it replays a confirmed delete wrongly.

With --control only the string is damaged.
"""

import pathlib
import signal

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import IS_CONTROL, get_applied_timestamp, save_notes


def find_bug() -> str | None:
    with Cluster(27380) as cluster:
        node, rows = cluster.nodes[0], pathlib.Path(cluster.nodes[0].directory, "rows")
        save_notes(node)
        response = node.write_rows("notes", {"delete_filter": {"text": {"$match": "700"}}})
        timestamp = int(response["commit_timestamp"])
        node.stop()
        (result_path,) = rows.glob("*.result")
        if not IS_CONTROL:
            result_path.unlink()
        for path in rows.glob("*.records"):
            path.write_bytes(path.read_bytes().replace(b"note 700.", b"note 7x0."))
        # The start then loads the placeholder at once, instead of after a wait and a restart.
        (rows / "accept-damaged-records").touch()
        node.start()
        marker = rows / "checksum-load-mismatch"
        # Only a node that has applied an entry writes a checkpoint at its shutdown.
        assert wait_until(lambda: marker.exists() and get_applied_timestamp(node) > timestamp, 60)
        node.stop(signal.SIGTERM)
        marker.unlink()
        node.start()
        assert wait_until(node.is_ready, 60)
        request = {"ids": ["700"], "consistency": "strong"}
        response = node.retry_request("POST", "/v1/collections/notes/get", request, (503,))
        return "the deleted row exists" if any(response["rows"]) else None


run_check(find_bug)
