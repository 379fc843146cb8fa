"""A hybrid search with weight 1 fills a group with rows that lack the query's word.

The group has further rows with that word. With --control, the rows that lack it are far from the
query's vector, which has weight 0.
"""

from cluster_harness import Cluster
from limits_support import IS_CONTROL, run_check

PORT, RETRIED_STATUSES = 12000, (429, 503)


def create_row(row_id: str, position: float, ticket: str, body: str) -> dict:
    return {"id": row_id, "vector": [position], "attributes": {"ticket": ticket, "body": body}}


def find_bug() -> str | None:
    rows = [create_row("best", 500, "A", "refund refund")]
    for index in range(2):
        rows.append(create_row(f"match-{index}", 500, "A", "refund" + " word" * 200))
        rows.append(create_row(f"unrelated-{index}", 900 if IS_CONTROL else 0, "A", "hello"))
    for index in range(60):
        rows.append(create_row(f"other-{index}", 1 + index, f"T{index}", "refund" + " x" * index))
    with Cluster(PORT) as cluster:
        node = cluster.nodes[0]
        settings = {"dimension": 1, "metric": "l2", "text_attributes": ["body"]}
        node.retry_request("PUT", "/v1/collections/notes", settings, RETRIED_STATUSES)
        search = {
            "vector": [0],
            "text": {"query": "refund", "weight": 1},
            "k": 1,
            "group_by": "ticket",
            "group_size": 3,
            "exact": True,
            "token": node.write_rows("notes", {"upserts": rows})["token"],
        }
        path = "/v1/collections/notes/search"
        hits = node.retry_request("POST", path, search, RETRIED_STATUSES)["hits"]
    print([(hit["id"], hit["score"]) for hit in hits])
    ids = [hit["id"] for hit in hits]
    return None if ids == ["best", "match-0", "match-1"] else f"the group has {ids}"


run_check(find_bug)
