"""Prints where the time went in the measurements whose reports are given, one column for each."""

import argparse
import json
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from inventory import MAX_CONCURRENT_REQUESTS, Json, Machine, select_role
from monitor import SAMPLES_FILE_NAME, compute_use

# The cells of one column of the table, by the label of their row.
Rows = dict[str, str]

MAX_SAMPLED_MACHINES = 100
MAX_LISTED_MACHINES = 16
# A longer measurement is printed by window.
MAX_LISTED_SECONDS = 60
MIN_LISTED_THREAD_CORES = 0.005


def collect_use(machines: list[Machine], start: float, end: float) -> Json:
    """Return, by role, the machine count and the resource use of a sample of the machines."""

    def fetch_use(machine: Machine) -> Json:
        lines = (machine.fetch_file(SAMPLES_FILE_NAME) or b"").splitlines()
        use = compute_use([json.loads(line) for line in lines if line.endswith(b"}")], start, end)
        return use and {"rank": machine.rank, **use}

    use = {}
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        for role in ("log", "index", "load"):
            members = select_role(machines, role)
            # An odd stride that is no multiple of 3 reaches every replica.
            stride = next(
                s for s in (1, 5, 7, 11, 17, 25) if len(members) <= s * MAX_SAMPLED_MACHINES
            )
            if results := list(filter(None, pool.map(fetch_use, members[::stride]))):
                use[role] = {"machine_count": len(members), "machines": results}
    return use


def list_request_rows(report: Json) -> Rows:
    def format_both(template: str, digits: int = 0) -> str:
        values = (report[template.format(kind)] for kind in ("searches", "writes"))
        return "; ".join(f"{value:,.{digits}f}" for value in values)

    shares, late_counts = [], []
    for kind in ("searches", "writes"):
        offered_rate, rate = report[f"offered_{kind}_per_second"], report[f"{kind}_per_second"]
        on_time_rate = report[f"on_time_{kind}_per_second"]
        shares.append(f"{on_time_rate / rate:.2%}" if offered_rate and rate else "-")
        late_counts.append(f"{(rate - on_time_rate) * report['duration_seconds']:,.0f}")
    windows = report["windows"]
    return {
        "Offered searches; writes, per second": format_both("offered_{}_per_second"),
        "Seconds": str(report["duration_seconds"]),
        "Answered, per second": format_both("{}_per_second"),
        "Of those, on time": "; ".join(shares),
        "Late searches; writes": "; ".join(late_counts),
        "Failed requests": f"{report['failed_requests']:,} ({report['failure_fraction']:.2%})",
        "Windows that passed": f"{sum(window['passed'] for window in windows)} of {len(windows)}",
        "Promise violations": str(report["promise_violations"]),
        "Search p50; p99, ms": f"{report['search_p50_ms']:.1f}; {report['search_p99_ms']:.1f}",
        "Write p50; p99, ms": f"{report['write_p50_ms']:.1f}; {report['write_p99_ms']:.1f}",
        "Recall@10": f"{report['recall_at_10']:.3f}" if report["recall_samples"] else "-",
    }


def list_role_rows(machines: list[Json], machine_count: int) -> Rows:
    """Return the totals of `machine_count` machines, of which `machines` are a sample."""

    def sum_use(*names: str) -> float:
        total = sum(float(use.get(name, 0)) for use in machines for name in names)
        return total * machine_count / len(machines)

    names = {name for use in machines for name in use}
    running = sorted((n for n in names if n.startswith("running ")), key=sum_use, reverse=True)
    waiting = [name for name in names if name.startswith("waiting ")]
    rows = {"machines; sampled": f"{machine_count}; {len(machines)}"}
    if "server" in names:
        rows["cores in the servers"] = f"{sum_use('server'):.2f}"
        rows["of those, in kernel mode"] = f"{sum_use('server_system'):.2f}"
        rows["server threads that wait for a core"] = f"{sum_use(*waiting):.2f}"
        for name in running:
            if sum_use(name) >= MIN_LISTED_THREAD_CORES * machine_count:
                thread_name = name.removeprefix("running ")
                cell = f"{sum_use(name):.2f}; {sum_use(f'waiting {thread_name}'):.2f}"
                rows[f"`{thread_name}` running; waiting"] = cell
        unsampled_cores = max(0, sum_use("server") - sum_use(*running))
        rows["threads that exited between samples"] = f"{unsampled_cores:.2f}"
        rows["network and other kernel work"] = f"{sum_use('busy') - sum_use('server'):.2f}"
    else:
        rows["busy cores"] = f"{sum_use('busy'):.2f}"
    traffic = (sum_use(name) for name in ("sent_mb", "disk_read_mb", "disk_written_mb"))
    return rows | {
        "stolen": f"{sum_use('stolen'):.2f}",
        "idle, while a disk request is pending": f"{sum_use('iowait'):.2f}",
        "idle otherwise": f"{sum_use('idle'):.2f}",
        "MB/s sent; read; written": "; ".join(f"{rate:,.0f}" for rate in traffic),
    }


