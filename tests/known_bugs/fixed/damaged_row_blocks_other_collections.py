"""While an index waits for a damaged row that no peer has, other collections cannot be searched.

One vector is damaged on all three replicas, and their saved indexes are removed. A backup must then
fail, and an overwrite of the row must restart no process. With --control nothing is damaged.
"""

import shutil
import signal
import subprocess

from cluster_harness import BINARY, Cluster, Node, wait_until
from limits_support import run_check
from record_support import (
    IS_CONTROL,
    create_vector,
    damage_records,
    encode_vector,
    has_restarted,
    save_records,
    upsert_vectors,
)


def can_find_row(node: Node, collection: str, index: int) -> bool:
    request = {"vector": create_vector(index), "k": 1, "consistency": "strong", "on_lag": "wait"}
    status, response = node.call(collection, "search", request)
    assert status != 200 or response["hits"][0]["id"] == str(index), response
    return status == 200


def find_bug() -> str | None:
    with Cluster(27130, 3) as cluster:
        nodes = cluster.nodes
        for collection, indexes in [("damaged", range(200)), ("intact", range(200, 400))]:
            nodes[0].create_collection(collection, len(create_vector(0)))
            upsert_vectors(nodes[0], collection, indexes)
        save_records(nodes[0])
        for node in nodes:
            node.stop(signal.SIGTERM)
            damage_records(node, [encode_vector(7)])
            shutil.rmtree(f"{node.directory}/indexes")
        for node in nodes:
            node.start()
        if not wait_until(lambda: all(can_find_row(node, "intact", 207) for node in nodes), 60):
            return "searches of the intact collection fail"
        command = [BINARY, "backup", f"{cluster.directory}/backup", "--url", nodes[0].url]
        if (subprocess.run(command, timeout=120).returncode == 0) != IS_CONTROL:
            return "the result of the backup is wrong"
        upsert_vectors(nodes[0], "damaged", range(7, 8))
        if not wait_until(lambda: all(can_find_row(node, "damaged", 7) for node in nodes), 60):
            return "searches fail after the overwrite"
        return "a process has restarted" if any(map(has_restarted, nodes)) else None


run_check(find_bug)
