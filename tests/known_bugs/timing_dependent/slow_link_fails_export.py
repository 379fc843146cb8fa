"""An export fails if its reader takes 5 KB/s.

The command returns its HTTP/2 window in large steps, so the node sees no progress for 120 s and
closes the connection. The reader takes the rest at once after that time. --control reads 500 KB/s.
"""

import subprocess
import time

from cluster_harness import BINARY, Cluster
from limits_support import IS_CONTROL, get_port, run_check

BYTES_PER_SECOND = 500_000 if IS_CONTROL else 5_000
SLOW_SECONDS = 150
BATCH_COUNT, BATCH_ROW_COUNT = 30, 20


def find_bug() -> str | None:
    with Cluster(get_port(18000)) as cluster:
        node = cluster.nodes[0]
        node.create_collection("notes", 2)
        row = {"vector": [1, 2], "attributes": {"text": "x" * 50_000}}
        for batch in range(BATCH_COUNT):
            upserts = [{"id": f"{batch}-{index}", **row} for index in range(BATCH_ROW_COUNT)]
            node.write_rows("notes", {"upserts": upserts, "timeout_ms": 50_000})
        command = [BINARY, "export", "-", "--collection", "notes", "--url", node.url]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as export:
            assert export.stdout
            deadline, row_count = time.monotonic() + SLOW_SECONDS, 0
            while data := export.stdout.read(BYTES_PER_SECOND // 4):
                row_count += data.count(b"\n")
                if time.monotonic() < deadline:
                    time.sleep(0.25)
        assert row_count > 0
        if export.returncode != 0:
            return f"the export failed after {row_count} rows"
        assert row_count == BATCH_COUNT * BATCH_ROW_COUNT
        return None


run_check(find_bug)
