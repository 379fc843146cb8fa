"""A replica that passes a `rebuild` request by a state transfer keeps its old index of the same
kind.

--control leaves out the purge that truncates the log, so the replica replays the request.
"""

import signal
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


def get_inserted_row_count(node: Node) -> int:
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    return sum(
        int(float(line.split()[-1]))
        for line in lines
        if line.startswith("tidegate_index_inserted_rows")
    )


def is_rebuilding(node: Node) -> bool:
    return "-rebuild" in str(node.get_status())


def reproduce_bug() -> bool:
    row_count = 30_000
    with Cluster(FIRST_PORT, 3, arguments=["--threads", "1"]) as cluster:
        source, _, replica = cluster.nodes
        import_rows(source, "notes", row_count, 16)
        assert wait_until(lambda: get_inserted_row_count(replica) > 0.99 * row_count), (
            "the rows were not indexed"
        )
        replica.stop(signal.SIGTERM)
        assert wait_until(lambda: source.call("notes", "rebuild", {})[0] == 200)
        assert wait_until(lambda: get_inserted_row_count(source) > 1.98 * row_count), (
            "replica 0 did not rebuild"
        )
        source.write_rows("notes", {"deletes": ["0"]})
        if not IS_CONTROL:
            source.send_request("POST", "/v1/cluster/purge", {}, timeout_seconds=10)
        time.sleep(3)
        replica.start()
        assert wait_until(replica.is_ready, 60), "the replica did not become ready"
        has_rebuilt = wait_until(lambda: get_inserted_row_count(replica) > 0.99 * row_count, 10)
        with open(replica.log_path) as log_file:
            assert ("installed a checkpoint" in log_file.read()) != IS_CONTROL, (
                "unexpected way of catching up"
            )
        print(
            f"replica 2 inserted {get_inserted_row_count(replica)} rows; the rebuilt collection has {row_count}"
        )
        return not has_rebuilt and not is_rebuilding(replica)


if __name__ == "__main__":
    try:
        sys.exit(int(reproduce_bug()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
