"""Helpers of the scripts that damage record files."""

import pathlib
import random
import struct
import subprocess
import sys

from cluster_harness import BINARY, Cluster, Node, wait_until

IS_CONTROL = "--control" in sys.argv
LONG_DIMENSION = 264


def create_vector(index: int) -> list[int]:
    generator = random.Random(index)
    return [generator.randrange(100) for _ in range(LONG_DIMENSION)]


def encode_vector(index: int) -> bytes:
    return struct.pack(f"<{LONG_DIMENSION}f", *create_vector(index))


def upsert_vectors(node: Node, collection: str, indexes: range) -> None:
    for start in range(0, len(indexes), 500):
        batch = indexes[start : start + 500]
        upserts = [{"id": str(index), "vector": create_vector(index)} for index in batch]
        node.write_rows(collection, {"upserts": upserts})


def save_records(node: Node) -> None:
    """A purge writes the rows of every node to their files."""
    subprocess.run([BINARY, "purge", "--url", node.url], check=True, capture_output=True)


def damage_records(node: Node, contents: list[bytes]) -> None:
    """Flips a bit of each of contents that the record files of node have, except with --control."""
    damaged_count = 0
    for path in pathlib.Path(node.directory).rglob("*.records"):
        stored = path.read_bytes()
        with path.open("r+b") as file:
            for offset in filter(lambda offset: offset >= 0, map(stored.find, contents)):
                file.seek(offset)
                file.write(bytes([stored[offset] ^ (not IS_CONTROL)]))
                damaged_count += 1
    assert damaged_count, "no record has the content"


def get_applied_timestamp(node: Node) -> int:
    """Returns 0 if the node does not answer."""
    status = node.get_status()
    return int(status.get("applied_timestamp", 0)) if isinstance(status, dict) else 0


def has_restarted(node: Node) -> bool:
    return "restarting the process" in pathlib.Path(node.log_path).read_text()


def save_notes(node: Node) -> None:
    """Writes 1,000 rows with long strings to record files, and truncates the log."""
    node.create_collection("notes", 2)
    rows = [
        {"id": str(index), "vector": [index, 1], "attributes": {"text": f"note {index}." * 60}}
        for index in range(1000)
    ]
    node.write_rows("notes", {"upserts": rows})
    save_records(node)


def damage_note(directory: str) -> None:
    """Damages the string of row 700, also with --control."""
    for path in pathlib.Path(directory, "rows").glob("*.records"):
        with path.open("r+b") as file:
            if (offset := file.read().find(b"note 700.")) >= 0:
                file.seek(offset)
                file.write(b"m")


def delete_note(node: Node, row_id: str) -> bool:
    return bool(node.call("notes", "write", {"deletes": [row_id], "timeout_ms": 2000})[0] == 200)


def replay_filter_delete(port: int, delete_filter: object) -> str | None:
    """Makes a single node with a damaged string replay a delete that has no stored result."""
    with Cluster(port) as cluster:
        node, rows = cluster.nodes[0], pathlib.Path(cluster.nodes[0].directory, "rows")
        settings = {"dimension": 2, "metric": "l2", "text_attributes": ["text"]}
        node.retry_request("PUT", "/v1/collections/notes", settings, (429, 503, 504))
        save_notes(node)
        node.write_rows("notes", {"delete_filter": delete_filter})
        # A later entry stores that the delete has committed, so its replay precedes the indexes.
        for _ in range(3):
            node.write_rows("notes", {"deletes": ["3"]})
        node.stop()
        (rows / "results-end").unlink()
        damage_records(node, [b"note 700."])
        node.start()
        marker = rows / "checksum-load-mismatch"
        assert wait_until(lambda: marker.exists() or node.is_ready(), 90)
        return "the node has a load mismatch" if marker.exists() else None
