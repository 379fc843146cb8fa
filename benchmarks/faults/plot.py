"""Draw latency plots from reports of `tidegate bench --json`.

Needs matplotlib. `load` takes one report for each rate; `lag` takes one for each client.
"""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot, rcParams
from matplotlib.axes import Axes

from harness import Json

LATENCY_TARGET_MS = 50
CLIENT_NAMES = {"grpc": "Rust client", "http": "round-robin HTTP"}


def draw_load(axes: Axes, reports: list[Json]) -> None:
    reports.sort(key=lambda report: report["offered_searches_per_second"])
    rates = [report["offered_searches_per_second"] / 1000 for report in reports]
    for operation, color in (("search", "C0"), ("write", "C1")):
        worst = [max(window[f"{operation}_p99_ms"] for window in r["windows"]) for r in reports]
        axes.plot(rates, worst, "o-", color=color, label=f"{operation} p99, worst window")
        medians = [report[f"{operation}_p50_ms"] for report in reports]
        axes.plot(rates, medians, ".--", color=color, label=f"{operation} p50")
    axes.set_xlabel("thousand searches/s, with writes at a fifth of that")


def draw_lag(axes: Axes, reports: list[Json], fault_second: float) -> None:
    for report in reports:
        rate = report["offered_searches_per_second"]
        axes.plot(
            [second["second"] + 0.5 for second in report["series"]],
            [second["search_p99_ms"] for second in report["series"]],
            ".-",
            label=f"search p99, {CLIENT_NAMES[report['protocol']]}, {rate:,.0f}/s",
        )
    axes.axvline(fault_second, ymax=0.8, color="gray", label="3 of 12 replicas start to lag by 2 s")
    axes.set_xlabel("second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["load", "lag"])
    parser.add_argument("output", type=Path, help="SVG file to write")
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--fault-second", type=float, default=0, help="when the lag started")
    arguments = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in arguments.reports]

    rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(7, 3.5), layout="constrained")
    if arguments.kind == "load":
        draw_load(axes, reports)
    else:
        draw_lag(axes, reports, arguments.fault_second)
    axes.axhline(LATENCY_TARGET_MS, color="black", linestyle=":", label="target")
    axes.set_ylabel("ms")
    axes.set_ylim(0, 1.5 * axes.get_ylim()[1])
    axes.legend(loc="upper left", ncols=2, fontsize="small", frameon=False)
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
