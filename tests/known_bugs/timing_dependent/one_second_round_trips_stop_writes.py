"""At round trips of 1 s between the replicas, writes fail even with a timeout of 10 s.

With --control the round trips take 400 ms.
"""

import time

from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, found_cluster, set_faults, upsert_row

PEER_DELAY_MS = 200 if IS_CONTROL else 500


def find_bug() -> str | None:
    with create_nodes(get_port(17500), 3) as nodes:
        found_cluster(nodes)
        assert upsert_row(nodes[0], "note", 10000)
        for node in nodes:
            set_faults(node, peer_delay_ms=PEER_DELAY_MS)
        time.sleep(10)
        if any(upsert_row(node, "note", 10000) for node in nodes):
            return None
        return f"with peer_delay_ms {PEER_DELAY_MS}, a write through each of the 3 nodes failed"


run_check(find_bug)
