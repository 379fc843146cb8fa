"""A record whose change keeps its CRC-32 is served until the background verification reaches it.

The change is constructed: a random one keeps the CRC-32 once in 2^32 times. With --control nothing
changes.
"""

import pathlib

from checksum_support import CRC32_POLYNOMIAL
from cluster_harness import Cluster
from limits_support import run_check
from record_support import IS_CONTROL, create_vector, encode_vector, save_records, upsert_vectors


def find_bug() -> str | None:
    with Cluster(27160) as cluster:
        node, content = cluster.nodes[0], encode_vector(7)
        node.create_collection("notes", len(create_vector(0)))
        upsert_vectors(node, "notes", range(10))
        save_records(node)
        path = next(pathlib.Path(node.directory).glob("rows/*.records"))
        with path.open("r+b") as file:
            file.seek(path.read_bytes().index(content))
            if not IS_CONTROL:
                file.write(bytes(byte ^ mask for byte, mask in zip(content, CRC32_POLYNOMIAL)))
        status, response = node.call("notes", "get", {"ids": ["7"], "consistency": "strong"})
        is_wrong = status == 200 and response["rows"][0]["vector"] != create_vector(7)
        return "a get has returned the changed vector" if is_wrong else None


run_check(find_bug)
