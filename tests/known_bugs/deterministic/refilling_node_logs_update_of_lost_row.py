"""An update of a row that no replica has intact blocks the log if a refilling replica accepts it.

With --control, a replica that has the damaged row accepts the update.
"""

import shutil

from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, run_check
from record_support import damage_note, delete_note, save_notes

UPDATE = {"updates": [{"id": "700", "attributes": {"page": 1}}], "timeout_ms": 3000}
TIMEOUT_SECONDS = 15


def find_bug() -> str | None:
    with Cluster(12000, 3) as cluster:
        first, second, emptied = cluster.nodes
        save_notes(first)
        damage_note(first.directory)
        damage_note(second.directory)
        emptied.stop()
        shutil.rmtree(emptied.directory)
        emptied.start()

        def send_update() -> bool:
            status, response = (first if IS_CONTROL else emptied).call("notes", "write", UPDATE)
            return status not in (0, 503) or "damaged" in str(response)

        assert wait_until(send_update)
        if wait_until(lambda: delete_note(first, "700"), TIMEOUT_SECONDS):
            return None
        return f"no write commits for {TIMEOUT_SECONDS} s: {first.read_log_tail(1)}"


run_check(find_bug)
