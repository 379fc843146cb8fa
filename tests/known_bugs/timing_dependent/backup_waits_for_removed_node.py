"""`backup` waits for 20 s if its first URL is a removed node that still runs.

--control leaves out the URL of the removed node.
"""

import subprocess
import time

from cluster_harness import BINARY
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, describe_node, found_cluster, run_command, upsert_row


def find_bug() -> str | None:
    with create_nodes(get_port(18100), 3) as nodes:
        found_cluster(nodes)
        assert upsert_row(nodes[1], "note")
        assert run_command(nodes[1], "member", "remove", "r0")
        time.sleep(10)
        print(describe_node(nodes[0]))
        urls = ",".join(node.url for node in (nodes[1:] if IS_CONTROL else nodes))
        command = [BINARY, "backup", f"{nodes[1].directory}.backup", "--overwrite", "--url", urls]
        for _ in range(8):
            start_time = time.monotonic()
            subprocess.run(command, check=True, timeout=60)
            elapsed_seconds = time.monotonic() - start_time
            if elapsed_seconds > 15:
                return f"the backup of one row took {elapsed_seconds:.0f} s"
        return None


run_check(find_bug)
