"""One changed byte in a record must not make a single node refuse every later start.

Upserts of other rows make the index train, which reads the damaged vector. With --control no byte
changes.
"""

import sys
import time
from pathlib import Path

import numpy as np
from cluster_harness import Cluster, wait_until
from limits_support import run_check

IS_CONTROL = "--control" in sys.argv
ROW_COUNT, BATCH_ROW_COUNT, DIMENSION = 3000, 1000, 768
VECTORS = np.random.default_rng(1).standard_normal((ROW_COUNT, DIMENSION)).astype(np.float32)


def list_writes(prefix: str, factor: float) -> list[dict[str, object]]:
    upserts = [
        {"id": f"{prefix}{index}", "vector": (factor * vector).tolist()}
        for index, vector in enumerate(VECTORS)
    ]
    starts = range(0, ROW_COUNT, BATCH_ROW_COUNT)
    return [{"upserts": upserts[start : start + BATCH_ROW_COUNT]} for start in starts]


def damage_vector(directory: Path, vector: bytes) -> None:
    for path in directory.glob("*.records"):
        with path.open("r+b") as record_file:
            if (offset := record_file.read().find(vector)) >= 0:
                record_file.seek(offset)
                record_file.write(bytes([vector[0] ^ 1]))
                return
    raise AssertionError(f"no record file in {directory} has the vector")


def find_bug() -> str | None:
    with Cluster(13300, 1) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", DIMENSION)
        for write in list_writes("row", 1):
            node.write_rows("notes", write)
        # A purge writes a checkpoint.
        assert wait_until(lambda: node.send_request("POST", "/v1/cluster/purge")[0] == 200, 60)
        time.sleep(3)
        if not IS_CONTROL:
            damage_vector(Path(node.directory, "rows"), VECTORS[7].tobytes())
        for write in list_writes("new", 1.1):
            node.call("notes", "write", write)
        time.sleep(5)
        if not node.is_running():
            node.start()
        get = {"ids": ["row2000"]}
        if wait_until(lambda: node.call("notes", "get", get, timeout_seconds=2)[0] == 200, 20):
            return None
        return f"the node serves no intact row: {node.read_log_tail(1)}"


run_check(find_bug)
