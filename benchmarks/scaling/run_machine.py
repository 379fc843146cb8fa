"""Runs one machine's part of a step of a scaling measurement.

Start it with the same flags on every machine. It needs Linux and Python 3.11. See README.md.
"""

import argparse
from pathlib import Path

from inventory import read_inventory
from measure import run_measurement
from processes import clear_machine
from setup_cluster import set_up_machine


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--inventory", type=Path, required=True, help="file with lines HOST:PORT ROLE")
    add("--line", type=int, required=True, help="this machine's line in the inventory, from 0")
    add("--directory", type=Path, required=True, help="directory for data, samples and records")
    add("--reports", type=Path, required=True, help="directory for the server's log and reports")
    add("--binary", default="tidegate")
    add("--rows", type=int, default=3_000_000)
    add("--dimension", type=int, default=64)
    add("--seed", type=int, default=4242)
    steps = parser.add_subparsers(dest="step", required=True)

    add = steps.add_parser("setup", help="start a new cluster and load the rows").add_argument
    add("--shards", default="auto")
    add("--listen-host", default="0.0.0.0")
    add("--nice", type=int, default=15, help="nice value of the server's scheduling group")

    add = steps.add_parser("measure", help="run `tidegate bench` once").add_argument
    add("name", help="name of the report; it must differ from those of earlier measurements")
    add("--search-rate", type=int, required=True)
    add("--write-rate", type=int, default=30_000)
    add("--duration", type=int, default=200)
    add("--warmup", type=int, default=4)
    add("--start-at", type=float, default=0, help="earliest Unix time of the timed part")
    add("--bench-flags", default="", help="further flags of `tidegate bench`")

    steps.add_parser("clear", help="stop the machine's processes and delete its data")
    arguments = parser.parse_args()
    arguments.public_directory = arguments.directory / "public"
    return arguments


def main() -> None:
    arguments = parse_arguments()
    machines = read_inventory(arguments.inventory)
    own = machines[arguments.line]
    arguments.reports.mkdir(parents=True, exist_ok=True)
    if arguments.step != "measure":
        clear_machine(arguments.directory)
    if arguments.step == "setup" and own.role != "idle":
        set_up_machine(arguments, machines, own)
    elif arguments.step == "measure" and own.role == "load":
        run_measurement(arguments, machines, own)


if __name__ == "__main__":
    main()
