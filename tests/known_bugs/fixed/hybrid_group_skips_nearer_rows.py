"""An exact grouped hybrid search with weight 0 fills a group with far rows that have the query's word.

A later round of the vector ranking finds the group "far". With --control, that row is in the group "a".
"""

from cluster_harness import Cluster
from limits_support import IS_CONTROL, run_check

RETRIED_STATUSES = (429, 503, 504)


def create_row(position: int) -> dict:
    group = "b" if position in (3, 500, 501, 800, 801) else "a"
    if position == 999 and not IS_CONTROL:
        group = "far"
    body = "refund" if position in (800, 801) else "hello"
    return {"id": str(position), "vector": [position], "attributes": {"g": group, "body": body}}


def find_bug() -> str | None:
    with Cluster(12000) as cluster:
        node = cluster.nodes[0]
        settings = {"dimension": 1, "metric": "l2", "text_attributes": ["body"]}
        node.retry_request("PUT", "/v1/collections/notes", settings, RETRIED_STATUSES)
        search = {
            "vector": [0],
            "text": {"query": "refund", "weight": 0},
            "k": 3,
            "group_by": "g",
            "group_size": 3,
            "exact": True,
            "token": node.write_rows("notes", {"upserts": [*map(create_row, range(1000))]})[
                "token"
            ],
        }
        path = "/v1/collections/notes/search"
        hits = node.retry_request("POST", path, search, RETRIED_STATUSES)["hits"]
    print([(hit["id"], hit["score"]) for hit in hits])
    ids = [hit["id"] for hit in hits if hit["attributes"]["g"] == "b"]
    return None if ids == ["3", "500", "501"] else f"the group b has the rows {ids}"


run_check(find_bug)
