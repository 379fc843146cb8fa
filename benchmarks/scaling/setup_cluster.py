"""Starts the servers, loads the rows, and waits for the first layout."""

import argparse
import contextlib
import json
import subprocess
import time

from inventory import Machine, join_urls, publish_file, select_role, wait_until
from processes import start_monitor, start_server
from summary import Json

LOADED_FILE_NAME = "loaded"
LAYOUT_TIMEOUT_SECONDS = 400


def run_command(arguments: argparse.Namespace, machines: list[Machine], *words: str) -> str:
    """Return the output of a `tidegate` command on the log nodes, or "" if it fails."""
    command = [arguments.binary, *words, f"--url={join_urls(select_role(machines, 'log'))}"]
    with contextlib.suppress(subprocess.TimeoutExpired):
        result = subprocess.run(command, check=False, capture_output=True, text=True, timeout=30)
        return result.stdout if result.returncode == 0 else ""
    return ""


def fetch_shards_status(arguments: argparse.Namespace, machines: list[Machine]) -> Json:
    output = run_command(arguments, machines, "shards", "status", "--json")
    status: Json = json.loads(output or "{}")
    status["ready_count"] = sum(node["is_ready"] for node in status.pop("nodes", []))
    return status


def create_bench_command(arguments: argparse.Namespace, machines: list[Machine]) -> list[str]:
    return [
        *(arguments.binary, "bench", "--json", f"--url={join_urls(select_role(machines, 'log'))}"),
        *(f"--rows={arguments.rows}", f"--dimension={arguments.dimension}"),
        f"--seed={arguments.seed}",
    ]


def set_up_machine(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    """Start a log node at once, and an index node once the first load machine has loaded rows."""
    arguments.public_directory.mkdir(parents=True)
    start_monitor(arguments, own)
    first = select_role(machines, "load")[0]
    if own.role == "index":
        first.wait_for_file(LOADED_FILE_NAME, interval_seconds=2)
    if own.role != "load":
        start_server(arguments, machines, own)
    elif own == first:
        found_cluster(arguments, machines)


def found_cluster(arguments: argparse.Namespace, machines: list[Machine]) -> None:
    wait_until(lambda: run_command(arguments, machines, "cluster", "init"), 300, 2)
    shards_command = ("shards", "set", f"--shards={arguments.shards}")
    wait_until(lambda: run_command(arguments, machines, *shards_command), 60, 1)
    subprocess.run([*create_bench_command(arguments, machines), "--load-only"], check=True)
    publish_file(arguments.public_directory / LOADED_FILE_NAME, True)
    loaded_at = time.monotonic()

    def is_ready() -> bool:
        status = fetch_shards_status(arguments, machines)
        is_complete = status["ready_count"] == len(select_role(machines, "index"))
        return bool(is_complete and status.get("active") and status["is_settled"])

    wait_until(is_ready, LAYOUT_TIMEOUT_SECONDS, 1)
    print(f"the index nodes were ready after {time.monotonic() - loaded_at:.0f} s")
