"""Deleting a damaged row that no peer has restarts the log node of a sharded cluster.

The placement depends on the vector, and a started log node has yet to compute the row's shards. With
--control nothing is damaged.
"""

import signal

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import (
    create_vector,
    damage_records,
    encode_vector,
    has_restarted,
    save_records,
    upsert_vectors,
)


def find_bug() -> str | None:
    with Cluster(27150, 1, 2) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", len(create_vector(0)))
        upsert_vectors(node, "notes", range(500))
        assert cluster.set_shards({"shards": 2, "copies": 1, "placement": "neighborhood"}, 120)
        save_records(node)
        node.stop(signal.SIGTERM)
        damage_records(node, [encode_vector(7)])
        node.start()
        assert wait_until(node.is_ready, 60)
        node.write_rows("notes", {"deletes": ["7"]})
        request = {"vector": create_vector(8), "k": 1, "consistency": "strong"}
        assert wait_until(lambda: node.call("notes", "search", request)[0] == 200, 90)
        return "the log node has restarted" if has_restarted(node) else None


run_check(find_bug)
