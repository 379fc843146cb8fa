"""A worker hangs if it is forked without hooks while a client thread awaits the interpreter lock.

The script calls fork(2) through ctypes, which skips Python's fork hooks, outside of uWSGI.
--control uses os.fork, which runs them.
"""

import ctypes
import functools
import operator
import os
import signal

import tidegate
from cluster_harness import Cluster, wait_until
from limits_support import IS_CONTROL, get_port, run_check

LOCK_HOLD_MICROSECONDS = 50_000


def fork_worker() -> int:
    """Holds the interpreter lock, as a slow native call does, and forks without releasing it."""
    libc = ctypes.PyDLL(None)
    hold_lock = functools.partial(libc.usleep, LOCK_HOLD_MICROSECONDS)
    # map runs no bytecode between the calls, so the interpreter cannot switch threads there.
    _, process_id = map(operator.call, [hold_lock, os.fork if IS_CONTROL else libc.fork])
    assert process_id >= 0, "fork failed"
    return int(process_id)


def find_bug() -> str | None:
    with Cluster(get_port(17600), 3) as cluster:
        cluster.nodes[0].create_collection("notes", 2)
        for attempt in range(1, 101):
            with tidegate.Client(cluster.nodes[0].url) as client:
                client.create_session().upsert("notes", ["parent"], [[1, 2]])
                process_id = fork_worker()
                if process_id == 0:
                    try:
                        client.create_session().upsert("notes", ["worker"], [[1, 2]])
                        os._exit(0)
                    finally:
                        os._exit(1)
                options = os.WEXITED | os.WNOHANG | os.WNOWAIT
                if not wait_until(functools.partial(os.waitid, os.P_PID, process_id, options), 30):
                    os.kill(process_id, signal.SIGKILL)
                    return f"the worker of fork {attempt} did not exit within 30 s"
                assert os.waitpid(process_id, 0)[1] == 0, "the worker's write failed"
        return None


run_check(find_bug)
