"""While a damaged vector that no peer has is live, no shard copy can be built.

So searches fail in an intact collection too. With --control nothing is damaged.
"""

import pathlib
import shutil
import signal

from cluster_harness import Cluster, wait_until
from limits_support import run_check
from record_support import (
    create_vector,
    damage_records,
    encode_vector,
    save_records,
    upsert_vectors,
)

TIMEOUT_SECONDS = 10


def find_bug() -> str | None:
    with Cluster(27360, 1, 1) as cluster:
        node, index_node = cluster.nodes[0], cluster.index_nodes[0]
        for name, indexes in [("notes", range(100)), ("intact", range(100, 110))]:
            node.create_collection(name, len(create_vector(0)))
            upsert_vectors(node, name, indexes)
        assert cluster.set_shards({"shards": 1, "copies": 1}, 120)
        save_records(node)
        index_node.stop()
        shutil.rmtree(index_node.directory)
        node.stop(signal.SIGTERM)
        damage_records(node, [encode_vector(7)])
        node.start()
        index_node.start()

        def can_search() -> bool:
            request = {"vector": create_vector(100), "k": 1, "consistency": "strong"}
            return bool(node.call("intact", "search", request)[0] == 200)

        log_path = pathlib.Path(node.log_path)
        assert wait_until(lambda: "stays damaged" in log_path.read_text() or can_search(), 120)
        if wait_until(can_search, TIMEOUT_SECONDS):
            return None
        node.write_rows("notes", {"deletes": ["7"]})
        assert wait_until(can_search, 120)
        return "searches in the intact collection have failed until the damaged row was deleted"


run_check(find_bug)
