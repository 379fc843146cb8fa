"""Runs one machine's part of a step of a scaling measurement.

Start it with the same flags on every machine, except --line. See README.md.
"""

import argparse
import dataclasses
import json
import os
import shlex
from pathlib import Path

from cluster import SETTINGS_FILE_NAME, Cluster, Settings
from faults import KINDS, READY_TIMEOUT_SECONDS, parse_fault
from inventory import Json, Machine, publish_file, read_inventory, wait_until
from measure import Measurement, run_measurement
from processes import clear_machine, start_monitor, start_server
from selection import select_machines
from setup_cluster import set_up_machine

SECRET_NAMES = ("TIDEGATE_ADMIN_KEY", "TIDEGATE_CLUSTER_SECRET")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--inventory", type=Path, required=True, help="file with lines HOST:PORT ROLE")
    add("--line", type=int, required=True, help="this machine's line in the inventory, from 0")
    add("--directory", type=Path, required=True, help="directory for data, samples and records")
    add("--reports", type=Path, required=True, help="directory for the server's log and reports")
    steps = parser.add_subparsers(dest="step", required=True)

    description = "measure stolen CPU time, and rewrite the inventory with the worst as spares"
    steps.add_parser("select", help=description).add_argument("--duration", type=int, default=30)

    add = steps.add_parser("setup", help="start a new cluster and load the rows").add_argument
    add("--binary", default="tidegate")
    add("--data-flags", type=shlex.split, default=[], help="flags of `bench` that define the rows")
    add("--serve-flags", type=shlex.split, default=[], help="further flags of `tidegate serve`")
    add("--tls", action="store_true", help="create certificates, and use them for all requests")
    add("--shards", default="auto", help="shard count, if the inventory has index machines")
    add("--listen-host", default="0.0.0.0")
    add("--nice", type=int, default=15, help="nice value of the server's scheduling group")

    add = steps.add_parser("measure", help="run `tidegate bench` once").add_argument
    add("name", help="name of the report; it must differ from those of earlier measurements")
    add("--search-rate", type=int, default=150_000)
    add("--write-rate", type=int, default=30_000)
    add("--duration", type=int, default=200)
    add("--warmup", type=int, default=4)
    add("--start-at", type=float, default=0, help="earliest Unix time of the timed part")
    add("--bench-flags", type=shlex.split, default=[], help="further flags of `tidegate bench`")
    add(
        "--fault",
        dest="faults",
        type=parse_fault,
        action="append",
        default=[],
        metavar="KIND,START,SECONDS",
        help=f"fault at second START of the timed part; KIND is one of {', '.join(KINDS)}",
    )

    steps.add_parser("restart", help="start a server that is not running, and wait until ready")
    steps.add_parser("clear", help="stop the machine's processes and delete its data")
    arguments = parser.parse_args()
    arguments.directory = arguments.directory.resolve()
    if arguments.step not in ("select", "clear") and not all(map(os.getenv, SECRET_NAMES)):
        parser.error(f"{arguments.step} needs the variables {' and '.join(SECRET_NAMES)}")
    return arguments


def extract_fields(arguments: argparse.Namespace, target: type[Settings | Measurement]) -> Json:
    return {field.name: getattr(arguments, field.name) for field in dataclasses.fields(target)}


def run_cluster_step(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    settings_path = arguments.directory / SETTINGS_FILE_NAME
    if arguments.step == "setup":
        if settings_path.exists():
            raise SystemExit(f"{arguments.directory} holds an earlier cluster; run clear first")
        publish_file(settings_path, extract_fields(arguments, Settings))
    elif not settings_path.exists():
        raise SystemExit(f"{arguments.directory} holds no cluster; run setup first")
    settings = Settings(**json.loads(settings_path.read_text()))
    cluster = Cluster(machines, own, arguments.directory, arguments.reports, settings)
    cluster.export_environment()
    if arguments.step == "setup":
        set_up_machine(cluster, arguments.shards)
    elif arguments.step == "measure":
        run_measurement(cluster, Measurement(**extract_fields(arguments, Measurement)))
    elif own.role != "load":
        start_server(cluster)
        wait_until(cluster.is_server_ready, READY_TIMEOUT_SECONDS)


def main() -> None:
    arguments = parse_arguments()
    machines = read_inventory(arguments.inventory)
    own, public_directory = machines[arguments.line], arguments.directory / "public"
    arguments.reports.mkdir(parents=True, exist_ok=True)
    if arguments.step == "clear":
        clear_machine(arguments.directory)
    elif arguments.step == "select":
        if public_directory.exists():
            raise SystemExit(f"{arguments.directory} holds an earlier run; run clear first")
        start_monitor(arguments.directory, own)
        arguments.inventory.write_text(
            select_machines(machines, own, public_directory, arguments.reports, arguments.duration)
        )
    elif own.role != "spare":
        start_monitor(arguments.directory, own)
        run_cluster_step(arguments, machines, own)


if __name__ == "__main__":
    main()
