"""At round trips of 400 ms between log nodes, a strong search through an index node fails.

--control uses round trips of 100 ms.
"""

import time

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import set_faults


def find_bug() -> str | None:
    with Cluster(get_port(18500), 3, 3, ["--threads", "1", "--enable-fault-injection"]) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        assert cluster.set_shards({"shards": 1})
        for node in cluster.nodes:
            set_faults(node, peer_delay_ms=50 if IS_CONTROL else 200)
        time.sleep(3)
        body = {"vector": [1, 1], "k": 1, "consistency": "strong", "timeout_ms": 10000}
        assert all(node.call("notes", "search", body)[0] == 200 for node in cluster.nodes)
        statuses = [node.call("notes", "search", body)[0] for node in cluster.index_nodes]
        return None if set(statuses) == {200} else f"the index nodes returned {statuses}"


run_check(find_bug)
