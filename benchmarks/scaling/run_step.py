"""Runs one step of a scaling measurement on one machine. See README.md.

The script needs Linux and Python 3.11. Any tool that runs a command on many machines can start it.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from inventory import Machine, join_urls, read_inventory, select_role, wait_until
from measure import create_bench_command, measure_rates


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("step", choices=["start", "stop", "found", "measure", "fail"])
    add("--inventory", type=Path, required=True, help="file with lines HOST:PORT ROLE")
    add("--line", type=int, required=True, help="this machine's line in the inventory, from 0")
    add("--directory", type=Path, required=True, help="directory for data, samples and records")
    add("--reports", type=Path, required=True, help="directory for the server's log and reports")
    add("--binary", default="tidegate")
    add("--rows", type=int, default=3_000_000)
    add("--dimension", type=int, default=64)
    add("--seed", type=int, default=4242)
    add("--keep-data", action="store_true", help="start: restart from the existing data")
    add("--nice", type=int, default=15, help="start: nice value of the server's scheduling group")
    add("--settings", default="", help="found, measure: flags of `tidegate shards set`")
    add("--name", default="run", help="measure: prefix of the reports; must not repeat")
    add("--search-rates", type=int, nargs="+", default=[], help="measure: searches/s, ascending")
    add("--write-rate", type=int, help="measure: writes/s; a fifth of the searches if omitted")
    add("--warmup", type=int, default=5)
    add("--duration", type=int, default=10, help="measure: seconds; fail: seconds of each fault")
    add("--start-delay", type=float, default=6, help="measure: seconds for reading the rows")
    add("--start-at", type=float, help="measure, fail: Unix time of the warmup or the first fault")
    add("--bench-flags", default="", help="measure: further flags of `tidegate bench`")
    add("--kill", action="store_true", help="fail: kill and restart instead of pausing")
    return parser.parse_args()


def spawn_process(command: list[str], pid_file: Path, log_file: Path) -> None:
    with log_file.open("a") as log:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    pid_file.write_text(str(process.pid))


def signal_process(pid_file: Path, signal_number: int) -> None:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        os.kill(int(pid_file.read_text()), signal_number)


def stop_process(pid_file: Path) -> None:
    if pid_file.exists():
        tasks = Path("/proc", pid_file.read_text(), "task")
        signal_process(pid_file, signal.SIGKILL)
        # A process that has not been reaped keeps one task.
        wait_until(lambda: len(list(tasks.glob("*"))) <= 1, 60)
        pid_file.unlink()


def start_server(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    command = [
        *(arguments.binary, "serve", f"--data-dir={arguments.directory}.data"),
        *(f"--listen=0.0.0.0:{own.port}", f"--advertise-url={own.get_url()}"),
        *(f"--replica={own.replica}", f"--zone={own.get_zone()}"),
        f"--seeds={join_urls(select_role(machines, 'log'))}",
        *([f"--index-node={own.rank}"] if own.role == "index" else []),
    ]
    spawn_process(command, arguments.directory / "server.pid", arguments.reports / "server.log")
    # Where a user process carries the machine's packets, a busy server must not starve it.
    pid = (arguments.directory / "server.pid").read_text()
    with contextlib.suppress(OSError):
        Path("/proc", pid, "autogroup").write_text(str(arguments.nice))


def start_machine(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    directory = arguments.directory
    stop_process(directory / "monitor.pid")
    script = str(Path(__file__).with_name("monitor.py"))
    command = [sys.executable, script, str(directory), str(own.port + 1)]
    spawn_process(command, directory / "monitor.pid", Path(os.devnull))
    stop_process(directory / "server.pid")
    if not arguments.keep_data:
        shutil.rmtree(f"{directory}.data", ignore_errors=True)
    if own.role in ("log", "index"):
        start_server(arguments, machines, own)


def found_cluster(arguments: argparse.Namespace, machines: list[Machine]) -> None:
    log_machines = select_role(machines, "log")
    command = [arguments.binary, "cluster", "init", f"--url={join_urls(log_machines)}"]
    subprocess.run(command, check=True)


def change_settings(arguments: argparse.Namespace, machines: list[Machine]) -> None:
    url = select_role(machines, "log")[0].get_url()
    command = [arguments.binary, "shards", "set", f"--url={url}", *arguments.settings.split()]
    started_at = time.monotonic()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    print(f"{arguments.settings}: {time.monotonic() - started_at:.0f} s", flush=True)


def inject_faults(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    """Fail 5% of the servers, one log node among them, and then also the first zone."""
    log_machines, index_machines = select_role(machines, "log"), select_role(machines, "index")
    victim_count = round(0.05 * (len(log_machines) + len(index_machines)))
    victims = [log_machines[1], *random.Random(1).sample(index_machines, victim_count - 1)]
    if own.role not in ("log", "index") or (own not in victims and own.get_zone() != "a"):
        return
    delay = 0 if own in victims else arguments.duration
    time.sleep(max(0, arguments.start_at + delay - time.time()))
    pid_file = arguments.directory / "server.pid"
    signal_process(pid_file, signal.SIGKILL if arguments.kill else signal.SIGSTOP)
    time.sleep(max(0, arguments.start_at + 2 * arguments.duration - time.time()))
    if arguments.kill:
        start_server(arguments, machines, own)
    else:
        signal_process(pid_file, signal.SIGCONT)


def main() -> None:
    arguments = parse_arguments()
    machines = read_inventory(arguments.inventory)
    own = machines[arguments.line]
    arguments.directory.mkdir(parents=True, exist_ok=True)
    if arguments.step == "start":
        start_machine(arguments, machines, own)
    elif arguments.step == "stop":
        stop_process(arguments.directory / "server.pid")
    elif arguments.step == "fail":
        inject_faults(arguments, machines, own)
    elif own.role == "load" and arguments.step == "measure":
        if arguments.settings and own.rank == 0:
            change_settings(arguments, machines)
        measure_rates(arguments, machines, own)
    elif own.role == "load" and own.rank == 0:
        found_cluster(arguments, machines)
        if arguments.settings:
            change_settings(arguments, machines)
        subprocess.run([*create_bench_command(arguments, machines), "--load-only"], check=True)


if __name__ == "__main__":
    main()
