"""Draws search p99 against load for each cluster size in results.csv. Needs matplotlib.

Usage: plot_curve.py OUTPUT.svg
"""

import csv
import itertools
import sys
from pathlib import Path

from matplotlib import pyplot, rcParams

LATENCY_TARGET_MS = 50


def main() -> None:
    with Path(__file__).with_name("results.csv").open() as file:
        rows = list(csv.DictReader(file))
    rcParams["svg.fonttype"] = "none"
    figure, axes = pyplot.subplots(figsize=(7, 3.5), layout="constrained")
    for label, group in itertools.groupby(rows, key=lambda row: row["series"]):
        points = [(float(row["searches"]), float(row["search_p99_ms"])) for row in group]
        axes.loglog(*zip(*points, strict=True), "o-", label=label)
    axes.axhline(LATENCY_TARGET_MS, color="black", linestyle=":", label="target")
    axes.set_xlabel("offered searches/s")
    axes.set_ylabel("search p99, ms")
    axes.legend(loc="upper left", fontsize="small", frameon=False)
    figure.savefig(sys.argv[1], metadata={"Date": None})


if __name__ == "__main__":
    main()
