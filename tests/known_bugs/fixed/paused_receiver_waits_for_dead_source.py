"""A receiver counts its own pause as download time, and waits that long for a dead source.

Two of three replicas run meanwhile, but no write commits. --control leaves out the long pause.
"""

import re
import signal
import time
from pathlib import Path

from cluster_harness import wait_until
from limits_support import IS_CONTROL, get_port, run_check
from membership_support import create_nodes, find_leader, found_cluster, upsert_row

PAUSE_SECONDS = 40


def find_write_outage() -> str | None:
    with create_nodes(get_port(17720), 3) as nodes:
        found_cluster(nodes)
        leader = find_leader(nodes)
        assert leader is not None
        receiver = next(node for node in nodes if node is not leader)
        receiver.stop(signal.SIGTERM)
        row = {"vector": [1, 2], "attributes": {"text": "x" * 60_000}}
        for batch_index in range(20):
            rows = [{**row, "id": f"{batch_index}-{index}"} for index in range(100)]
            leader.write_rows("notes", {"upserts": rows})
        response = leader.send_request("POST", "/v1/cluster/purge", {})[1]
        assert sum("error" in result for result in response["nodes"]) == 1, response
        receiver.start()
        directory = Path(receiver.directory, "log/download")
        assert wait_until(lambda: any(directory.glob("rows-*")), 30, 0.002)
        receiver.process.send_signal(signal.SIGSTOP)
        log_text = Path(receiver.log_path).read_text()
        assert not (directory / "plan").exists() and "installed a" not in log_text
        time.sleep(0 if IS_CONTROL else PAUSE_SECONDS)
        nodes[int(re.findall(r'downloading.*"r(\d)"', log_text)[-1])].stop()
        receiver.process.send_signal(signal.SIGCONT)
        resumed_at = time.monotonic()
        peer = next(node for node in nodes if node.is_running() and node is not receiver)
        assert wait_until(lambda: upsert_row(peer, "probe", 1000), 120)
        outage_seconds = time.monotonic() - resumed_at
        description = f"the first write committed after {outage_seconds:.1f} s"
        print(description)
        return description if outage_seconds > PAUSE_SECONDS / 2 else None


run_check(find_write_outage)
