"""Shared helpers of the scripts that change stored rows."""

import pathlib
import struct
import sys

from cluster_harness import Node

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000
VECTOR = [1.25, 2.5, 3.75, 5.0]
CRC32_POLYNOMIAL = bytes([0x41, 0x06, 0x71, 0xDB, 0x01])


def damage_logged_vector(node: Node) -> None:
    damage_stored_vector(node, "log/*.wal")


def damage_stored_vector(node: Node, path_pattern: str) -> None:
    """XOR with the generator polynomial changes no CRC-32 that covers these bytes."""
    pattern = struct.pack("<4f", *VECTOR)
    paths = pathlib.Path(node.directory).glob(path_pattern)
    path = next(path for path in paths if pattern in path.read_bytes())
    content = bytearray(path.read_bytes())
    for index, mask in enumerate(CRC32_POLYNOMIAL, content.find(pattern) + 2):
        content[index] ^= mask
    path.write_bytes(content)


def read_vector(node: Node) -> list[float] | None:
    status, body = node.call("notes", "get", {"ids": ["note"], "consistency": "strong"})
    return body["rows"][0]["vector"] if status == 200 else None
