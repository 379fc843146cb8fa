"""A repair ignores the attribute index, so the survivor of a short outage exceeds its memory and
all writes are refused.

--control stores the same values as one string, which the planner estimates correctly.
"""

import sys
import time
import traceback
from collections import Counter
from signal import SIGCONT, SIGSTOP

import numpy as np
from cluster_harness import Cluster

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000
ROW_COUNT, ATTRIBUTE_COUNT, USED_MEMORY_RATIO, OUTAGE_SECONDS, RECOVERY_SECONDS = (
    400_000,
    25,
    0.55,
    15,
    30,
)


def create_attributes(values: list[int]) -> dict[str, int | str]:
    attributes: dict[str, int | str] = {f"a{index}": value for index, value in enumerate(values)}
    return {"text": str(attributes).replace(" ", "")} if IS_CONTROL else attributes


def check_bug() -> tuple[bool, str]:
    generator = np.random.default_rng(1)
    with Cluster(FIRST_PORT, 1, 2, ["--threads", "1", "--enable-fault-injection"]) as cluster:
        node, (survivor, paused_node) = cluster.nodes[0], cluster.index_nodes
        assert cluster.set_shards({"shards": 2, "placement": "hash"}), (
            "the first layout did not settle"
        )
        node.create_collection("notes", 2)
        for start in range(0, ROW_COUNT, 1000):
            node.write_rows(
                "notes",
                {
                    "upserts": [
                        {
                            "id": str(index),
                            "vector": [index % 300, index // 300],
                            "attributes": create_attributes(values),
                        }
                        for index, values in enumerate(
                            generator.integers(0, 10**7, (1000, ATTRIBUTE_COUNT)).tolist(), start
                        )
                    ]
                },
            )
        time.sleep(8)
        used_mib = survivor.get_memory_mib("RssAnon")
        limit_mib = int(used_mib / USED_MEMORY_RATIO)
        for index_node in cluster.index_nodes:
            assert (
                index_node.send_request(
                    "PUT", "/v1/faults", {"memory_limit_bytes": limit_mib << 20}
                )[0]
                == 200
            )
        time.sleep(2)
        memory_samples: list[int] = []

        def send_requests(duration_seconds: float) -> Counter[tuple[str, int]]:
            counts: Counter[tuple[str, int]] = Counter()
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                counts[
                    "write",
                    node.call("notes", "write", {"upserts": [{"id": "row", "vector": [1, 1]}]})[0],
                ] += 1
                counts[
                    "search",
                    node.call("notes", "search", {"vector": [1, 1], "k": 3, "timeout_ms": 200})[0],
                ] += 1
                memory_samples.append(survivor.get_memory_mib("RssAnon"))
                time.sleep(0.2)
            return counts

        assert not send_requests(1)["write", 429], "writes are refused before the fault"
        paused_node.process.send_signal(SIGSTOP)
        outage_counts = send_requests(OUTAGE_SECONDS)
        paused_node.process.send_signal(SIGCONT)
        recovery_counts = send_requests(RECOVERY_SECONDS)
        shards = cluster.get_shards()
        print(
            {
                status["node_id"]: [(copy["shard"], copy["state"]) for copy in status["copies"]]
                for status in shards["nodes"]
            }
        )
        return (outage_counts + recovery_counts)["write", 429] > 0, (
            f"i0 used {used_mib} of {limit_mib} MiB (peak {max(memory_samples)}, at the end {memory_samples[-1]}); "
            f"during the outage: {dict(outage_counts)}; after it: {dict(recovery_counts)}; activity={shards.get('activity')!r}"
        )


if __name__ == "__main__":
    try:
        has_bug, message = check_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + message)
    sys.exit(int(has_bug))
