"""While a single node with a damaged record has a learner, one update or delete by filter stops it.

The learner can join once the row is deleted. With --control nothing is damaged.
"""

import pathlib
import signal
import subprocess

from cluster_harness import BINARY, wait_until
from limits_support import run_check
from membership_support import create_nodes, set_seeds, wait_until_voting
from record_support import IS_CONTROL, damage_records, delete_note, has_restarted, save_notes

WRITES = [
    {"updates": [{"id": "700", "attributes": {"seen": True}}]},
    {"delete_filter": {"text": {"$match": "absent"}}},
]


def find_bug() -> str | None:
    with create_nodes(27170, 2) as nodes:
        node, learner = nodes
        node.start()
        assert wait_until(node.is_ready)
        save_notes(node)
        node.stop(signal.SIGTERM)
        damage_records(node, [b"note 700."])
        for other in nodes:
            set_seeds(other, nodes)
            other.start()
        assert wait_until(node.is_ready, 60)
        assert wait_until(lambda: learner.send_request("GET", "/v1/status")[0] == 200, 60)
        with subprocess.Popen([BINARY, "member", "add", learner.url, "--url", node.url]) as command:
            try:
                log_path = pathlib.Path(learner.log_path)
                assert wait_until(lambda: "downloading the rows" in log_path.read_text(), 60)
                for write in WRITES:
                    status, response = node.call("notes", "write", {**write, "timeout_ms": 30000})
                    if status != 409 and not IS_CONTROL:
                        return f"{write} got {response}, expected FAILED_PRECONDITION"
                if not wait_until(lambda: delete_note(node, "700"), 60) or has_restarted(node):
                    return "the node has stopped"
                return None if wait_until_voting(nodes, 60) else "the learner has not joined"
            finally:
                command.kill()


run_check(find_bug)
