"""Starts and stops the server and the monitor of one machine."""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from inventory import Machine, join_urls, select_role, wait_until


def spawn_process(command: list[str], pid_file: Path, log_file: Path) -> int:
    with log_file.open("a") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    pid_file.write_text(str(process.pid))
    return process.pid


def kill_process(pid_file: Path) -> None:
    pid = int(pid_file.read_text())
    pid_file.unlink()
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)
    # A process that has not been reaped keeps one task.
    wait_until(lambda: len(list(Path(f"/proc/{pid}/task").glob("*"))) <= 1, 60)


def clear_machine(directory: Path) -> None:
    """Kill the processes of an earlier run in `directory`, and delete its files."""
    for name in ("server.pid", "monitor.pid"):
        if (directory / "public" / name).exists():
            kill_process(directory / "public" / name)
    for name in ("public", "data"):
        shutil.rmtree(directory / name, ignore_errors=True)


def start_monitor(arguments: argparse.Namespace, own: Machine) -> None:
    script = str(Path(__file__).with_name("monitor.py"))
    command = [sys.executable, script, str(arguments.public_directory), str(own.port + 1)]
    spawn_process(command, arguments.public_directory / "monitor.pid", Path(os.devnull))


def start_server(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    command = [
        *(arguments.binary, "serve", f"--data-dir={arguments.directory / 'data'}"),
        *(f"--listen={arguments.listen_host}:{own.port}", f"--advertise-url={own.get_url()}"),
        *(f"--replica={own.replica}", f"--zone={own.get_zone()}"),
        f"--seeds={join_urls(select_role(machines, 'log'))}",
        *([f"--index-node={own.rank}"] if own.role == "index" else []),
    ]
    pid_file = arguments.public_directory / "server.pid"
    pid = spawn_process(command, pid_file, arguments.reports / "server.log")
    # Where a user process carries the machine's packets, a busy server must not starve it.
    with contextlib.suppress(OSError):
        Path(f"/proc/{pid}/autogroup").write_text(str(arguments.nice))
