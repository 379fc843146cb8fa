"""A damaged replica spreads its rows after its opponent returns to a copy from before the dispute.

--control takes the copy during the dispute.
"""

import pathlib
import shutil
import signal
import struct
import sys
import time
import traceback

from checksum_support import CRC32_POLYNOMIAL, FIRST_PORT, IS_CONTROL, VECTOR
from cluster_harness import Cluster, Node, wait_until


def damage_logged_vector(node: Node) -> None:
    pattern = struct.pack("<4f", *VECTOR)
    paths = pathlib.Path(node.directory, "log").glob("*.wal")
    path = next(path for path in paths if pattern in path.read_bytes())
    content = bytearray(path.read_bytes())
    for index, mask in enumerate(CRC32_POLYNOMIAL, content.find(pattern) + 2):
        content[index] ^= mask
    path.write_bytes(content)


def copy_directory(node: Node) -> None:
    node.process.send_signal(signal.SIGSTOP)
    shutil.copytree(node.directory, node.directory + "-copy")
    node.process.send_signal(signal.SIGCONT)


def is_disputed(node: Node) -> bool:
    return any(pathlib.Path(node.directory, "rows").glob("checksum-disputed-*"))


def has_wrong_vector(node: Node) -> bool:
    request = {"ids": ["note"], "consistency": "strong", "on_lag": "wait"}
    status, body = node.call("notes", "get", request)
    return status == 200 and body["rows"][0]["vector"] != VECTOR


def check_bug() -> bool:
    with Cluster(FIRST_PORT, 3, arguments=["--threads", "1"]) as cluster:
        intact, damaged, lagging = cluster.nodes
        intact.create_collection("notes", 4)
        intact.write_rows("notes", {"upserts": [{"id": "note", "vector": VECTOR}]})
        time.sleep(3)
        lagging.stop(signal.SIGTERM)
        if not IS_CONTROL:
            copy_directory(intact)
        damaged.stop()
        damage_logged_vector(damaged)
        damaged.start()
        assert wait_until(lambda: is_disputed(intact) and is_disputed(damaged))
        if IS_CONTROL:
            copy_directory(intact)
        intact.write_rows("notes", {"upserts": [{"id": "later", "vector": [1] * 4}]})
        intact.send_request("POST", "/v1/cluster/purge", {})
        time.sleep(2.5)
        intact.stop()
        shutil.rmtree(intact.directory)
        shutil.move(intact.directory + "-copy", intact.directory)
        time.sleep(3)
        intact.start()
        time.sleep(6)
        lagging.start()
        return bool(wait_until(lambda: has_wrong_vector(lagging), 15))


if __name__ == "__main__":
    try:
        sys.exit(int(check_bug()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
