"""Shared helpers of the scripts that change stored rows."""

import pathlib
import struct
import sys

from cluster_harness import Node

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000
VECTOR = [1.25, 2.5, 3.75, 5.0]
CRC32_POLYNOMIAL = bytes([0x41, 0x06, 0x71, 0xDB, 0x01])


def damage_vector(node: Node) -> None:
    damaged_count = 0
    for path in pathlib.Path(node.directory, "rows").glob("*.rows"):
        content = bytearray(path.read_bytes())
        offset = content.find(struct.pack("<4f", *VECTOR))
        if offset >= 0:
            for index, mask in enumerate(CRC32_POLYNOMIAL, offset + 2):
                content[index] ^= mask
            path.write_bytes(content)
            damaged_count += 1
    assert damaged_count, "no row file contains VECTOR"


def read_vector(node: Node) -> list[float] | None:
    status, body = node.call("notes", "get", {"ids": ["note"], "consistency": "strong"})
    return body["rows"][0]["vector"] if status == 200 else None
