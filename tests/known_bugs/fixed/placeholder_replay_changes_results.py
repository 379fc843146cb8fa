"""A single node's replay of a filter over a damaged long string changes confirmed writes.

A delete by filter spares one row and removes another, and a later write depends on both results. The
node is killed, and both strings change on its disk. With --control nothing is damaged.
"""

import pathlib
import signal

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import IS_CONTROL, damage_records, save_records


def find_bug() -> str | None:
    with Cluster(27120) as cluster:
        node, texts = cluster.nodes[0], {"kept": "keep one " * 50, "deleted": "drop two " * 50}
        node.create_collection("notes", 2)
        rows = [{"id": id, "vector": [1, 2], "attributes": {"text": texts[id]}} for id in texts]
        node.write_rows("notes", {"upserts": rows})
        save_records(node)
        node.write_rows("notes", {"delete_filter": {"text": {"$not": {"$match": "keep"}}}})
        node.write_rows("notes", {"delete_filter": {"text": {"$match": "absent"}}})
        update = {"id": "kept", "attributes": {"seen": True}}
        node.write_rows(
            "notes", {"updates": [update], "upserts": [{"id": "new", "vector": [3, 4]}]}
        )
        node.stop()
        damage_records(node, [text.encode() for text in texts.values()])
        node.start()
        marker = pathlib.Path(node.directory, "rows/checksum-load-mismatch")
        if not IS_CONTROL:
            assert wait_until(marker.exists, 60)
            assert wait_until(lambda: not marker.with_name("damaged").exists(), 60)
            node.stop(signal.SIGTERM)
            marker.unlink()
            node.start()
        assert wait_until(node.is_ready, 60)
        request = {"ids": ["deleted", "kept", "new"], "consistency": "strong"}
        response = node.retry_request("POST", "/v1/collections/notes/get", request, (503,))
        ids = [row["id"] for row in response["rows"] if row]
        return None if ids == ["kept", "new"] else f"the rows are {ids}, expected kept and new"


run_check(find_bug)
