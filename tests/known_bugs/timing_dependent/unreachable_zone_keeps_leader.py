"""A leader that only its own zone can connect to keeps leading, so the majority commits no
write.

Five nodes are advertised through proxies, which discard the bytes of connections from three of
them to the leader and one follower, as the inbound firewall of one zone would. --control also
blocks that follower's connections to the leader.
"""

import sys
import time
import traceback

from cluster_harness import wait_until
from proxy_support import IS_CONTROL, REPLICA_COUNT, blocked_links, create_proxied_cluster

# Each entry has the replica that opened the connection, and the one that accepted it.


def check_bug() -> bool:
    with create_proxied_cluster() as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        time.sleep(3)
        leader = int(cluster.nodes[0].get_status()["leader_id"][1:])
        zone_peer, *majority = (index for index in range(REPLICA_COUNT) if index != leader)
        blocked_links.update(
            (source, target) for source in majority for target in (leader, zone_peer)
        )
        if IS_CONTROL:
            blocked_links.update([(zone_peer, leader), (leader, zone_peer)])
        start_time = time.monotonic()
        body = {"upserts": [{"id": "row", "vector": [1, 1]}], "timeout_ms": 500}
        nodes = [cluster.nodes[index] for index in majority]
        has_recovered = wait_until(
            lambda: any(node.call("notes", "write", body)[0] == 200 for node in nodes), 25
        )
        print(f"a write succeeded: {has_recovered}, after {time.monotonic() - start_time:.1f} s")
        for node in cluster.nodes:
            print(
                node.url,
                node.get_status()["leader_id"],
                "ready:",
                node.is_ready(),
                "count:",
                node.call("notes", "count", {})[0],
            )
        return not has_recovered


def main() -> int:
    try:
        has_bug = check_bug()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        return 2
    print("BUG" if has_bug else "OK")
    return int(has_bug)


if __name__ == "__main__":
    sys.exit(main())
