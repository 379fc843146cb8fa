"""After a shrink to one node, a replay loses a damaged row that the removed nodes still serve.

With --control nothing is damaged.
"""

import pathlib
import time

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from membership_support import run_command
from record_support import damage_records, save_notes


def find_bug() -> str | None:
    with Cluster(27410, 3) as cluster:
        node = cluster.nodes[0]
        save_notes(node)
        node.write_rows("notes", {"updates": [{"id": "100", "attributes": {"seen": True}}]})
        for node_id in ("r1", "r2"):
            assert run_command(node, "member", "remove", node_id)
        time.sleep(0.3)
        node.write_rows("notes", {"deletes": ["1"]})
        node.stop()
        damage_records(node, [b"note 100."])
        node.start()
        marker = pathlib.Path(node.directory, "rows/checksum-load-mismatch")
        assert wait_until(lambda: marker.exists() or node.is_ready(), 60), node.read_log_tail()
        if marker.exists():
            return "the node has replaced the row by a placeholder, and does not serve"
        rows = node.call("notes", "get", {"ids": ["100"]})[1]["rows"]
        assert rows[0]["attributes"] == {"seen": True, "text": "note 100." * 60}
    return None


run_check(find_bug)
