"""After other traffic, queries whose best hit lies apart have a recall below 0.95 at k = 1.

The earlier queries are close to stored rows. --control sends the hard queries from the start.
"""

import sys
import time
import traceback

import numpy as np
from node_harness import Node
from recall_support import (
    IS_CONTROL,
    PORT,
    Vectors,
    choose_rows,
    generate_unit_vectors,
    generator,
    measure_recall,
    search_ids,
)


def reproduce_bug() -> bool:
    templates, unrelated_rows = generate_unit_vectors(100), generate_unit_vectors(100_000)
    template_rows = choose_rows(templates, 100_000) + generate_unit_vectors(100_000) / 5

    def generate_queries(count: int) -> Vectors:
        weights = generator.uniform(0.7, 1.1, (count, 1)).astype(np.float32)
        return choose_rows(unrelated_rows, count) + weights * choose_rows(templates, count)

    node = Node(port=PORT)
    vectors = generator.permutation(np.concatenate([unrelated_rows, template_rows]))
    node.import_vectors("notes", vectors, "cosine")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        query = (
            generate_queries(1)
            if IS_CONTROL
            else choose_rows(vectors, 1) + generate_unit_vectors(1) / 10
        )
        search_ids(node, query[0], k=1)
    recalls = [measure_recall(node, generate_queries(1_000), k=1) for _ in range(3)]
    print(f"recall@1 of each 1,000 searches: {recalls}")
    return min(recalls) < 0.95


if __name__ == "__main__":
    try:
        sys.exit(int(reproduce_bug()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
