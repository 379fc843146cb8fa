"""A damaged record in the copy of a shard restarts the whole index node.

The records change while the node runs, and a rebuild makes its indexer read them. With --control
nothing is damaged.
"""

import pathlib

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import (
    IS_CONTROL,
    create_vector,
    damage_records,
    encode_vector,
    has_restarted,
    save_records,
    upsert_vectors,
)

ROW_COUNT = 2000


def find_bug() -> str | None:
    with Cluster(27140, 1, 1) as cluster:
        node, index_node = cluster.nodes[0], cluster.index_nodes[0]
        assert cluster.set_shards({"shards": 1, "copies": 1, "placement": "hash"})
        node.create_collection("notes", len(create_vector(0)))
        upsert_vectors(node, "notes", range(ROW_COUNT))
        save_records(node)
        damage_records(index_node, [encode_vector(7)])
        node.retry_request("POST", "/v1/collections/notes/rebuild", {}, (429, 503))
        log_path = pathlib.Path(index_node.log_path)
        assert IS_CONTROL or wait_until(lambda: "damaged" in log_path.read_text(), 60)
        request = {"vector": create_vector(7), "k": 1, "consistency": "strong"}
        assert wait_until(lambda: node.call("notes", "search", request)[0] == 200, 90)
        response = node.retry_request("POST", "/v1/collections/notes/search", request, (429, 503))
        if response["hits"][0]["id"] != "7":
            return f"the search has missed the row: {response}"
        return "the index node has restarted" if has_restarted(index_node) else None


run_check(find_bug)
