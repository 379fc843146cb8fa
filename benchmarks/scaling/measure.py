"""One measurement from all load machines. The first of them sets the time and merges the records."""

import argparse
import json
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from inventory import Machine, join_urls, select_role, wait_until
from monitor import SAMPLES_FILE_NAME, compute_use

Json = dict[str, Any]

# The reference workload has 40,000 sessions at 150,000 searches/s.
SESSIONS_PER_SEARCH_RATE = 40_000 / 150_000
MAX_SAMPLED_MACHINES = 60


def create_bench_command(arguments: argparse.Namespace, machines: list[Machine]) -> list[str]:
    return [
        *(arguments.binary, "bench", "--json", f"--url={join_urls(select_role(machines, 'log'))}"),
        *(f"--rows={arguments.rows}", f"--dimension={arguments.dimension}"),
        f"--seed={arguments.seed}",
    ]


def measure_rates(arguments: argparse.Namespace, machines: list[Machine], own: Machine) -> None:
    """Measure each of `arguments.search_rates`, until one is far from passing."""
    load_machines = select_role(machines, "load")
    is_overloaded = False
    for search_rate in arguments.search_rates:
        write_rate = search_rate // 5 if arguments.write_rate is None else arguments.write_rate
        name = f"{arguments.name}-{search_rate}-{write_rate}"
        if own.rank == 0:
            start_time = arguments.start_at or time.time() + arguments.start_delay
            start_file = arguments.directory / f"{name}.start"
            write_atomically(start_file, None if is_overloaded else start_time)
        start_time = json.loads(fetch_when_present(load_machines[0], f"{name}.start"))
        if start_time is None:
            return
        record_path = arguments.directory / f"{name}.partial"
        # If bench fails, the merge refuses this content instead of waiting for the record.
        record_path.write_text("incomplete")
        command = [
            *create_bench_command(arguments, machines),
            *(f"--search-rate={search_rate}", f"--write-rate={write_rate}"),
            f"--sessions={max(40_000, int(search_rate * SESSIONS_PER_SEARCH_RATE))}",
            *(f"--warmup={arguments.warmup}", f"--duration={arguments.duration}"),
            *(f"--part={own.rank}/{len(load_machines)}", f"--start-at={start_time}"),
            *(f"--record={record_path}", *arguments.bench_flags.split()),
        ]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        if not result.stdout or "incomplete" in result.stderr:
            print(result.stderr[-300:], file=sys.stderr)
        record_path.replace(record_path.with_suffix(".record"))
        if own.rank == 0:
            report = merge_records(arguments, load_machines, name)
            start_time += arguments.warmup
            report["use"] = collect_use(machines, start_time, start_time + arguments.duration)
            report["shards"] = fetch_active_layout(arguments, machines)
            write_atomically(arguments.reports / f"{name}.json", report)
            print(format_report(name, report), flush=True)
            is_overloaded = report["on_time_searches_per_second"] < 0.8 * search_rate


def write_atomically(path: Path, value: Any) -> None:
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_text(json.dumps(value))
    temporary_path.replace(path)


def fetch_when_present(machine: Machine, name: str) -> bytes:
    return wait_until(lambda: machine.fetch_file(name), 300)


def merge_records(arguments: argparse.Namespace, load_machines: list[Machine], name: str) -> Json:
    def download_record(machine: Machine) -> Path:
        path: Path = arguments.directory / f"part-{machine.rank}"
        path.write_bytes(fetch_when_present(machine, f"{name}.record"))
        return path

    with ThreadPoolExecutor(8) as pool:
        paths = list(pool.map(download_record, load_machines))
    command = [arguments.binary, "bench", "--json", "--merge", *map(str, paths)]
    report: Json = json.loads(subprocess.run(command, check=False, stdout=subprocess.PIPE).stdout)
    for window in report["windows"]:
        del window["served_by"]
    return report


def fetch_active_layout(arguments: argparse.Namespace, machines: list[Machine]) -> Json:
    url = select_role(machines, "log")[-1].get_url()
    command = [arguments.binary, "shards", "status", "--json", f"--url={url}"]
    status = json.loads(subprocess.run(command, check=False, stdout=subprocess.PIPE).stdout or "{}")
    return {"activity": status.get("activity"), **(status.get("active") or {})}


def collect_use(machines: list[Machine], start: float, end: float) -> dict[str, list[Json]]:
    """Return the resource use of a sample of the machines of each role, the busiest first."""

    def fetch_use(machine: Machine) -> dict[str, float]:
        lines = (machine.fetch_file(SAMPLES_FILE_NAME) or b"").splitlines()
        return compute_use([json.loads(line) for line in lines], start, end)

    use = {}
    with ThreadPoolExecutor(32) as pool:
        for role in ("log", "index", "load"):
            members = select_role(machines, role)
            # An odd stride that is no multiple of 3 reaches every replica.
            stride = next(s for s in (1, 5, 7, 11, 17) if len(members) <= s * MAX_SAMPLED_MACHINES)
            results = filter(None, pool.map(fetch_use, members[::stride]))
            use[role] = sorted(results, key=lambda result: -result["machine_cores"])
    return use


def format_report(name: str, report: Json) -> str:
    lines = [
        (
            f"{name}: passed={report['passed']} violations={report['promise_violations']} "
            f"searches={report['searches_per_second']:.0f} writes={report['writes_per_second']:.0f} "
            f"p50={report['search_p50_ms']:.1f}/{report['write_p50_ms']:.1f} "
            f"p99={report['search_p99_ms']:.1f}/{report['write_p99_ms']:.1f} "
            f"recall={report['recall_at_10'] or 0:.3f} failures={report['failures']} "
            f"retries={report['retries']} hedges={report['hedges']} nodes={len(report['served_by'])}"
        ),
        "  search p99: " + " ".join(f"{row['search_p99_ms']:.0f}" for row in report["series"]),
        *report["violation_examples"][:3],
    ]
    layout = report["shards"]
    copy_counts = [shard["serving_copies"] for shard in layout.get("shards", [])]
    lines.append(
        f"  copies={copy_counts} neighborhood={layout.get('neighborhood_collections')} "
        f"activity={layout['activity']}"
    )
    for role, results in report["use"].items():
        figures = []
        for key, highest in results[0].items() if results else []:
            mean = statistics.mean(result.get(key, 0) for result in results)
            if highest > 0.02:
                digits = 2 if highest < 10 else 0
                figures.append(
                    f"{key.removeprefix('thread ')}={mean:.{digits}f}/{highest:.{digits}f}"
                )
        lines.append(f"  {role} mean/busiest: {' '.join(figures)}")
    return "\n".join(lines)
