"""Starts and stops the server and the monitor of one machine."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from certificates import CERTIFICATE_FILE_NAME, KEY_FILE_NAME
from cluster import SETTINGS_FILE_NAME, Cluster
from inventory import Machine, wait_until

EXIT_TIMEOUT_SECONDS = 120


def find_process(directory: Path, name: str) -> int | None:
    """Return the id of the process `name` of the run in `directory`, if it is running."""
    with contextlib.suppress(OSError):
        pid = int((directory / f"{name}.pid").read_text())
        # The id of a process that has exited can belong to another program.
        if bytes(directory) in Path(f"/proc/{pid}/cmdline").read_bytes():
            return pid
    return None


def spawn_process(directory: Path, name: str, command: list[str], log_path: Path) -> int:
    with log_path.open("a") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    (directory / f"{name}.pid").write_text(str(process.pid))
    return process.pid


def stop_process(directory: Path, name: str, signal_number: int = signal.SIGKILL) -> None:
    pid = find_process(directory, name)
    if pid is None:
        return
    os.kill(pid, signal_number)

    def has_exited() -> bool:
        try:
            # A process that has not been reaped keeps one task.
            return (
                find_process(directory, name) is None and len(os.listdir(f"/proc/{pid}/task")) < 2
            )
        except OSError:
            return True

    wait_until(has_exited, EXIT_TIMEOUT_SECONDS, 0.05)


def clear_machine(directory: Path) -> None:
    """Kill the processes of the run in `directory`, and delete its files."""
    for name in ("server", "monitor"):
        stop_process(directory, name)
    for name in ("public", "data"):
        shutil.rmtree(directory / name, ignore_errors=True)
    for name in (SETTINGS_FILE_NAME, KEY_FILE_NAME):
        (directory / name).unlink(missing_ok=True)


def start_monitor(directory: Path, own: Machine) -> None:
    """Start the monitor, unless it is running."""
    if find_process(directory, "monitor") is None:
        (directory / "public").mkdir(parents=True, exist_ok=True)
        script = str(Path(__file__).with_name("monitor.py"))
        command = [sys.executable, script, str(directory), str(own.port + 1)]
        spawn_process(directory, "monitor", command, Path(os.devnull))


def start_server(cluster: Cluster) -> None:
    """Start the server, unless it is running."""
    own, directory, settings = cluster.own, cluster.directory, cluster.settings
    if find_process(directory, "server") is not None:
        return
    command = [
        *(settings.binary, "serve", f"--data-dir={directory / 'data'}"),
        *(f"--listen={settings.listen_host}:{own.port}", f"--advertise-url={cluster.get_url(own)}"),
        *(f"--replica={own.replica}", f"--zone={own.get_zone()}"),
        *(f"--seeds={cluster.join_log_urls()}", "--enable-fault-injection", *settings.serve_flags),
    ]
    if own.role == "index":
        command.append(f"--index-node={own.rank}")
    if settings.tls:
        command.append(f"--tls-cert={directory / CERTIFICATE_FILE_NAME}")
        command.append(f"--tls-key={directory / KEY_FILE_NAME}")
    pid = spawn_process(directory, "server", command, cluster.reports_directory / "server.log")
    # Where a user process carries the machine's packets, a busy server must not starve it.
    with contextlib.suppress(OSError):
        Path(f"/proc/{pid}/autogroup").write_text(str(settings.nice))
