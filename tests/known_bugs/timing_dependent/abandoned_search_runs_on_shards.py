"""A sharded search must stop on the index node when its caller disconnects.

The caller sends it to the log node, which coordinates it. With --control the cluster has no shards.
"""

import os
import sys
import time
import traceback

from cluster_harness import Cluster, Node

IS_CONTROL = "--control" in sys.argv
OBSERVATION_SECONDS = 5
MAX_EXPECTED_CPU_SECONDS = 1.5


def get_cpu_seconds(node: Node) -> float:
    with open(f"/proc/{node.process.pid}/stat") as stat_file:
        return sum(map(int, stat_file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def measure_cpu_seconds(node: Node) -> float:
    initial_seconds = get_cpu_seconds(node)
    time.sleep(OBSERVATION_SECONDS)
    return get_cpu_seconds(node) - initial_seconds


def check_bug() -> bool:
    with Cluster(11160 + 5 * IS_CONTROL, 1, 0 if IS_CONTROL else 1) as cluster:
        [log_node] = cluster.nodes
        executing_node = log_node if IS_CONTROL else cluster.index_nodes[0]
        log_node.create_collection("notes", 2)
        assert IS_CONTROL or cluster.set_shards({"shards": 1}), "the layout did not settle"
        # Arrays of over 64 elements are not indexed, so the filter tests every row.
        for batch_index in range(4):
            upserts = [
                {
                    "id": f"{batch_index}-{index}",
                    "vector": [index, 0],
                    "attributes": {"tags": [0] * 1200},
                }
                for index in range(10_000)
            ]
            token = log_node.write_rows("notes", {"upserts": upserts})["token"]
        assert (
            log_node.call(
                "notes", "search", {"vector": [1, 0], "k": 1, "token": token, "timeout_ms": 30_000}
            )[0]
            == 200
        )
        idle_seconds = measure_cpu_seconds(executing_node)
        request = {
            "vector": [1, 0],
            "k": 1,
            "exact": True,
            "token": token,
            "timeout_ms": 600_000,
            "filter": {"$or": [{"tags": {"$gt": 1000 + index}} for index in range(1000)]},
        }
        status, response = log_node.call("notes", "search", request, timeout_seconds=0.3)
        assert status == 0, (status, str(response)[:200])
        time.sleep(0.5)
        cpu_seconds = measure_cpu_seconds(executing_node)
        print(
            f"CPU seconds in {OBSERVATION_SECONDS} s: {idle_seconds:.1f} before the search, {cpu_seconds:.1f} after the disconnect"
        )
        return cpu_seconds - idle_seconds > MAX_EXPECTED_CPU_SECONDS


if __name__ == "__main__":
    try:
        has_bug = check_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(has_bug))
