"""A replica repeats the result that its damaged rows gave in a dispute, after their repair.

r1 is down, and r2 replays a log entry with a damaged attribute. A delete by filter removes that row on
r0 but not on r2. The row is then deleted by id, which repairs r2. Once r2 leads, the first write is
repeated. `--replay` damages the entry after both deletes, so that no comparison finds a difference.
`--control` leaves the log of r2 intact.
"""

import pathlib
import signal
import sys
import time
import traceback

from checksum_support import IS_CONTROL, VECTOR
from cluster_harness import Cluster, Node, create_request_id, wait_until
from membership_support import find_leader, get_status, wait_until_voting

IS_REPLAY = "--replay" in sys.argv
TEXT = "a" * 40
# XOR with this multiple of the generator polynomial changes no CRC-32, and keeps text ASCII.
MASK = bytes.fromhex("010000000000010000010100000000000100000001010100010100010100010101")


def restart_with_damaged_log(node: Node) -> None:
    node.stop()
    if not IS_CONTROL:
        paths = pathlib.Path(node.directory, "log").glob("*.wal")
        path = next(path for path in paths if TEXT.encode() in path.read_bytes())
        content = bytearray(path.read_bytes())
        for index, mask in enumerate(MASK, content.index(TEXT.encode())):
            content[index] ^= mask
        path.write_bytes(content)
    node.start()
    assert wait_until_voting([node])


def wait_for_checksum_state(node: Node, expected: str) -> None:
    assert wait_until(lambda: get_status(node).get("checksum", {}).get("state") == expected)


def elect_leader(nodes: list[Node], expected: Node) -> None:
    for _ in range(20):
        assert wait_until_voting(nodes)
        time.sleep(1)
        leader = find_leader(nodes)
        if leader is expected:
            return
        if leader:
            leader.stop(signal.SIGTERM)
            leader.start()
    raise AssertionError(f"{expected.url} did not become the leader")


def check_bug() -> bool:
    with Cluster(11000, 3, arguments=["--threads", "2"]) as cluster:
        intact, absent, damaged = cluster.nodes
        intact.create_collection("notes", 4)
        row = {"id": "note", "vector": VECTOR, "attributes": {"text": TEXT}}
        intact.write_rows("notes", {"upserts": [row]})
        time.sleep(3)
        if not IS_REPLAY:
            absent.stop(signal.SIGTERM)
            restart_with_damaged_log(damaged)
            wait_for_checksum_state(damaged, "consistent" if IS_CONTROL else "disputed")
            elect_leader([intact, damaged], intact)
        write = {"delete_filter": {"text": TEXT}, "request_id": create_request_id()}
        is_disputed = not (IS_REPLAY or IS_CONTROL)
        if is_disputed:
            wait_for_checksum_state(intact, "disputed")
            # A disputed leader applies both writes, but cannot tell their `deleted_count`.
            for body in [write, {"deletes": ["note"]}]:
                status, response = intact.call("notes", "write", {"timeout_ms": 50000, **body})
                assert status == 504 and "disputed" in str(response), (status, response)
        else:
            first = intact.write_rows("notes", write)
            assert first["deleted_count"] == 1, first
            intact.write_rows("notes", {"deletes": ["note"]})
        if IS_REPLAY:
            time.sleep(3)
            restart_with_damaged_log(damaged)
        else:
            wait_for_checksum_state(damaged, "consistent")
            absent.start()
        elect_leader(cluster.nodes, damaged)
        repeat = intact.write_rows("notes", write)
        print("deleted_count of the repeat:", repeat["deleted_count"])
        return bool(repeat["deleted_count"] != 1)


try:
    sys.exit(int(check_bug()))
except Exception:
    traceback.print_exc()
    sys.exit(2)
