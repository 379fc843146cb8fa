"""A replica discards its files if a delete by filter needs a damaged string that its peers have deleted.

With --control nothing is damaged.
"""

import pathlib
import signal

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import damage_records, get_applied_timestamp, save_notes


def find_bug() -> str | None:
    with Cluster(27350, 3) as cluster:
        peer, _, node = cluster.nodes
        save_notes(peer)
        node.stop(signal.SIGTERM)
        damage_records(node, [b"note 700."])
        write = {"delete_filter": {"text": {"$match": "700"}}}
        peer.retry_request("POST", "/v1/collections/notes/write", write, (429, 503, 504))
        request = {"ids": ["700"], "consistency": "strong"}

        def has_deleted_row(replica) -> bool:
            status, response = replica.call("notes", "get", request)
            return status == 200 and not any(response["rows"])

        def has_discarded_files() -> bool:
            return any(pathlib.Path(node.directory).glob("corrupt-*"))

        assert wait_until(lambda: all(map(has_deleted_row, cluster.nodes[:2])))
        timestamp = get_applied_timestamp(peer)
        assert timestamp
        node.start()
        assert wait_until(
            lambda: has_discarded_files() or get_applied_timestamp(node) >= timestamp, 90
        )
        return "the replica has discarded its files" if has_discarded_files() else None


run_check(find_bug)
