"""A filter that every possible row matches passes the guard of deletes if it has 21 alternatives.

With --control it has 5.
"""

from cluster_harness import Cluster
from limits_support import IS_CONTROL, get_port, run_check

ROW_COUNT = 100


def find_bug() -> str | None:
    alternatives: list[object] = [
        {f"a{index}": 1, f"b{index}": 1} for index in range(2 if IS_CONTROL else 18)
    ]
    alternatives += [{"x": 1, "y": 1}, {"x": {"$ne": 1}}, {"y": {"$ne": 1}}]
    with Cluster(get_port(17600)) as cluster:
        [node] = cluster.nodes
        node.create_collection("notes", 2)
        rows = [{"id": str(index), "vector": [1, index]} for index in range(ROW_COUNT)]
        node.write_rows("notes", {"upserts": rows, "timeout_ms": 60_000})
        body = {"delete_filter": {"$or": alternatives}, "timeout_ms": 60_000}
        status, response = node.call("notes", "write", body)
        if status == 200:
            return f"the delete removed {response['deleted_count']} of {ROW_COUNT} rows"
        assert response["error"]["code"] == "INVALID_ARGUMENT", response
        return None


run_check(find_bug)
