"""`import` cannot overwrite a row whose record is damaged, and stops at that batch.

A single node has 200 rows of dimension 384, and two bytes of one stored vector change on disk. The
operator repeats the import, because the node's log says "delete or overwrite the row". The failing
run takes about 100 s. With --control nothing is damaged.
"""

import json
import pathlib
import random
import signal
import struct
import subprocess

from cluster_harness import BINARY, Cluster, wait_until
from limits_support import IS_CONTROL, get_port, run_check

ROW_COUNT, DAMAGED_INDEX, MARKER = 200, 57, 7777.5


def damage_record(data_directory: str) -> None:
    pattern = struct.pack("<2f", DAMAGED_INDEX, MARKER)
    paths = pathlib.Path(data_directory).glob("rows/*.records")
    path = next(path for path in paths if pattern in path.read_bytes())
    with path.open("r+b") as file:
        file.seek(path.read_bytes().find(pattern) + 20)
        file.write(b"\x55\x55")


def find_bug() -> str | None:
    with Cluster(get_port(27110)) as cluster:
        node, input_path = cluster.nodes[0], f"{cluster.directory}/notes.jsonl"
        with open(input_path, "w") as file:
            for index in range(ROW_COUNT):
                vector = [index, MARKER, *(random.random() for _ in range(382))]
                print(json.dumps({"id": str(index), "vector": vector}), file=file)
        command = [BINARY, "import", input_path, "--collection", "notes", "--metric", "l2"]
        command += ["--url", node.url]
        subprocess.run(command, check=True)
        # A purge writes the rows to their files, and a restart drops the copies in memory.
        subprocess.run([BINARY, "purge", "--url", node.url], check=True)
        node.stop(signal.SIGTERM)
        node.start()
        assert wait_until(node.is_ready)
        assert node.call("notes", "search", {"vector": vector, "k": 1})[0] == 200
        request = {"ids": [str(DAMAGED_INDEX)], "consistency": "strong"}
        if not IS_CONTROL:
            damage_record(node.directory)
            assert node.call("notes", "get", request)[0] == 503
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        if result.returncode or node.call("notes", "get", request)[0] != 200:
            return f"the row is still damaged; status {result.returncode}: {result.stderr.strip()}"
    return None


run_check(find_bug)
