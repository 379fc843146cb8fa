"""Shared helpers of the scripts for file import and the Python client."""

import sys
from typing import Any

from cluster_harness import Cluster

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000


def get_rows(
    cluster: Cluster, collection: str, ids: list[str], **options: object
) -> dict[str, dict[str, Any]]:
    """Returns the live rows among ids, by id."""
    status, response = cluster.nodes[0].call(
        collection, "get", {"ids": ids, "consistency": "strong", **options}
    )
    assert status == 200, (status, response)
    return {row["id"]: row for row in response["rows"]}
