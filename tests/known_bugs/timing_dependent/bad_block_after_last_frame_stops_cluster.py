"""An unreadable block right after the last frame keeps all three nodes down after a reboot.

The nodes get SIGTERM one at a time, the leader last. The first unused block of its newest segment
then returns EIO permanently. --control moves the error to the next block.
"""

import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from membership_support import (
    IS_CONTROL,
    create_nodes,
    describe_node,
    find_leader,
    found_cluster,
    reboot_nodes,
    upsert_row,
    wait_until_voting,
)

BLOCK_BYTES = 4096
SHIM_PATH = Path(__file__).parents[1] / "support" / "read_error_shim.c"


def check_bug() -> bool:
    with create_nodes(14000, 3) as nodes:
        found_cluster(nodes)
        assert upsert_row(nodes[0], "a")
        leader = find_leader(nodes)
        assert leader
        for node in sorted(nodes, key=lambda node: node is leader):
            if node is leader:
                assert not upsert_row(leader, "uncommitted", 1000)
            time.sleep(1)
            node.stop(signal.SIGTERM)
        reboot_nodes(nodes)
        segment = max(Path(leader.directory, "log").glob("*.wal"))
        last_used_block = (len(segment.read_bytes().rstrip(b"\0")) - 1) // BLOCK_BYTES
        library_path = leader.directory + ".so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, SHIM_PATH], check=True)
        leader.environment = {
            "LD_PRELOAD": library_path,
            "EIO_PATH": str(segment),
            "EIO_OFFSET": str((last_used_block + 1 + IS_CONTROL) * BLOCK_BYTES),
        }
        for node in nodes:
            node.start()
        is_serving = wait_until_voting([node for node in nodes if node is not leader], 30)
        print(*map(describe_node, nodes), sep="\n")
        return not is_serving


if __name__ == "__main__":
    try:
        sys.exit(int(check_bug()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
