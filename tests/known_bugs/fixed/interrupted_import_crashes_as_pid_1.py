"""As the first process of a container, an interrupted import dies of SIGSEGV.

With --control, the import has no PID namespace of its own.
"""

import os
import signal
import subprocess

from cluster_harness import BINARY, Cluster
from import_support import FIRST_PORT, IS_CONTROL
from limits_support import run_check


def find_bug() -> str | None:
    with Cluster(FIRST_PORT) as cluster:
        prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork"]
        command = [*prefix, BINARY, "import", "-", "--collection", "notes", "--url", cluster.seeds]
        with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True) as process:
            assert process.stdin
            # The lines exceed the buffer of the pipe, and an import handles signals before it reads.
            process.stdin.write(b"\n" * (1 << 20))
            process.stdin.flush()
            os.killpg(process.pid, signal.SIGTERM)
            exit_code = process.wait(60)
    expected = -signal.SIGTERM if IS_CONTROL else 128 + signal.SIGTERM
    return None if exit_code == expected else f"the exit code is {exit_code}"


run_check(find_bug)
