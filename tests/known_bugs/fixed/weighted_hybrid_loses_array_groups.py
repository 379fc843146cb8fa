"""A grouped hybrid search with weight 1 returns fewer than k groups if the nearest rows have arrays.

All rows with the query's word have the tag "billing", which is the second tag of the nearest rows.
With --control, those rows have no second tag.
"""

from cluster_harness import Cluster
from limits_support import IS_CONTROL, run_check

PORT, RETRIED_STATUSES, GROUP_COUNT = 12000, (429, 503), 5


def create_row(row_id: str, position: float, tags: list[str], body: str) -> dict:
    return {"id": row_id, "vector": [position], "attributes": {"tags": tags, "body": body}}


def find_bug() -> str | None:
    rows = []
    for index in range(50):
        tags = [f"near-{index}"] if IS_CONTROL else [f"near-{index}", "billing"]
        rows.append(create_row(f"near-{index}", index, tags, "hello"))
        rows.append(create_row(f"far-{index}", 100 + index, [f"far-{index}"], "hello"))
        rows.append(create_row(f"match-{index}", 500 + index, ["billing"], "refund" + " x" * index))
    with Cluster(PORT) as cluster:
        node = cluster.nodes[0]
        settings = {"dimension": 1, "metric": "l2", "text_attributes": ["body"]}
        node.retry_request("PUT", "/v1/collections/notes", settings, RETRIED_STATUSES)
        search = {
            "vector": [0],
            "text": {"query": "refund", "weight": 1},
            "k": GROUP_COUNT,
            "group_by": "tags",
            "exact": True,
            "token": node.write_rows("notes", {"upserts": rows})["token"],
        }
        path = "/v1/collections/notes/search"
        hits = node.retry_request("POST", path, search, RETRIED_STATUSES)["hits"]
    print([(hit["id"], hit["score"]) for hit in hits])
    return None if len(hits) == GROUP_COUNT else f"{len(hits)} of {GROUP_COUNT} groups"


run_check(find_bug)
