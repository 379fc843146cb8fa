"""A replica that replays its log refuses an update of a damaged row as if it had no peer.

Another damaged row blocks its replay until the peers start. With --control nothing is damaged.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import damage_records, save_notes


def create_update(row_id: str) -> dict[str, object]:
    return {"updates": [{"id": row_id, "attributes": {"seen": True}}], "timeout_ms": 30000}


def find_bug() -> str | None:
    with Cluster(27190, 3) as cluster, ThreadPoolExecutor() as executor:
        node, *peers = cluster.nodes
        save_notes(node)
        node.write_rows("notes", create_update("100"))
        # A later entry stores that the update has committed, so the start replays it.
        time.sleep(0.3)
        node.write_rows("notes", {"deletes": ["1"]})
        for other in cluster.nodes:
            other.stop()
        damage_records(node, [b"note 100.", b"note 700."])
        node.start()
        assert wait_until(lambda: node.send_request("GET", "/v1/status")[0] == 200, 60)
        update = executor.submit(node.call, "notes", "write", create_update("700"))
        for peer in peers:
            peer.start()
        status, response = update.result()
        if status == 409:
            return f"the update got {response}"
        if status != 200:
            assert status in (429, 503, 504), response
            node.write_rows("notes", create_update("700"))
        return None


run_check(find_bug)
