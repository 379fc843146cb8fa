"""A single node that replays its log refuses the update of an intact row as damaged.

The damaged version was overwritten before the kill. With --control, the update follows the start.
"""

import pathlib

from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, run_check
from record_support import save_notes

PORT = 27390
UPDATE = {"updates": [{"id": "700", "attributes": {"seen": True}}], "timeout_ms": 30000}


def find_bug() -> str | None:
    with Cluster(PORT) as cluster:
        node = cluster.nodes[0]
        save_notes(node)
        for path in pathlib.Path(node.directory).rglob("*.records"):
            if (offset := path.read_bytes().find(b"note 700.")) >= 0:
                with path.open("r+b") as file:
                    file.seek(offset)
                    file.write(b"N")
        node.create_collection("events", 2)
        for batch in range(30):
            rows = [{"id": f"{batch}-{index}", "vector": [index, 1]} for index in range(5000)]
            node.write_rows("events", {"upserts": rows})
        row = {"id": "700", "vector": [1, 1], "attributes": {"text": "rewritten"}}
        node.write_rows("notes", {"upserts": [row]})
        node.write_rows("notes", UPDATE)
        node.stop()
        node.start()
        if IS_CONTROL:
            assert wait_until(node.is_ready)
        responses = []

        def send_update() -> bool:
            responses.append(node.call("notes", "write", UPDATE))
            return responses[-1][0] not in (0, 429, 503)

        assert wait_until(send_update, interval_seconds=0.001)
        assert wait_until(node.is_ready)
        status, response = responses[-1]
        return None if status == 200 else f"the update got {response['error']}"


run_check(find_bug)
