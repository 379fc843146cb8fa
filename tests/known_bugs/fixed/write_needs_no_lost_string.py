"""A write is refused for a string that is damaged on all replicas, although it does not need it.

An update replaces the string, or the short attributes decide a filter. With --control nothing is damaged.
"""

from cluster_harness import Cluster
from limits_support import run_check
from record_support import damage_records, save_notes

FILTER = {"text": {"$match": "note"}, "page": 2}
WRITES = {
    "a delete_if": {"delete_if": {"ids": ["700"], "filter": FILTER}},
    "a delete by filter": {"delete_filter": FILTER},
    "an update": {"updates": [{"id": "700", "attributes": {"text": "new"}}]},
    "a staged update": {
        "updates": [{"id": "701", "attributes": {"text": "new"}}],
        "delete_filter": {"absent": 1},
    },
}


def find_bug() -> str | None:
    with Cluster(27395, 3) as cluster:
        node = cluster.nodes[0]
        save_notes(node)
        for replica in cluster.nodes:
            damage_records(replica, [b"note 700.", b"note 701."])
        for name, write in WRITES.items():
            for _ in range(20):
                status, response = node.call("notes", "write", {**write, "timeout_ms": 30000})
                if status == 200 or "damaged" in str(response):
                    break
            if status != 200:
                return f"{name} got {response}"
        request = {"ids": ["700", "701"], "consistency": "strong"}
        rows = node.retry_request("POST", "/v1/collections/notes/get", request, (503,))["rows"]
        texts = [row["attributes"]["text"] for row in rows]
        return None if texts == ["new", "new"] else f"the texts are {texts}"


run_check(find_bug)