def list_use_rows(use: Json) -> Rows:
    return {
        f"*{role}:* {label}": cell
        for role, role_use in use.items()
        for label, cell in list_role_rows(role_use["machines"], role_use["machine_count"]).items()
    }


def format_table(columns: dict[str, Rows]) -> str:
    """Return a Markdown table. A row that the first column lacks follows its own predecessor."""
    labels: list[str] = []
    for rows in columns.values():
        position = 0
        for label in rows:
            if label not in labels:
                labels.insert(position, label)
            position = labels.index(label) + 1
    lines = [f"| | {' | '.join(columns)} |", "|---|" + "--:|" * len(columns)]
    for label in labels:
        lines.append(
            f"| {label} | {' | '.join(rows.get(label, '') for rows in columns.values())} |"
        )
    return "\n".join(lines)


def format_reports(reports: dict[str, Json]) -> str:
    return format_table(
        {
            name: list_request_rows(report) | list_use_rows(report["use"])
            for name, report in reports.items()
        }
    )


def format_values(label: str, key: str, rows: list[Json], digits: int = 0) -> str:
    """List `key` of each row, or the least, the median and the most of many rows."""
    values = [row.get(key, 0) for row in rows]
    if label.endswith(("machine", "node")) and len(values) > MAX_LISTED_MACHINES:
        label += " (least, median, most)"
        values = [min(values), statistics.median(values), max(values)]
    return f"{key} by {label}: " + " ".join(f"{value:.{digits}f}" for value in values)


def format_report(name: str, report: Json) -> str:
    """Return the figures by machine and by time, and then the table."""
    seconds = report["duration_seconds"]
    lines = []
    for role, role_use in report["use"].items():
        keys = ("busy", "stolen") if role == "load" else ("server", "stolen", "RssAnon_mib")
        for key in keys:
            digits = 0 if key.endswith("_mib") else 2
            lines.append(format_values(f"{role} machine", key, role_use["machines"], digits))
    node_ids = sorted(report["served_by"], key=lambda node_id: int(node_id[1:]))
    nodes = [{"searches/s": report["served_by"][node_id] / seconds} for node_id in node_ids]
    lines.append(format_values("serving node", "searches/s", nodes))
    for key in ("search_p99_ms", "write_p99_ms"):
        lines.append(format_values("load machine", key, report["parts"]))
    unit, series = ("second", "series") if seconds <= MAX_LISTED_SECONDS else ("window", "windows")
    for key in ("search_p99_ms", "write_p99_ms", "send_delay_max_ms", "failed_requests"):
        lines.append(format_values(unit, key, report[series]))
    lines += [f"{key}: {report[key]}" for key in ("failures", "causes", "retries", "hedges")]
    if layout := report.get("shards"):
        copies = [
            shard["serving_copies"] for shard in (layout.get("active") or {}).get("shards", [])
        ]
        lines.append(f"{copies=} ready={layout['ready_count']} activity={layout.get('activity')}")
    if events := report["events"]:
        lines.append("faults: " + ", ".join(f"{time:.1f} s {text}" for time, text in events))
        if events[-1][0] > seconds:
            lines.append("THE FAULTS OUTLASTED THE MEASUREMENT")
    lines += [error for part in report["parts"] for error in part["errors"]][:3]
    lines += report["violation_examples"][:3]
    return "\n".join([*lines, "", format_reports({name: report})])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", help="NAME.json of a measurement")
    paths = parser.parse_args().reports
    print(format_reports({path.stem: json.loads(path.read_text()) for path in paths}))


if __name__ == "__main__":
    main()
