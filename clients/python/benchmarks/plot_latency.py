"""Plots p99 latency against load, with the limits, from a CSV file of measured steps.

The columns are system, scale, render_p99_ms, edit_p99_ms and reindex_p99_ms. Rows with equal
system and scale are repeated runs: the line joins their medians, and a bar shows their range.
"""

import argparse
import csv
import math
import statistics
from pathlib import Path
from typing import NamedTuple

import matplotlib
from cycler import cycler
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator


class Panel(NamedTuple):
    column: str
    title: str
    limit_ms: int


class Step(NamedTuple):
    system: str
    scale: float
    latencies_ms: dict[str, float]


PANELS = (
    Panel("render_p99_ms", "Render", 5),
    Panel("edit_p99_ms", "Edit", 20),
    Panel("reindex_p99_ms", "Re-index", 250),
)
MARKERS = "osD^v"
STYLE = {
    "axes.prop_cycle": cycler(color=["#0072b2", "#56b4e9", "#d55e00", "#009e73", "#000000"]),
    "axes.spines.right": False,
    "axes.spines.top": False,
    "svg.fonttype": "none",
    # Fixed element IDs make the output reproducible.
    "svg.hashsalt": "tidemark",
}


def parse_positive_number(row: dict[str, str], column: str) -> float:
    text = row.get(column, "")
    try:
        if 0 < (number := float(text)) < math.inf:
            return number
    except ValueError:
        pass
    raise ValueError(f"{column} must be a number above 0, but is {text!r}")


def read_steps(path: Path) -> list[Step]:
    """Returns the rows of the file, or raises ValueError with the number of an invalid line."""
    steps = []
    with path.open(newline="", encoding="utf-8-sig") as file:
        reader = csv.DictReader(file, restval="", skipinitialspace=True)
        try:
            for row in reader:
                if not (system := row.get("system", "").strip()):
                    raise ValueError("system is missing")
                latencies = {
                    each.column: parse_positive_number(row, each.column) for each in PANELS
                }
                steps.append(Step(system, parse_positive_number(row, "scale"), latencies))
        except ValueError as error:
            raise ValueError(f"{path}, line {reader.line_num}: {error}") from error
    if not steps:
        raise ValueError(f"{path} has no rows")
    return steps


def draw_panel(axes: Axes, panel: Panel, steps: list[Step]) -> None:
    runs: dict[str, dict[float, list[float]]] = {}
    for step in steps:
        latency = step.latencies_ms[panel.column]
        runs.setdefault(step.system, {}).setdefault(step.scale, []).append(latency)
    axes.set(title=f"{panel.title} (limit {panel.limit_ms} ms)", yscale="log")
    for index, (system, runs_by_scale) in enumerate(runs.items()):
        scales, latencies = zip(*sorted(runs_by_scale.items()), strict=True)
        medians = [statistics.median(each) for each in latencies]
        marker = MARKERS[index % len(MARKERS)]
        (line,) = axes.plot(scales, medians, marker=marker, markersize=4, label=system)
        minimums, maximums = list(map(min, latencies)), list(map(max, latencies))
        axes.vlines(scales, minimums, maximums, color=line.get_color(), linewidth=1)
    axes.axhline(panel.limit_ms, color="0.3", linestyle="--", linewidth=1, label="Limit")
    axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter("{x:g}x")
    axes.yaxis.set_major_formatter("{x:,g}")
    axes.yaxis.set_minor_locator(NullLocator())
    axes.grid(color="0.9")


def create_figure(steps: list[Step]) -> Figure:
    figure = Figure(figsize=(10, 4), layout="constrained")
    all_axes = figure.subplots(1, len(PANELS), sharey=True)
    for axes, panel in zip(all_axes, PANELS, strict=True):
        draw_panel(axes, panel, steps)
    all_axes[0].set_ylabel("p99 latency, ms")
    figure.supxlabel("Offered load, in multiples of vandel", fontsize="medium")
    handles, labels = all_axes[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside upper center", ncols=len(labels), frameon=False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps_file", type=Path)
    parser.add_argument("image_file", type=Path, help="its suffix selects the format: .svg or .png")
    arguments = parser.parse_args()
    try:
        steps = read_steps(arguments.steps_file)
        with matplotlib.rc_context(STYLE):
            create_figure(steps).savefig(arguments.image_file, metadata={"Date": None})
    except (OSError, ValueError) as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
