"""One measurement from several load machines.

Each load machine reads its rows and reports that it is ready. The coordinator publishes the start
time, and afterwards merges the records.
"""

import json
import math
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from cluster import Cluster
from faults import Fault, FaultInjector, sleep_until
from inventory import Json, collect_values, publish_file, select_role, wait_until
from summary import collect_use, format_report

# The reference workload has 40,000 sessions at 150,000 searches/s.
SESSIONS_PER_SEARCH_RATE = 40_000 / 150_000
# At a higher rate, a thread on a slow virtual machine adds its own delays to the latencies.
REQUESTS_PER_THREAD = 10_000
START_DELAY_SECONDS = 1.5
# For `bench` to read its rows before the measurement, or the written ones after it.
PART_TIMEOUT_SECONDS = 400


@dataclass(frozen=True)
class Measurement:
    """The flags of `measure`."""

    name: str
    search_rate: int
    write_rate: int
    duration: int
    warmup: int
    start_at: float
    bench_flags: list[str]
    faults: list[Fault]


def run_measurement(cluster: Cluster, measurement: Measurement) -> None:
    """Run this machine's part of the load or of the faults."""
    name, coordinator = measurement.name, cluster.get_coordinator()
    marker = cluster.get_public_path(f"{name}.used")
    if marker.exists():
        raise SystemExit(f"the name {name!r} belongs to an earlier measurement")
    marker.touch()
    if cluster.own.role == "load":
        with ThreadPoolExecutor() as pool:
            part = pool.submit(run_part, cluster, measurement)
            if cluster.own == coordinator:
                save_report(cluster, name, coordinate_parts(cluster, measurement))
            part.result()
    elif measurement.faults and (warmup_time := coordinator.wait_for_value(f"{name}.start")):
        FaultInjector(cluster, name, warmup_time + measurement.warmup).run(measurement.faults)


def create_part_command(cluster: Cluster, measurement: Measurement) -> list[str]:
    part_count = len(select_role(cluster.machines, "load"))
    rate = (measurement.search_rate + measurement.write_rate) / part_count
    max_thread_count = len(os.sched_getaffinity(0)) - 2
    defaults = {
        "--threads": max(1, min(math.ceil(rate / REQUESTS_PER_THREAD), max_thread_count)),
        "--sessions": max(40_000, int(measurement.search_rate * SESSIONS_PER_SEARCH_RATE)),
    }
    given_flags = {flag.partition("=")[0] for flag in measurement.bench_flags}
    return cluster.create_bench_command(
        *(f"--search-rate={measurement.search_rate}", f"--write-rate={measurement.write_rate}"),
        *(f"--warmup={measurement.warmup}", f"--duration={measurement.duration}"),
        *(f"--part={cluster.own.rank}/{part_count}", "--start-from-stdin"),
        f"--record={cluster.get_public_path(f'{measurement.name}.record')}",
        *(f"{flag}={value}" for flag, value in defaults.items() if flag not in given_flags),
        *measurement.bench_flags,
    )


def run_part(cluster: Cluster, measurement: Measurement) -> None:
    name, command = measurement.name, create_part_command(cluster, measurement)
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        messages, is_ready = "", False
        for line in process.stderr or []:
            messages += line
            if is_ready := line.startswith("waiting for the start time"):
                break
        publish_file(cluster.get_public_path(f"{name}.ready"), "" if is_ready else messages or "?")
        warmup_time = cluster.get_coordinator().wait_for_value(f"{name}.start")
        output, later_messages = process.communicate(f"{warmup_time}\n")
    lines = (messages + later_messages).splitlines()
    report = json.loads(output or "{}")
    outcome = {
        **{key: report.get(key) for key in ("search_p99_ms", "write_p99_ms")},
        "errors": [line for line in lines if line.startswith("error") or "incomplete" in line],
    }
    publish_file(cluster.get_public_path(f"{name}.outcome"), outcome)


def coordinate_parts(cluster: Cluster, measurement: Measurement) -> Json:
    """Start all parts together, and return their report. Raises `TimeoutError` or `RuntimeError`
    if a part fails."""
    name, parts = measurement.name, select_role(cluster.machines, "load")
    # A start time in the past makes the parts exit.
    warmup_time = 0.0
    try:
        if errors := list(
            filter(None, collect_values(parts, f"{name}.ready", PART_TIMEOUT_SECONDS))
        ):
            raise RuntimeError(f"a part of measurement {name} did not start: {errors[0]}")
        earliest_time = time.time() + START_DELAY_SECONDS
        # The monitors sample at whole seconds.
        warmup_time = math.ceil(max(earliest_time, measurement.start_at - measurement.warmup))
    finally:
        publish_file(cluster.get_public_path(f"{name}.start"), warmup_time)
    start_time = warmup_time + measurement.warmup
    end_time = start_time + measurement.duration
    sleep_until(end_time + 1)
    use = collect_use(cluster.machines, start_time, end_time)
    outcomes = collect_values(parts, f"{name}.outcome", PART_TIMEOUT_SECONDS)
    if failures := [outcome for outcome in outcomes if outcome["search_p99_ms"] is None]:
        raise RuntimeError(f"a part of measurement {name} failed: {failures[0]['errors']}")
    report = merge_records(cluster, name)
    report.update(start_time=start_time, parts=outcomes, use=use, events=[])
    if measurement.faults:
        log_machines = select_role(cluster.machines, "log")
        event_lists = collect_values(log_machines, f"{name}.events", PART_TIMEOUT_SECONDS)
        report["events"] = sorted(event for events in event_lists for event in events)
    if select_role(cluster.machines, "index"):
        report["shards"] = cluster.fetch_shards_status()
    return report


def merge_records(cluster: Cluster, name: str) -> Json:
    parts = select_role(cluster.machines, "load")
    paths = [cluster.get_public_path(f"part-{part.rank}") for part in parts]

    def download_record(rank: int) -> None:
        paths[rank].write_bytes(wait_until(lambda: parts[rank].fetch_file(f"{name}.record"), 60))

    with ThreadPoolExecutor() as pool:
        list(pool.map(download_record, range(len(parts))))
    command = cluster.create_bench_command("--merge", *map(str, paths))
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    if not result.stdout:
        raise RuntimeError(f"cannot merge the records: {result.stderr}")
    report: Json = json.loads(result.stdout)
    for window in report["windows"]:
        del window["served_by"]
    return report


def save_report(cluster: Cluster, name: str, report: Json) -> None:
    publish_file(cluster.reports_directory / f"{name}.json", report)
    text = format_report(name, report)
    (cluster.reports_directory / f"{name}.txt").write_text(text + "\n")
    print(text)
    if report["promise_violations"]:
        raise SystemExit(f"measurement {name} found {report['promise_violations']} violations")
