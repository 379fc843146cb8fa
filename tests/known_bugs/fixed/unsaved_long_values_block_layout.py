"""On very small index nodes, a new layout of rows with long strings must finish.

Four index nodes hold two shards of 200 MB of text, and the shard count changes to three. With
--control they have no memory limit.
"""

import sys

from cluster_harness import Cluster
from limits_support import run_check

IS_CONTROL = "--control" in sys.argv
REPLICA_COUNT, ROW_COUNT, BATCH_ROW_COUNT, TEXT_BYTES = 2, 4000, 20, 50_000
MEMORY_LIMIT_BYTES = 166 << 20
LAYOUT_TIMEOUT_SECONDS = 30


def find_bug() -> str | None:
    arguments = ["--log-retention-mib", "16", "--enable-fault-injection"]
    with Cluster(11060, REPLICA_COUNT, 2 * REPLICA_COUNT, arguments) as cluster:
        settings = {"shards": 2, "copies": 1, "placement": "hash"}
        assert cluster.set_shards(settings), "the first layout did not settle"
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        for start in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            upserts = [
                {"id": str(index), "vector": [index, 1], "attributes": {"text": "x" * TEXT_BYTES}}
                for index in range(start, start + BATCH_ROW_COUNT)
            ]
            node.write_rows("notes", {"upserts": upserts})
        for index_node in [] if IS_CONTROL else cluster.index_nodes:
            faults = {"memory_limit_bytes": MEMORY_LIMIT_BYTES}
            assert index_node.send_request("PUT", "/v1/faults", faults)[0] == 200
        if cluster.set_shards({**settings, "shards": 3}, LAYOUT_TIMEOUT_SECONDS):
            return None
        return f"the layout is unfinished: {cluster.get_shards().get('activity')!r}"


run_check(find_bug)
