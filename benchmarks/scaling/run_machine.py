"""Runs one machine's part of a scaling measurement, from an empty directory to the last report.

Start it with the same flags on every machine. It needs Linux and Python 3.11. See README.md.
"""

import argparse
import json
import os
import random
import time
from pathlib import Path

from inventory import Machine, publish_file, read_inventory, select_role
from measure import run_parts
from procedure import TIMETABLE_FILE_NAME, ZONE_FAULT_DELAY_SECONDS, Ladder, Procedure
from processes import clear_machine, kill_process, start_monitor, start_server

FAILED_FRACTION = 0.05


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--inventory", type=Path, required=True, help="file with lines HOST:PORT ROLE")
    add("--line", type=int, required=True, help="this machine's line in the inventory, from 0")
    add("--directory", type=Path, required=True, help="directory for data, samples and records")
    add("--reports", type=Path, required=True, help="directory for the server's log and reports")
    add(
        "--ladders",
        type=Ladder.parse,
        nargs="+",
        default=[],
        metavar="SHARDS,WRITE_RATE,FIRST_SEARCH_RATE,SECONDS",
        help="SHARDS may be auto, and WRITE_RATE fifth; without ladders the machine is cleared",
    )
    add("--faults", action="store_true", help="end with the fault case")
    add("--setup-seconds", type=int, default=90, help="time allowed for building a layout")
    add("--long-seconds", type=int, default=30, help="duration of a ladder's last run; 0 omits it")
    add("--binary", default="tidegate")
    add("--listen-host", default="0.0.0.0")
    add("--rows", type=int, default=3_000_000)
    add("--dimension", type=int, default=64)
    add("--seed", type=int, default=4242)
    add("--nice", type=int, default=15, help="nice value of the server's scheduling group")
    add("--bench-flags", default="", help="further flags of `tidegate bench`")
    arguments = parser.parse_args()
    arguments.public_directory = arguments.directory / "public"
    return arguments


def select_victims(machines: list[Machine]) -> list[Machine]:
    """Return the servers that fail first: one log node outside zone a, and random index nodes."""
    log_machines, index_machines = select_role(machines, "log"), select_role(machines, "index")
    count = max(1, round(FAILED_FRACTION * (len(log_machines) + len(index_machines))))
    return [log_machines[1], *random.Random(1).sample(index_machines, count - 1)]


def run_server(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    """Start a log node at once, and an index node once the rows are loaded."""
    if own.role == "log":
        start_server(arguments, machines, own)
    load_machines = select_role(machines, "load")
    source = load_machines[own.rank % len(load_machines)]
    fault_time = json.loads(source.wait_for_file(TIMETABLE_FILE_NAME, interval_seconds=2))
    if own.role == "index":
        start_server(arguments, machines, own)
    is_victim = own in select_victims(machines)
    if arguments.faults and (is_victim or own.get_zone() == "a"):
        fault_time += 0 if is_victim else ZONE_FAULT_DELAY_SECONDS
        time.sleep(max(0, fault_time - time.time()))
        kill_process(arguments.public_directory / "server.pid")


def run_load(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    if own.rank == 0:
        Procedure(arguments, machines).run()
        return
    timetable = select_role(machines, "load")[0].wait_for_file(TIMETABLE_FILE_NAME)
    publish_file(arguments.public_directory / TIMETABLE_FILE_NAME, json.loads(timetable))
    run_parts(arguments, machines, own)


def main() -> None:
    arguments = parse_arguments()
    machines = read_inventory(arguments.inventory)
    own = machines[arguments.line]
    clear_machine(arguments.directory)
    if not arguments.ladders or own.role == "idle":
        return
    arguments.public_directory.mkdir(parents=True)
    arguments.reports.mkdir(parents=True, exist_ok=True)
    pid_file = arguments.public_directory / "driver.pid"
    pid_file.write_text(str(os.getpid()))
    try:
        start_monitor(arguments, own)
        (run_load if own.role == "load" else run_server)(arguments, machines, own)
    finally:
        pid_file.unlink()


if __name__ == "__main__":
    main()
