"""A single node is divergent after it replays a delete by filter that did not read its damaged row.

An index selects the rows of the delete, but the replay precedes the indexes. With --control nothing is
damaged.
"""

import pathlib
import signal
import time

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import damage_records, has_restarted, save_records


def find_bug() -> str | None:
    with Cluster(27200) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        for start in range(0, 2000, 500):
            attributes = [{"text": f"note {i}." * 60, "page": i} for i in range(start, start + 500)]
            rows = [{"id": str(a["page"]), "vector": [1, 2], "attributes": a} for a in attributes]
            node.write_rows("notes", {"upserts": rows})
        save_records(node)
        node.stop(signal.SIGTERM)
        damage_records(node, [b"note 700."])
        node.start()
        assert wait_until(node.is_ready, 60)
        for page, word in [(1, "note"), (2, "absent")]:
            write = {"delete_filter": {"page": page, "text": {"$match": word}}}
            node.retry_request("POST", "/v1/collections/notes/write", write, (429, 503))
        # A later entry stores that the deletes have committed, so the start replays them.
        time.sleep(0.3)
        node.write_rows("notes", {"deletes": ["3"]})
        node.stop()
        node.start()
        marker = pathlib.Path(node.directory, "rows/checksum-load-mismatch")
        assert wait_until(lambda: marker.exists() or node.is_ready(), 60)
        if marker.exists() or has_restarted(node):
            return "the node has restarted itself, and is divergent"
        request = {"ids": ["1", "2"], "consistency": "strong"}
        response = node.retry_request("POST", "/v1/collections/notes/get", request, (503,))
        ids = [row["id"] for row in response["rows"] if row]
        return None if ids == ["2"] else f"the rows are {ids}, expected only 2"


run_check(find_bug)
