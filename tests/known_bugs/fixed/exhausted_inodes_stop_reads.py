"""Without free inodes, a node raises no space alarm, and then refuses reads and deletes.

The data directory is on a tmpfs of 800 MiB and 200 inodes. The script takes the free inodes, and
overwrites rows until the node needs a new file. --control takes the free bytes instead.
"""

import contextlib
import itertools
import json
import subprocess
import tempfile
import time
from pathlib import Path

from cluster_harness import Node, wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import get_status

DIMENSION, ROW_COUNT, WRITE_COUNT = 64, 5000, 80
FILLER_BYTES = 16 << 20 if IS_CONTROL else 0
# Longer than the staleness that a read accepts by default.
STALENESS_SECONDS = 7


def exhaust_file_system(directory: Path) -> None:
    with contextlib.suppress(OSError):
        for index in itertools.count():
            (directory / f"filler-{index}").write_bytes(bytes(FILLER_BYTES))


def find_bug() -> str | None:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        mount_path = Path(directory, "disk")
        mount_path.mkdir()
        options = "size=800m,nr_inodes=200"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", mount_path], check=True)
        cleanup.callback(subprocess.check_call, ["umount", str(mount_path)])
        node = Node(f"{mount_path}/data", get_port(25030), ["--threads", "2"])
        node.log_path = f"{directory}/node.log"
        node.start()
        cleanup.callback(node.stop)
        assert wait_until(node.is_ready), node.read_log_tail()
        node.create_collection("notes", DIMENSION)
        upserts = [{"id": str(index), "vector": [index] * DIMENSION} for index in range(ROW_COUNT)]
        node.write_rows("notes", {"upserts": upserts})
        time.sleep(2)
        exhaust_file_system(mount_path)
        time.sleep(1)
        body = json.dumps({"upserts": upserts})
        for _ in range(WRITE_COUNT):
            upsert_status = node.call("notes", "write", body)[0]
            if upsert_status not in (200, 429):
                break
        time.sleep(STALENESS_SECONDS)
        count_status = node.call("notes", "count", {})[0]
        delete_status = node.call("notes", "write", {"deletes": ["1"]})[0]
        if count_status == delete_status == 200:
            return None
        space_alarm = get_status(node).get("space_alarm")
        return f"{upsert_status=}, {count_status=}, {delete_status=}, {space_alarm=}"


run_check(find_bug)
