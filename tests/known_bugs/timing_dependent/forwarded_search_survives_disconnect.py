"""A search that a lagging node has forwarded must stop when its caller disconnects.

With --control the node does not lag.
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


def measure_cpu_seconds(nodes: list[Node]) -> float:
    initial_seconds = sum(map(get_cpu_seconds, nodes))
    time.sleep(OBSERVATION_SECONDS)
    return sum(map(get_cpu_seconds, nodes)) - initial_seconds


def check_bug() -> bool:
    with Cluster(11170 + 5 * IS_CONTROL, 3, arguments=["--enable-fault-injection"]) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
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
            node.write_rows("notes", {"upserts": upserts})
        time.sleep(2)
        idle_seconds = measure_cpu_seconds(cluster.nodes)
        assert (
            IS_CONTROL or node.send_request("PUT", "/v1/faults", {"index_delay_ms": 2000})[0] == 200
        )
        token = node.write_rows("notes", {"upserts": [{"id": "new", "vector": [1, 1]}]})["token"]
        time.sleep(0.2)
        request = {
            "vector": [1, 0],
            "k": 1,
            "token": token,
            "timeout_ms": 600_000,
            "filter": {"$or": [{"tags": {"$gt": 1000 + index}} for index in range(1000)]},
        }
        status, response = node.call("notes", "search", request, timeout_seconds=0.3)
        assert status == 0, (status, str(response)[:200])
        time.sleep(0.5)
        cpu_seconds = measure_cpu_seconds(cluster.nodes)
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
