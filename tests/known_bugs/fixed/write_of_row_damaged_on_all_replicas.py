"""A write that needs a row which is damaged on all replicas blocks the log, and so all later writes.

The script tries an update, a staged update and a delete by filter. With --control nothing is damaged.
"""

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import damage_records, delete_note, save_notes

UPDATES = [{"id": str(index), "attributes": {"seen": True}} for index in range(700, 1000)]
WRITES = {
    "an update": {"updates": UPDATES[:1]},
    "a staged update": {"updates": UPDATES, "delete_filter": {"absent": 1}},
    "a delete by filter": {"delete_filter": {"text": {"$match": "absent"}}},
}


def find_bug() -> str | None:
    with Cluster(27370, 3) as cluster:
        node = cluster.nodes[0]
        save_notes(node)
        for replica in cluster.nodes:
            damage_records(replica, [b"note 700."])
        for name, write in WRITES.items():
            status, response = node.call("notes", "write", {**write, "timeout_ms": 10000})
            # The leader gets the same answers from intact peers that have overwritten the row.
            if status == 409:
                return f"{name} got the final refusal {response}"
            if not wait_until(lambda: delete_note(node, "1")):
                return f"no write has committed after {name}"
        assert wait_until(lambda: delete_note(node, "700"))
        node.write_rows("notes", WRITES["a delete by filter"])
    return None


run_check(find_bug)
