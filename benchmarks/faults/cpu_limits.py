"""Takes CPU time from nodes: by an emulated cgroup quota, or by busy loops on their cores."""

import contextlib
import multiprocessing
import os
import signal
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path

PERIOD_SECONDS = 0.1
QUOTA_PATH = Path("/sys/fs/cgroup/cpu.max")
NAMESPACE_VARIABLE = "TIDEGATE_HAS_EMULATED_CGROUP"


def enter_mount_namespace() -> None:
    """Restart the script with a private, empty /sys/fs/cgroup. This needs root."""
    if NAMESPACE_VARIABLE not in os.environ:
        script = f'mount -t tmpfs none {QUOTA_PATH.parent} && exec "$@"'
        command = ["unshare", "--mount", "sh", "-c", script, "sh", sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {NAMESPACE_VARIABLE: "1"})


@contextlib.contextmanager
def run_in_process(function: Callable[..., None], *arguments: object) -> Iterator[None]:
    """Run `function` in another process until the block ends."""
    process = multiprocessing.get_context("spawn").Process(target=function, args=arguments)
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def occupy_core(core: int) -> None:
    os.sched_setaffinity(0, [core])
    while True:
        pass


def enforce_quota(pid: int, quota_cores: float) -> None:
    """Stop `pid` for the rest of each period in which it has used its quota."""
    # Linux's encoding of the result of clock_getcpuclockid(3).
    cpu_clock = (~pid << 3) | 2
    while True:
        period_end = time.monotonic() + PERIOD_SECONDS
        max_cpu_seconds = time.clock_gettime(cpu_clock) + quota_cores * PERIOD_SECONDS
        while time.monotonic() < period_end:
            if time.clock_gettime(cpu_clock) >= max_cpu_seconds:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(0.001)
        os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def emulate_quota(pid: int, quota_cores: float) -> Iterator[None]:
    """Show `pid` a quota and enforce it. Call `enter_mount_namespace` before starting `pid`."""
    assert NAMESPACE_VARIABLE in os.environ
    period_micros = round(PERIOD_SECONDS * 1e6)
    QUOTA_PATH.write_text(f"{round(quota_cores * period_micros)} {period_micros}\n")
    try:
        with run_in_process(enforce_quota, pid, quota_cores):
            yield
    finally:
        os.kill(pid, signal.SIGCONT)
