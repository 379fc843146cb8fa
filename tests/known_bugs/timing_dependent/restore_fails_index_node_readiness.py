"""In a sharded cluster, a restore still fails /readyz on every index node at once.

--control restores only the backup's small collection.
"""

import subprocess
import sys
import time
import traceback

import numpy as np
from cluster_harness import BINARY, Cluster, Node, wait_until

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000


def import_rows(node: Node, collection: str, row_count: int, dimension: int) -> None:
    path = f"{node.directory}-{collection}.npy"
    np.save(
        path, np.random.default_rng(1).standard_normal((row_count, dimension), dtype=np.float32)
    )
    subprocess.run(
        [BINARY, "import", path, "--collection", collection, "--url", node.url],
        check=True,
        capture_output=True,
    )


def create_backup(path: str) -> None:
    with Cluster(FIRST_PORT + 9, arguments=["--threads", "1"]) as source:
        for name, row_count in [("small", 100), ("large", 200_000)]:
            import_rows(source.nodes[0], name, row_count, 32)
            assert source.nodes[0].call(name, "rebuild", {"index": "graph"})[0] == 200
        subprocess.run(
            [BINARY, "backup", path, "--url", source.seeds], check=True, capture_output=True
        )


def reproduce_bug() -> bool:
    with Cluster(FIRST_PORT, 3, 3, arguments=["--threads", "1"]) as cluster:
        backup_path = f"{cluster.directory}/backup"
        create_backup(backup_path)
        cluster.nodes[0].create_collection("notes", 2)
        assert cluster.set_shards({"shards": 1}), "the layout did not settle"
        assert wait_until(lambda: all(node.is_ready() for node in cluster.index_nodes))
        restore = subprocess.Popen(
            [
                BINARY,
                "restore",
                backup_path,
                "--collection",
                "small" if IS_CONTROL else "large",
                "--url",
                cluster.seeds,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            failure_count, minimum_end_time = 0, time.monotonic() + 10
            while restore.poll() is None or time.monotonic() < minimum_end_time:
                failure_count = (
                    0 if any(node.is_ready() for node in cluster.index_nodes) else failure_count + 1
                )
                if failure_count == 15:
                    token = cluster.nodes[0].write_rows(
                        "notes", {"upserts": [{"id": "a", "vector": [1, 0]}]}
                    )["token"]
                    search = {"vector": [1, 0], "k": 1, "token": token}
                    statuses = [
                        node.call("notes", "search", search)[0] for node in cluster.index_nodes
                    ]
                    print(
                        f"/readyz failed on all index nodes for 3 s; statuses of searches with a new token: {statuses}"
                    )
                    print(
                        f"readiness of the log nodes: {[node.is_ready() for node in cluster.nodes]}"
                    )
                    return True
                time.sleep(0.2)
            assert restore.returncode == 0, restore.communicate()[0]
            return False
        finally:
            restore.kill()


if __name__ == "__main__":
    try:
        sys.exit(int(reproduce_bug()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
