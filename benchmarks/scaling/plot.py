"""Draws searches against index nodes, from the runs in `results.csv`. Needs matplotlib."""

import argparse
import csv
from pathlib import Path

from matplotlib import pyplot, rcParams

TARGET_SEARCHES_PER_NODE = 1500
# Separates the markers of releases that ran with equal node counts.
RELEASE_OFFSET_FACTOR = 1.04


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="SVG file to write")
    arguments = parser.parse_args()
    runs = list(csv.DictReader(Path(__file__).with_name("results.csv").read_text().splitlines()))

    rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(7, 3.5), layout="constrained")
    for index, release in enumerate(sorted({run["release"] for run in runs})):
        for passed, marker, label in (("true", "o", "passed"), ("false", "x", "failed")):
            group = [run for run in runs if (run["release"], run["passed"]) == (release, passed)]
            axes.plot(
                [int(run["index_nodes"]) * RELEASE_OFFSET_FACTOR**index for run in group],
                [int(run["searches_per_second"]) for run in group],
                f"{marker}C{index}",
                fillstyle="none",
                label=f"{release}, {label}",
            )
    node_counts = sorted({int(run["index_nodes"]) for run in runs})
    target_rates = [TARGET_SEARCHES_PER_NODE * count for count in node_counts]
    axes.plot(node_counts, target_rates, ":k", label=f"target: {TARGET_SEARCHES_PER_NODE:,} a node")
    axes.set(xlabel="one-core index nodes", ylabel="offered searches/s", xscale="log", yscale="log")
    rates = [5_000, 10_000, 20_000, 50_000, 150_000]
    axes.set_xticks(node_counts, [str(count) for count in node_counts])
    axes.set_yticks(rates, [f"{rate:,}" for rate in rates])
    axes.minorticks_off()
    axes.legend(loc="lower right", fontsize="small", frameon=False)
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
