"""A backup continues only on the nodes that were members when it began.

A node joins a single one during a backup, which is then removed and stopped. The backup must learn
of the new member while the old one still answers. With --control, it joins before the backup.
"""

import contextlib
import subprocess
from pathlib import Path

from cluster_harness import BINARY, wait_until
from limits_support import IS_CONTROL, run_check
from membership_support import create_nodes, run_command, set_seeds

FIRST_PORT, TIMEOUT_SECONDS = 27670, 90


def has_connection(pid: int, port: int) -> bool:
    """Returns whether the process `pid` has a TCP socket whose peer has `port`."""
    rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()]
    sockets = {f"socket:[{row[9]}]" for row in rows if row[2].endswith(f":{port:04X}")}
    with contextlib.suppress(FileNotFoundError):
        return any(str(path.readlink()) in sockets for path in Path(f"/proc/{pid}/fd").iterdir())
    return False


def find_bug() -> str | None:
    with create_nodes(FIRST_PORT, 2) as nodes:
        old, new = nodes
        old.start()
        assert wait_until(old.is_ready)
        old.create_collection("notes", 2)
        for batch in range(8):
            row = {"vector": [1, 2], "attributes": {"text": "x" * 50_000}}
            old.write_rows(
                "notes", {"upserts": [{"id": f"{batch}-{i}", **row} for i in range(100)]}
            )
        old.stop()
        for node in nodes:
            set_seeds(node, nodes)
            node.start()
        assert wait_until(old.is_ready)
        if IS_CONTROL:
            assert run_command(old, "member", "add", new.url)
        command = [BINARY, "backup", "-", "--url", old.url]
        backup = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        assert backup.stdout and backup.stdout.read(1)
        if not IS_CONTROL:
            assert run_command(old, "member", "add", new.url)
            if not wait_until(lambda: has_connection(backup.pid, new.port)):
                backup.kill()
                return "the backup has not learned of the new member"
        assert run_command(old, "member", "remove", "r0")
        old.stop()
        message = backup.communicate(timeout=TIMEOUT_SECONDS)[1].decode()
        print(message)
        assert new.is_ready()
        return "the backup has not continued on the new member" if backup.returncode else None


run_check(find_bug)
