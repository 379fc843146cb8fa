"""An index node that restarts within 5 s after `remove-node --wait` never takes copies again."""

import signal
import subprocess
import sys
import time

from cluster_harness import BINARY, Cluster, wait_until


def run_scenario() -> int:
    with Cluster(13120, replica_count=3, index_node_count=3) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        node.write_rows("notes", {"upserts": [{"id": str(i), "vector": [i, 1]} for i in range(99)]})
        assert cluster.set_shards({"shards": 2})

        def run_command(*arguments: str) -> None:
            subprocess.run([BINARY, *arguments, "--url", node.url], timeout=60, check=True)

        def count_copies() -> int:
            return min(
                shard["serving_copies"] for shard in cluster.get_shards()["active"]["shards"]
            )

        for index, index_node in enumerate(cluster.index_nodes[:2]):
            run_command("shards", "remove-node", f"i{index}", "--wait")
            index_node.stop(signal.SIGTERM)
            time.sleep(8 if "--control" in sys.argv else 2)
            index_node.start()
            assert wait_until(index_node.is_ready)
        has_all_copies = wait_until(lambda: count_copies() == 3, 20)
        run_command("shards", "status")
        run_command("status")
        cluster.index_nodes[2].stop()
        print("search without i2:", node.call("notes", "search", {"vector": [1, 1], "k": 1})[0])
        return int(not has_all_copies)


try:
    sys.exit(run_scenario())
except Exception as error:
    print("setup failed:", repr(error))
    sys.exit(2)
