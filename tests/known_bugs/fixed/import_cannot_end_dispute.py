"""No import of the intact replica's export ends a checksum dispute.

An ordinary import reads the versions of its rows, which the dispute refuses. --control overwrites the
row with a plain upsert.
"""

import signal
import subprocess

from checksum_support import FIRST_PORT, IS_CONTROL, VECTOR, damage_logged_vector, read_vector
from cluster_harness import BINARY, Cluster, Node, wait_until
from limits_support import run_check
from membership_support import get_status, wait_until_voting

WRITE = {"upserts": [{"id": "note", "vector": VECTOR}]}


def get_state(node: Node) -> str | None:
    return get_status(node).get("checksum", {}).get("state")


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 3, arguments=["--threads", "2"]) as cluster:
        intact, absent, damaged = cluster.nodes
        intact.create_collection("notes", 4)
        absent.stop(signal.SIGTERM)
        intact.retry_request("POST", "/v1/collections/notes/write", WRITE, (429, 503, 504))
        assert wait_until(lambda: read_vector(damaged) == VECTOR)
        damaged.stop()
        damage_logged_vector(damaged)
        damaged.start()
        assert wait_until_voting([damaged], 60)
        assert wait_until(lambda: get_state(intact) == get_state(damaged) == "disputed")

        arguments = [f"{cluster.directory}/notes.jsonl", "--collection", "notes"]
        arguments += ["--url", intact.url]
        subprocess.run([BINARY, "export", *arguments, "--allow-disputed"], check=True)
        if IS_CONTROL:
            intact.write_rows("notes", WRITE)
            assert wait_until(lambda: get_state(intact) == "consistent")
            return None
        if subprocess.run(
            [BINARY, "import", *arguments, "--allow-disputed"], check=False
        ).returncode:
            return "the import has failed"
        has_ended = wait_until(lambda: read_vector(intact) == read_vector(damaged) == VECTOR)
        return None if has_ended else "the import has not ended the dispute"


run_check(find_bug)
