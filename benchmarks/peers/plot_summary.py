"""Draws the README's plot from the tables of docs/benchmarks.md. Needs matplotlib."""

import re
from pathlib import Path

from matplotlib import pyplot, rcParams
from matplotlib.axes import Axes

DOCS = Path(__file__).resolve().parents[2] / "docs"
LATENCY_TARGET_MS = 50


def read_first_row(heading: str) -> dict[str, str]:
    """Returns the cells of the first table row below `heading`, by column name."""
    section = (DOCS / "benchmarks.md").read_text(encoding="utf-8").split(f"\n## {heading}\n")[1]
    header, _, row, *_ = (
        [cell.strip() for cell in line.strip("|").split("|")]
        for line in section.splitlines()
        if line.startswith("|")
    )
    return dict(zip(header, row, strict=True))


def parse_range(cell: str) -> tuple[float, float]:
    values = [float(number) for number in re.findall(r"\d+(?:\.\d+)?", cell)]
    return min(values), max(values)


def draw_ranges(axes: Axes, bars: list[tuple[str, str, str]], unit: str) -> None:
    """Draws each (label, cell, color) as a bar to the best run, and lighter to the worst."""
    for index, (label, cell, color) in enumerate(bars):
        low, high = parse_range(cell)
        axes.barh(label, high, height=0.6, color=color, alpha=0.4)
        axes.barh(label, low, height=0.6, color=color)
        axes.text(high, index, f" {low:g} to {high:g} {unit}", va="center")
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    share = read_first_row("One replica share")
    peers = read_first_row("The index against other libraries")
    rcParams.update({"svg.hashsalt": "tidegate", "axes.titlesize": 10})
    figure, (latency, cores) = pyplot.subplots(1, 2, figsize=(9, 1.9), layout="constrained")

    bars = [(name, share[f"{name} p99, ms"], "C0") for name in ("Search", "Write")]
    draw_ranges(latency, bars, "ms")
    latency.axvline(LATENCY_TARGET_MS, color="black", linestyle=":")
    latency.text(LATENCY_TARGET_MS, 0.5, " target", va="center")
    latency.set_xlim(0, 1.2 * LATENCY_TARGET_MS)
    most_cores = parse_range(share["Cores a replica"])[1]
    latency.set_title(
        "p99 latency at 12,500 searches/s and 30,000 writes/s\n"
        f"for each replica, on {most_cores:.1f} cores (3M rows, 64 dimensions)"
    )

    faiss_cell = peers["Faiss, IVF fast scan"]
    bars = [("Tidegate", peers["Tidegate"], "C0"), ("Faiss", faiss_cell, "C7")]
    draw_ranges(cores, bars, "cores")
    cores.set_xlim(0, 1.5 * parse_range(faiss_cell)[1])
    cores.set_title(
        "CPU of the index alone for that load, at a recall of 0.95\n"
        "(140,000 text embeddings, 768 dimensions)"
    )
    figure.savefig(DOCS / "images" / "summary.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
