"""A repaired replica answers a repeated request_id with the result that its damaged rows gave.

r1 is down and r2 has a load mismatch in one attribute. A delete by filter removes that row on r0 but not
on r2. The row is then deleted by id, which repairs r2. Once r2 leads, the first write is repeated.
`--control` leaves the rows of r2 intact.
"""

import pathlib
import signal
import sys
import time
import traceback
import uuid

from checksum_support import IS_CONTROL, VECTOR
from cluster_harness import Cluster, wait_until

TEXT = "a" * 40
# XOR with this multiple of the generator polynomial changes no CRC-32, and keeps text ASCII.
MASK = bytes.fromhex("010000000000010000010100000000000100000001010100010100010100010101")


def create_request_id() -> str:
    random_bits = uuid.uuid4().int & (1 << 76) - 1
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | random_bits))


def check_bug() -> bool:
    with Cluster(11000, 3, arguments=["--threads", "2"]) as cluster:
        intact, absent, damaged = cluster.nodes
        intact.create_collection("notes", 4)
        row = {"id": "note", "vector": VECTOR, "attributes": {"text": TEXT}}
        intact.write_rows("notes", {"upserts": [row]})
        time.sleep(3)
        absent.stop(signal.SIGTERM)
        damaged.stop(signal.SIGTERM)
        if not IS_CONTROL:
            (path,) = pathlib.Path(damaged.directory, "rows").glob("*.rows")
            content = bytearray(path.read_bytes())
            for index, mask in enumerate(MASK, content.index(TEXT.encode())):
                content[index] ^= mask
            path.write_bytes(content)
        damaged.start()
        time.sleep(5)
        write = {"delete_filter": {"text": TEXT}, "request_id": create_request_id()}
        first = intact.write_rows("notes", write)
        intact.write_rows("notes", {"deletes": ["note"]})
        assert wait_until(damaged.is_ready)
        absent.start()
        assert wait_until(absent.is_ready)
        for _ in range(20):
            leader_id = damaged.get_status().get("leader_id")
            if leader_id == "r2":
                break
            if leader_id:
                leader = cluster.nodes[int(leader_id[1:])]
                leader.stop(signal.SIGTERM)
                leader.start()
                assert wait_until(leader.is_ready)
            time.sleep(1)
        assert leader_id == "r2"
        repeat = intact.write_rows("notes", write)
        print("deleted_count:", first["deleted_count"], "then", repeat["deleted_count"])
        return first["deleted_count"] != repeat["deleted_count"]


try:
    sys.exit(int(check_bug()))
except Exception:
    traceback.print_exc()
    sys.exit(2)
