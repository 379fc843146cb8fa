"""While an index node's disk stalls, the creation of a collection blocks its requests.

Writes through it then exceed their timeout_ms until the disk returns. A preloaded library blocks
the opening of its files. With --control no collection is created.
"""

import threading
import time
from pathlib import Path

from cluster_harness import Cluster
from fault_support import compile_shim
from limits_support import IS_CONTROL, get_port, run_check

STALL_SECONDS, TIMEOUT_MS = 6, 500
WRITE = {"upserts": [{"id": "1", "vector": [1, 2]}], "timeout_ms": TIMEOUT_MS}


def find_bug() -> str | None:
    cluster = Cluster(get_port(13700), 1, 1)
    log_node, index_node = cluster.nodes[0], cluster.index_nodes[0]
    flag_path = Path(f"{index_node.directory}.stall")
    index_node.environment = {
        "LD_PRELOAD": compile_shim("stalled_open_shim", index_node),
        "STALLED_DIRECTORY": f"{index_node.directory}/",
        "STALL_FLAG_PATH": str(flag_path),
    }
    with cluster:
        log_node.create_collection("notes", 2)
        assert cluster.set_shards({"shards": 1})
        flag_path.touch()
        timer = threading.Timer(STALL_SECONDS, flag_path.unlink)
        timer.start()
        if not IS_CONTROL:
            log_node.create_collection("other", 2)
        max_seconds = 0.0
        while timer.is_alive():
            start_time = time.monotonic()
            index_node.call("notes", "write", WRITE)
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            time.sleep(0.02)
    description = f"a write with timeout_ms {TIMEOUT_MS} took {max_seconds:.2f} s"
    print(description)
    return description if max_seconds > STALL_SECONDS / 2 else None


run_check(find_bug)
