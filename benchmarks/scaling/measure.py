"""One measurement from several load machines.

Each machine reads its rows and reports that it is ready. The first publishes the start time, and
afterwards merges the records.
"""

import argparse
import json
import math
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from inventory import Machine, publish_file, select_role
from setup_cluster import create_bench_command, fetch_shards_status
from summary import Json, collect_use, format_report

# The reference workload has 40,000 sessions at 150,000 searches/s.
SESSIONS_PER_SEARCH_RATE = 40_000 / 150_000
# At a higher rate, a thread on a slow virtual machine adds its own delays to the latencies.
REQUESTS_PER_THREAD = 10_000
START_DELAY_SECONDS = 1.5
READY_TIMEOUT_SECONDS = 90
# `bench` retries its final reads for 90 s.
RECORD_TIMEOUT_SECONDS = 150


def run_measurement(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    """Run this load machine's part. The first also saves and prints the report."""
    with ThreadPoolExecutor() as pool:
        part = pool.submit(run_part, arguments, machines, own)
        if own.rank == 0:
            report = direct_parts(arguments, machines)
            report["shards"] = fetch_shards_status(arguments, machines)
            publish_file(arguments.reports / f"{arguments.name}.json", report)
            print(format_report(arguments.name, report))
        part.result()


def run_part(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    prefix = arguments.public_directory / arguments.name
    parts = select_role(machines, "load")
    rate = (arguments.search_rate + arguments.write_rate) / len(parts)
    thread_count = min(math.ceil(rate / REQUESTS_PER_THREAD), max(1, (os.cpu_count() or 1) - 2))
    command = [
        *create_bench_command(arguments, machines),
        *(f"--search-rate={arguments.search_rate}", f"--write-rate={arguments.write_rate}"),
        f"--sessions={max(40_000, int(arguments.search_rate * SESSIONS_PER_SEARCH_RATE))}",
        *(f"--warmup={arguments.warmup}", f"--duration={arguments.duration}"),
        *(f"--part={own.rank}/{len(parts)}", "--start-from-stdin", f"--record={prefix}.record"),
        *([] if "--threads" in arguments.bench_flags else [f"--threads={thread_count}"]),
        *arguments.bench_flags.split(),
    ]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        lines = []
        for line in process.stderr or []:
            lines.append(line)
            if line.startswith("waiting for the start time"):
                break
        publish_file(Path(f"{prefix}.ready"), True)
        start_time = parts[0].wait_for_file(f"{arguments.name}.start")
        output, messages = process.communicate(start_time.decode() + "\n")
    lines += messages.splitlines()
    outcome = {
        "search_p99_ms": json.loads(output)["search_p99_ms"] if output else None,
        "errors": [line for line in lines if line.startswith("error") or "incomplete" in line],
    }
    publish_file(Path(f"{prefix}.outcome"), outcome)


def direct_parts(arguments: argparse.Namespace, machines: list[Machine]) -> Json:
    """Start all parts together, and return their report. Raises `TimeoutError` or `RuntimeError`
    if a part fails."""
    parts = select_role(machines, "load")

    def wait_for_files(suffix: str, timeout_seconds: float) -> list[bytes]:
        name = f"{arguments.name}.{suffix}"
        with ThreadPoolExecutor(len(parts)) as pool:
            return list(pool.map(lambda part: part.wait_for_file(name, timeout_seconds), parts))

    # A start time in the past makes the parts exit.
    warmup_time = 0.0
    try:
        wait_for_files("ready", READY_TIMEOUT_SECONDS)
        warmup_time = max(time.time() + START_DELAY_SECONDS, arguments.start_at - arguments.warmup)
    finally:
        publish_file(arguments.public_directory / f"{arguments.name}.start", warmup_time)
    start_time = warmup_time + arguments.warmup
    end_time = start_time + arguments.duration
    time.sleep(max(0, end_time - time.time()))
    with ThreadPoolExecutor() as pool:
        use = pool.submit(collect_use, machines, start_time - 1, end_time)
        outcomes = [json.loads(text) for text in wait_for_files("outcome", RECORD_TIMEOUT_SECONDS)]
        errors = [error for outcome in outcomes for error in outcome["errors"]]
        if any(outcome["search_p99_ms"] is None for outcome in outcomes):
            raise RuntimeError(f"a part of measurement {arguments.name} failed: {errors[:3]}")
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
    for window in report["windows"]:
        del window["served_by"]
    return report
