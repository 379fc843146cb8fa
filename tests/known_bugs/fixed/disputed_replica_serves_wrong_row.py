"""A replica with a wrong row, or one of its index nodes, serves it in a dispute.

r1 is down, and r2 replays a log entry with damage that keeps its CRC. Every node must then refuse
that collection and serve the other one, until an overwrite ends the dispute. --unsharded starts no
index nodes.
"""

import json
import signal
import subprocess
import sys

from checksum_support import FIRST_PORT, VECTOR, damage_logged_vector, read_vector
from cluster_harness import BINARY, Cluster, Node, wait_until
from limits_support import run_check
from membership_support import get_status, wait_until_voting

IS_SHARDED = "--unsharded" not in sys.argv
SEARCH = {"vector": VECTOR, "k": 1}
READS = [
    ("get", {"ids": ["note"]}),
    ("scan", {}),
    ("count", {}),
    ("search", SEARCH),
    ("search", {**SEARCH, "exact": True}),
    ("search", {"id": "note", "k": 1}),
]


def list_statuses(nodes: list[Node], collection: str, timeout_ms: int) -> set[int]:
    return {
        node.call(collection, operation, {**body, "timeout_ms": timeout_ms})[0]
        for node in nodes
        for operation, body in READS
    }


def export_vector(node: Node, *arguments: str) -> list[float] | None:
    command = [BINARY, "export", "-", "--collection", "notes", "--url", node.url, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return json.loads(result.stdout)["vector"] if result.returncode == 0 else None


def write_note(node: Node, collection: str, vector: list[float]) -> None:
    write = {"upserts": [{"id": "note", "vector": vector}]}
    node.retry_request("POST", f"/v1/collections/{collection}/write", write, (429, 503, 504))


def find_bug() -> str | None:
    with Cluster(FIRST_PORT, 3, 3 * IS_SHARDED, ["--threads", "2"]) as cluster:
        intact, absent, damaged = cluster.nodes
        for name in ["notes", "others"]:
            intact.create_collection(name, 4)
        if IS_SHARDED:
            assert cluster.set_shards({"shards": 1}, 120), "the layout did not settle"
        absent.stop(signal.SIGTERM)
        # The only other voter must have flushed an acknowledged write.
        write_note(intact, "notes", VECTOR)
        write_note(intact, "others", [1.0] * 4)
        assert wait_until(lambda: read_vector(damaged) == VECTOR)
        damaged.stop()
        damage_logged_vector(damaged)
        damaged.start()
        assert wait_until_voting([damaged], 60)

        def is_disputed(node: Node) -> bool:
            return bool(get_status(node).get("checksum", {}).get("state") == "disputed")

        assert wait_until(lambda: is_disputed(damaged) and is_disputed(intact))
        nodes = [intact, damaged, *cluster.index_nodes]
        if not wait_until(lambda: list_statuses(nodes, "notes", 100) == {503}, 20):
            return f"the disputed collection is served; the vector is {read_vector(damaged)}"
        if not wait_until(lambda: list_statuses(nodes, "others", 2000) == {200}):
            return "a collection with equal rows is refused"
        if list_statuses(nodes, "notes", 100) != {503} or any(map(export_vector, nodes)):
            return "the disputed collection is served once the dispute is limited to it"
        delete = {"deletes": ["absent"]}
        if intact.call("notes", "write", delete)[0] == 200:
            return "a write reports a deleted_count from disputed rows"
        intact.write_rows("others", delete)
        assert wait_until(lambda: damaged.send_request("GET", "/v1/collections/notes")[0] == 200)
        assert wait_until(lambda: export_vector(intact, "--allow-disputed") == VECTOR)
        assert wait_until(lambda: export_vector(damaged, "--allow-disputed") not in (None, VECTOR))

        write_note(intact, "notes", VECTOR)
        if not wait_until(lambda: list_statuses(nodes, "notes", 2000) == {200}):
            return "the collection is refused after the dispute"
        for node in nodes:
            hit = node.retry_request("POST", "/v1/collections/notes/search", SEARCH, (503,))
            if hit["hits"][0]["score"] != 0:
                return f"{node.url} serves the wrong row after the dispute"
    return None


run_check(find_bug)
