"""The resource use of the machines during a measurement, and the text form of its report."""

import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from inventory import Machine, select_role
from monitor import SAMPLES_FILE_NAME, compute_use

Json = dict[str, Any]

MAX_SAMPLED_MACHINES = 100
# A longer measurement is printed by window.
MAX_LISTED_SECONDS = 60


def collect_use(machines: list[Machine], start: float, end: float) -> dict[str, list[Json]]:
    """Return the resource use of a sample of the machines of each role, the busiest first."""

    def fetch_use(machine: Machine) -> dict[str, float]:
        lines = (machine.fetch_file(SAMPLES_FILE_NAME) or b"").splitlines()
        use = compute_use([json.loads(line) for line in lines if line.endswith(b"}")], start, end)
        return use and {"rank": machine.rank, **use}

    use = {}
    with ThreadPoolExecutor(MAX_SAMPLED_MACHINES) as pool:
        for role in ("log", "index", "load"):
            members = select_role(machines, role)
            # An odd stride that is no multiple of 3 reaches every replica.
            stride = next(
                s for s in (1, 5, 7, 11, 17, 25) if len(members) <= s * MAX_SAMPLED_MACHINES
            )
            results = filter(None, pool.map(fetch_use, members[::stride]))
            use[role] = sorted(results, key=lambda result: -result["machine_cores"])
    return use


def format_report(name: str, report: Json) -> str:
    counts = sorted(count / report["duration_seconds"] for count in report["served_by"].values())

    def format_values(key: str, rows: list[Json]) -> str:
        return f"  {key}: " + " ".join(f"{row[key]:.0f}" for row in rows)

    keys = ("search_p99_ms", "write_p99_ms", "send_delay_max_ms", "failed_requests")
    rows = report["series" if report["duration_seconds"] <= MAX_LISTED_SECONDS else "windows"]
    lines = [
        (
            f"{name}: passed={report['passed']} violations={report['promise_violations']} "
            f"searches={report['searches_per_second']:.0f} writes={report['writes_per_second']:.0f} "
            f"p50={report['search_p50_ms']:.1f}/{report['write_p50_ms']:.1f} "
            f"p99={report['search_p99_ms']:.1f}/{report['write_p99_ms']:.1f} "
            f"recall={report['recall_at_10'] or 0:.3f} failures={report['failures']} "
            f"retries={report['retries']} hedges={report['hedges']} nodes={len(counts)}"
        ),
        *(format_values(key, rows) for key in keys),
        f"  causes: {report['causes']}",
        f"  searches/s of a node: {counts[0]:.0f}, {statistics.median(counts):.0f}, {counts[-1]:.0f}",
        "  search p99 by load machine: " + " ".join(f"{p:.0f}" for p in report["part_p99_ms"]),
        *report["part_errors"][:3],
        *report["violation_examples"][:3],
    ]
    layout = report["shards"]
    shards = (layout.get("active") or {}).get("shards", [])
    lines.append(
        f"  copies={[shard['serving_copies'] for shard in shards]} "
        f"ready={layout['ready_count']} activity={layout.get('activity')}"
    )
    for role, results in report["use"].items():
        figures = []
        for key, highest in results[0].items() if results else []:
            mean = statistics.mean(result.get(key, 0) for result in results)
            if highest > 0.02 and key != "rank":
                digits = 2 if highest < 10 else 0
                figures.append(
                    f"{key.removeprefix('thread ')}={mean:.{digits}f}/{highest:.{digits}f}"
                )
        lines.append(f"  {role} mean/busiest: {' '.join(figures)}")
    return "\n".join(lines)
