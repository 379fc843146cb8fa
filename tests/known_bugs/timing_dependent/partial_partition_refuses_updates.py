"""A follower that reaches the leader, but no quorum directly, delays or refuses large updates.

Five nodes are advertised through proxies, which discard the bytes between one follower and the
other three followers. Upserts through that follower commit. Four concurrent updates of the same
rows have the default timeout.

--control blocks no link.
"""

import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import wait_until
from proxy_support import IS_CONTROL, REPLICA_COUNT, blocked_links, create_proxied_cluster

# Each entry has the replica that opened the connection, and the one that accepted it.


def check_bug() -> bool:
    with create_proxied_cluster() as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        assert wait_until(
            lambda: all(node.get_status()["cluster_version"] >= 2 for node in cluster.nodes)
        )
        time.sleep(2)
        leader_index = int(cluster.nodes[0].get_status()["leader_id"][1:])
        follower_index, *others = (index for index in range(REPLICA_COUNT) if index != leader_index)
        follower = cluster.nodes[follower_index]
        if not IS_CONTROL:
            for other in others:
                blocked_links.update([(follower_index, other), (other, follower_index)])
        time.sleep(5)

        def send_write(body: dict[str, object]) -> int:
            start_time = time.monotonic()
            status, response = follower.call("notes", "write", body)
            print(
                f"{list(body)}: {status} after {time.monotonic() - start_time:.2f} s {response.get('error', '')}"
            )
            return status

        ids = [str(index) for index in range(500)]
        upserts = [
            {"id": row_id, "vector": [1, 1], "attributes": {"text": "x" * 1200}} for row_id in ids
        ]
        assert send_write({"upserts": upserts}) == 200
        updates = [{"id": row_id, "attributes": {"is_closed": True}} for row_id in ids]
        statuses = [
            send_write({"updates": updates}),
            send_write({"updates": updates, "timeout_ms": 1500}),
        ]
        with ThreadPoolExecutor(4) as executor:
            statuses += executor.map(send_write, [{"updates": updates}] * 4)
        assert follower.get_status()["leader_id"] == f"r{leader_index}"
        return any(status != 200 for status in statuses)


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
