"""`cluster up` counts a non-voter in the majority that must run, so it waits forever after a
voter's exit has left no quorum.

--control leaves out `member add`.
"""

import glob
import os
import signal
import subprocess
import sys
import tempfile
import traceback

from cluster_harness import BINARY, Node, wait_until

IS_CONTROL = "--control" in sys.argv
FIRST_PORT = 12000


def list_child_ids(process_id: int) -> list[int]:
    paths = glob.glob(f"/proc/{process_id}/task/*/children")
    return sorted({int(child_id) for path in paths for child_id in open(path).read().split()})


def check_bug() -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as directory:
        founder = Node(f"{directory}/cluster/r0", FIRST_PORT)
        new_node = Node(
            f"{directory}/r2",
            FIRST_PORT + 2,
            ["--replica", "2", "--seeds", founder.url, "--enable-fault-injection"],
        )
        command = [
            BINARY,
            "cluster",
            "up",
            "--replicas",
            "2",
            "--data-dir",
            f"{directory}/cluster",
            "--base-port",
            str(FIRST_PORT),
        ]
        cluster_path = f"{directory}/cluster/cluster.json"
        supervisor = subprocess.Popen(command)
        try:
            assert wait_until(lambda: os.path.exists(cluster_path))
            if not IS_CONTROL:
                new_node.start()
                assert wait_until(
                    lambda: (
                        new_node.send_request("PUT", "/v1/faults", {"log_delay_ms": 60_000})[0]
                        == 200
                    )
                )
                founder.send_request(
                    "POST", "/v1/cluster/members", {"url": new_node.url}, timeout_seconds=2
                )
                new_node.stop()
                assert [member["is_voter"] for member in founder.get_status()["members"]] == [
                    True,
                    True,
                    False,
                ]
            supervisor.terminate()
            supervisor.wait()
            supervisor = subprocess.Popen(command)
            assert wait_until(lambda: len(list_child_ids(supervisor.pid)) == 2, 10, 0.001)
            os.kill(list_child_ids(supervisor.pid)[1], signal.SIGKILL)
            has_exited = wait_until(lambda: supervisor.poll() is not None, 35)
            return (
                not has_exited,
                f"one of two voters runs; the exit status of `cluster up` is {supervisor.poll()}",
            )
        finally:
            new_node.stop()
            supervisor.terminate()
            supervisor.wait()


if __name__ == "__main__":
    try:
        has_bug, message = check_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + message)
    sys.exit(int(has_bug))
