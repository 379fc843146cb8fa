"""Fills a node with generated collections and rows."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Node, wait_until
from membership_support import get_status

BATCH_LENGTH = 5000
CLIENT_COUNT = 16


def create_collections(node: Node, collection_count: int) -> list[str]:
    """Create `collection_count` collections of 2 dimensions, and return their names."""
    names = [f"tenant-{index}" for index in range(collection_count)]
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(lambda name: node.create_collection(name, 2), names))
    return names


def load_rows(
    node: Node,
    collection: str,
    dimension: int,
    row_count: int,
    create_attributes: Callable[[int], dict[str, int]] = lambda _: {},
) -> None:
    """Upsert the ids below `row_count`, and wait for at most 30 s until they are indexed."""
    generator = random.Random(1)
    for first_id in range(0, row_count, BATCH_LENGTH):
        upserts = [
            {
                "id": str(row_id),
                "vector": list(generator.randbytes(dimension)),
                "attributes": create_attributes(row_id),
            }
            for row_id in range(first_id, min(first_id + BATCH_LENGTH, row_count))
        ]
        node.write_rows(collection, {"upserts": upserts})

    def is_indexed() -> bool:
        indexes = get_status(node).get("indexes", [])
        return bool(indexes) and all(index["backlog_rows"] == 0 for index in indexes)

    wait_until(is_indexed)
