"""One measurement from several load machines.

The first load machine publishes the rates. Each machine reads its rows and reports that it is ready,
the first publishes the start time, and afterwards it merges the records.
"""

import argparse
import dataclasses
import itertools
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from inventory import Machine, join_urls, publish_file, select_role
from summary import Json, collect_use

# The reference workload has 40,000 sessions at 150,000 searches/s.
SESSIONS_PER_SEARCH_RATE = 40_000 / 150_000
# A client searches through at least this many index nodes.
INDEX_NODES_PER_CLIENT = 9
WARMUP_SECONDS = 4
START_DELAY_SECONDS = 1.5
READY_TIMEOUT_SECONDS = 45
# `bench` retries its final reads for 90 s.
RECORD_TIMEOUT_SECONDS = 100


@dataclasses.dataclass(frozen=True)
class Measurement:
    number: int
    search_rate: int
    write_rate: int
    duration_seconds: int
    # The load machines that take part.
    load_ranks: list[int]


def create_bench_command(arguments: argparse.Namespace, machines: list[Machine]) -> list[str]:
    return [
        *(arguments.binary, "bench", "--json", f"--url={join_urls(select_role(machines, 'log'))}"),
        *(f"--rows={arguments.rows}", f"--dimension={arguments.dimension}"),
        f"--seed={arguments.seed}",
    ]


def run_parts(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    """Run this machine's part of each measurement, until the first load machine ends the series."""
    first = select_role(machines, "load")[0]
    with ThreadPoolExecutor() as pool:
        for number in itertools.count():
            fields = json.loads(first.wait_for_file(f"{number}.rates"))
            if fields is None:
                return
            if own.rank in fields["load_ranks"]:
                pool.submit(run_part, arguments, machines, own, Measurement(**fields))


def run_part(
    arguments: argparse.Namespace, machines: list[Machine], own: Machine, measurement: Measurement
) -> None:
    prefix = arguments.public_directory / str(measurement.number)
    part_count = len(measurement.load_ranks)
    client_count = len(select_role(machines, "index")) // INDEX_NODES_PER_CLIENT
    thread_count = max(1, min(client_count // part_count, (os.cpu_count() or 1) - 2))
    command = [
        *create_bench_command(arguments, machines),
        *(f"--search-rate={measurement.search_rate}", f"--write-rate={measurement.write_rate}"),
        f"--sessions={max(40_000, int(measurement.search_rate * SESSIONS_PER_SEARCH_RATE))}",
        *(f"--warmup={WARMUP_SECONDS}", f"--duration={measurement.duration_seconds}"),
        *(f"--part={measurement.load_ranks.index(own.rank)}/{part_count}", "--start-from-stdin"),
        *(f"--record={prefix}.record", f"--threads={thread_count}", *arguments.bench_flags.split()),
    ]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        lines = []
        for line in process.stderr or []:
            lines.append(line)
            if line.startswith("waiting for the start time"):
                break
        publish_file(prefix.with_suffix(".ready"), True)
        start_time = select_role(machines, "load")[0].wait_for_file(f"{measurement.number}.start")
        output, messages = process.communicate(start_time.decode() + "\n")
    lines += messages.splitlines()
    outcome = {
        "search_p99_ms": json.loads(output)["search_p99_ms"] if output else None,
        "errors": [line for line in lines if line.startswith("error") or "incomplete" in line],
    }
    publish_file(prefix.with_suffix(".outcome"), outcome)


def run_measurement(
    arguments: argparse.Namespace,
    machines: list[Machine],
    measurement: Measurement,
    earliest_time: float,
) -> Json:
    """Direct the load machines through `measurement`, whose timed part starts at `earliest_time`
    or later, and return the report. Raises `TimeoutError` or `RuntimeError` if a part fails."""
    directory, number = arguments.public_directory, measurement.number
    parts = [select_role(machines, "load")[rank] for rank in measurement.load_ranks]

    def wait_for_files(suffix: str, timeout_seconds: float) -> list[bytes]:
        name = f"{number}.{suffix}"
        with ThreadPoolExecutor(len(parts)) as pool:
            return list(pool.map(lambda part: part.wait_for_file(name, timeout_seconds), parts))

    publish_file(directory / f"{number}.rates", dataclasses.asdict(measurement))
    # A start time in the past makes the parts exit.
    warmup_time = 0.0
    try:
        wait_for_files("ready", READY_TIMEOUT_SECONDS)
        warmup_time = max(time.time() + START_DELAY_SECONDS, earliest_time - WARMUP_SECONDS)
    finally:
        publish_file(directory / f"{number}.start", warmup_time)
    start_time = warmup_time + WARMUP_SECONDS
    end_time = start_time + measurement.duration_seconds
    time.sleep(max(0, end_time - time.time()))
    with ThreadPoolExecutor() as pool:
        use = pool.submit(collect_use, machines, start_time - 1, end_time)
        outcomes = [json.loads(text) for text in wait_for_files("outcome", RECORD_TIMEOUT_SECONDS)]
        errors = [error for outcome in outcomes for error in outcome["errors"]]
        if any(outcome["search_p99_ms"] is None for outcome in outcomes):
            raise RuntimeError(f"a part of measurement {number} failed: {errors[:3]}")
        report = merge_records(arguments, wait_for_files("record", RECORD_TIMEOUT_SECONDS))
    part_p99_ms = [outcome["search_p99_ms"] for outcome in outcomes]
    report.update(start_time=start_time, part_errors=errors, part_p99_ms=part_p99_ms)
    return {**report, "use": use.result()}


def merge_records(arguments: argparse.Namespace, records: list[bytes]) -> Json:
    paths: list[Path] = []
    for index, record in enumerate(records):
        paths.append(arguments.public_directory / f"part-{index}")
        paths[-1].write_bytes(record)
    command = [arguments.binary, "bench", "--json", "--merge", *map(str, paths)]
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    if not result.stdout:
        raise RuntimeError(f"cannot merge the records: {result.stderr}")
    report: Json = json.loads(result.stdout)
    for figures in (report, *report["windows"]):
        figures["serving_node_count"] = len(figures.pop("served_by"))
    return report
