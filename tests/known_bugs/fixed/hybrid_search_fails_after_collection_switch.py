"""A sharded hybrid search gets NOT_READY at once after an alias switch deletes the old collection.

The alias always denotes a collection with a text index. With --control, no collection is deleted.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Cluster, Node
from limits_support import IS_CONTROL, run_check

FIRST_PORT, THREAD_COUNT, DURATION_SECONDS, TIMEOUT_MS = 12000, 4, 10, 5000
RETRIED_STATUSES = (429, 503)
SETTINGS = {"dimension": 2, "metric": "l2", "text_attributes": ["body"]}
SEARCH = {"vector": [1, 1], "text": {"query": "refund"}, "k": 1, "timeout_ms": TIMEOUT_MS}


def switch_collection(node: Node, version: int) -> None:
    name = f"notes-{version}"
    node.retry_request("PUT", f"/v1/collections/{name}", SETTINGS, RETRIED_STATUSES)
    row = {"id": "note", "vector": [1, 1], "attributes": {"body": "refund"}}
    node.write_rows(name, {"upserts": [row]})
    node.retry_request("PUT", "/v1/aliases/notes", {"collection": name}, RETRIED_STATUSES)
    if version > 0 and not IS_CONTROL:
        path = f"/v1/collections/notes-{version - 1}"
        node.retry_request("DELETE", path, None, RETRIED_STATUSES)


def run_searches(node: Node, deadline: float) -> list[str]:
    """Returns the errors that arrived within half of TIMEOUT_MS. Some search must succeed."""
    errors, success_count = [], 0
    while (start_time := time.monotonic()) < deadline:
        status, response = node.call("notes", "search", SEARCH)
        elapsed_ms = 1000 * (time.monotonic() - start_time)
        success_count += status == 200 and [hit["id"] for hit in response["hits"]] == ["note"]
        if status == 503 and elapsed_ms < TIMEOUT_MS / 2:
            errors.append(f"{response['error']['message']} (after {elapsed_ms:.0f} ms)")
    assert errors or success_count > 0, "no search returned the row"
    return errors


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 1, 1) as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        node, version = cluster.nodes[0], 0
        switch_collection(node, version)
        assert cluster.set_shards({"shards": 1})
        deadline = time.monotonic() + DURATION_SECONDS
        futures = [executor.submit(run_searches, node, deadline) for _ in range(THREAD_COUNT)]
        while time.monotonic() < deadline:
            version += 1
            switch_collection(node, version)
            time.sleep(0.1)
        errors = [error for future in futures for error in future.result()]
    print(f"{len(errors)} searches failed during {version} switches")
    return errors[0] if errors else None


run_check(find_bug)
