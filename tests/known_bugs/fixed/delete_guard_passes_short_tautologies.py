"""Short filters that every possible row matches pass the guard of deletes.

With --control, the filter is one that the guard recognizes.
"""

from cluster_harness import Cluster
from limits_support import IS_CONTROL, run_check

FIRST_PORT = 12000
CONTROL_FILTERS = [{"$or": [{"a": {"$ne": True}}, {"a": True}]}]
FILTERS = [
    {"$or": [{"a": {"$not": {"$gt": False}}}, {"a": True}]},
    {"$or": [{"a": {"$not": {"$match": "refund"}}}, {"a": {"$gte": ""}}]},
    {"$or": [{"a": {"$ne": ["x", "y"]}}, {"a": "x"}]},
    {"$or": [{"a": {"$ne": "refund"}}, {"a": {"$match": "refund"}}]},
]


def find_bug() -> str | None:
    with Cluster(FIRST_PORT) as cluster:
        [node] = cluster.nodes
        node.create_collection("notes", 1)
        for delete_filter in CONTROL_FILTERS if IS_CONTROL else FILTERS:
            body = {"delete_filter": delete_filter, "timeout_ms": 50_000}
            status, response = node.call("notes", "write", body)
            if status != 400:
                assert status in (200, 503), response
                return f"{delete_filter} passed the guard"
    return None


run_check(find_bug)
