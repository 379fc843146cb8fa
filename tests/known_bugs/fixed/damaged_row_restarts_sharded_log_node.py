"""Deleting a damaged row that no peer has restarts the log node of a sharded cluster.

The placement depends on the vector, and a started log node has yet to compute the row's shards. The
change stream needs those of the deleted row, and a snapshot or the training of a layout those of the
other damaged row. With --control nothing is damaged.
"""

import pathlib
import signal

from cluster_harness import Cluster, Node, wait_until
from limits_support import run_check
from record_support import (
    create_vector,
    damage_records,
    encode_vector,
    has_restarted,
    save_records,
    upsert_vectors,
)

ROW_COUNT, DAMAGED_ROWS = 500, [7, 9]


def list_ids(node: Node) -> list[int] | None:
    """Returns the rows that the shards have, or None if the search fails."""
    request = {"vector": create_vector(8), "k": ROW_COUNT, "exact": True, "consistency": "strong"}
    status, body = node.call("notes", "search", request)
    return sorted(int(hit["id"]) for hit in body["hits"]) if status == 200 else None


def find_bug() -> str | None:
    with Cluster(27150, 1, 2) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", len(create_vector(0)))
        upsert_vectors(node, "notes", range(ROW_COUNT))
        assert cluster.set_shards({"shards": 2, "copies": 1, "placement": "neighborhood"}, 120)
        save_records(node)
        node.stop(signal.SIGTERM)
        damage_records(node, list(map(encode_vector, DAMAGED_ROWS)))
        node.start()
        # It is not ready if a copy needs a snapshot.
        assert wait_until(lambda: node.send_request("GET", "/v1/status")[0] == 200, 60)
        node.write_rows("notes", {"deletes": [str(DAMAGED_ROWS[0])]})
        node.retry_request("PUT", "/v1/cluster/shards", {"shards": 3}, (429, 503, 504))
        log_path = pathlib.Path(node.log_path)
        assert wait_until(
            lambda: has_restarted(node) or log_path.read_text().count("trained a placement") > 1, 90
        )
        if has_restarted(node):
            return "the log node has restarted"
        node.write_rows("notes", {"deletes": [str(DAMAGED_ROWS[1])]})
        expected = [row for row in range(ROW_COUNT) if row not in DAMAGED_ROWS]
        assert wait_until(lambda: list_ids(node) == expected, 90)
        assert wait_until(cluster.is_settled, 90)
        assert wait_until(lambda: list_ids(node) == expected, 90)
        return "the log node has restarted" if has_restarted(node) else None


run_check(find_bug)
