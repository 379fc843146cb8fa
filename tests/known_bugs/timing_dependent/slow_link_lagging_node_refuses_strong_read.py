"""At round trips of 200 ms, a node whose indexes lag gets no strong answer from its peers.

The same read succeeds when it is sent to a peer directly. --control does not delay the links.
"""

import time

from cluster_harness import Node
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, find_leader, found_cluster, set_faults, upsert_row

PEER_DELAY_MS = 0 if IS_CONTROL else 100


def can_search(node: Node) -> bool:
    body = {"vector": [1, 2], "k": 1, "consistency": "strong", "timeout_ms": 8000}
    status, response = node.call("notes", "search", body)
    print(node.url, status, response)
    return bool(status == 200)


def find_bug() -> str | None:
    with create_nodes(get_port(17400), 3) as nodes:
        found_cluster(nodes)
        leader = find_leader(nodes)
        assert leader is not None
        lagging_node = next(node for node in nodes if node is not leader)
        for node in nodes:
            index_delay_ms = 60000 if node is lagging_node else 0
            set_faults(node, peer_delay_ms=PEER_DELAY_MS, index_delay_ms=index_delay_ms)
        time.sleep(3)
        assert upsert_row(leader, "note", 10000)
        assert all(can_search(node) for node in nodes if node is not lagging_node)
        if any(can_search(lagging_node) for _ in range(3)):
            return None
        return "3 of 3 strong searches through the lagging node failed, while both peers answer"


run_check(find_bug)
