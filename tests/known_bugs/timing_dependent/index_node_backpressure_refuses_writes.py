"""An index node refuses concurrent upserts of disjoint rows without a request_id, on loopback.

Twelve callers send 15 MB each, and there is no fault. With --control they send them to a follower.
"""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import wait_for_leader

DIMENSION = 768
ROW_COUNT = 5000
CALLER_COUNT = 12
WRITES_PER_CALLER = 3


def encode_write(caller_index: int) -> str:
    vector = [1] * DIMENSION
    upserts = [{"id": f"{caller_index}-{index}", "vector": vector} for index in range(ROW_COUNT)]
    return json.dumps({"upserts": upserts, "timeout_ms": 30000}, separators=(",", ":"))


def find_refused_writes() -> str | None:
    bodies = [encode_write(index) for index in range(CALLER_COUNT)]
    with Cluster(get_port(18000), 3, 1) as cluster, ThreadPoolExecutor(CALLER_COUNT) as executor:
        cluster.nodes[0].create_collection("notes", DIMENSION)
        assert cluster.set_shards({"shards": 1, "copies": 1})
        leader = wait_for_leader(cluster.nodes, 60)
        follower = next(node for node in cluster.nodes if node is not leader)
        node = follower if IS_CONTROL else cluster.index_nodes[0]
        replies = list(
            executor.map(lambda body: node.call("notes", "write", body), bodies * WRITES_PER_CALLER)
        )
        print(Counter(status for status, _ in replies))
        refusal_count = sum("was delayed" in str(reply) for reply in replies)
        return (
            f"{refusal_count} of {len(replies)} upserts were refused as delayed"
            if refusal_count
            else None
        )


run_check(find_refused_writes)
