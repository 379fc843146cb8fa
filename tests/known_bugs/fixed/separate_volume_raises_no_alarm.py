"""A node raises no space alarm, and keeps no reserve, for `log/` or `rows/` on its own volume.

--control mounts the volume at the data directory.
"""

import shutil
import subprocess
from pathlib import Path

from cluster_harness import Cluster, Node, wait_until
from limits_support import IS_CONTROL, run_check

FIRST_PORT, VOLUME_MIB, FREE_BYTES = 12000, 128, 20 << 20
UPSERT = {"upserts": [{"id": "1", "vector": [1, 2]}]}


def check_volume(node: Node, volume: Path) -> str | None:
    node.create_collection("notes", 2)
    node.write_rows("notes", UPSERT)
    if not wait_until((volume / "reserve").exists, 30):
        return f"{volume} has no reserve"
    filler = volume / "filler"
    filler.write_bytes(bytes(shutil.disk_usage(volume).free - FREE_BYTES))
    if not wait_until(lambda: node.get_status()["space_alarm"], 30):
        return f"{volume} raised no alarm"
    assert wait_until(lambda: node.call("notes", "write", UPSERT)[0] == 429, 30)
    node.write_rows("notes", {"deletes": ["1"]})
    filler.unlink()
    assert wait_until(lambda: node.call("notes", "write", UPSERT)[0] == 200, 30)
    return None


def find_bug() -> str | None:
    for name in [""] if IS_CONTROL else ["log", "rows"]:
        cluster = Cluster(FIRST_PORT)
        volume = Path(cluster.nodes[0].directory, name)
        volume.mkdir(parents=True)
        options = f"size={VOLUME_MIB}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", volume], check=True)
        with cluster:
            try:
                if failure := check_volume(cluster.nodes[0], volume):
                    return failure
            finally:
                cluster.nodes[0].stop()
                subprocess.run(["umount", volume], check=True)
    return None


run_check(find_bug)
