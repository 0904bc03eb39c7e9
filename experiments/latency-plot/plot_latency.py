"""Writes latency.svg from steps.csv, which has the p99 in ms of each benchmark step."""

import csv
import math
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
COLORS = {"Tidemark 0.4": "#0072b2", "Tidemark 0.3": "#777777", "PostgreSQL": "#d55e00"}
TITLES = {"publishing": "publishing, standalone", "vandel": "vandel, three servers"}
LIMITS_MILLIS = {"render": 5, "edit": 20}
PANEL_WIDTH = 340
PANEL_HEIGHT = 180


def compute_y(millis: float) -> float:
    """Maps 1 to 100 ms onto the panel's height, logarithmically."""
    return round(PANEL_HEIGHT * (1 - math.log10(millis) / 2), 1)


def draw_text(x: float, y: float, text: object, anchor: str, color: str = "#222") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_panel(steps: list[dict[str, str]], transaction: str) -> list[str]:
    max_scale = max(int(step["scale"]) for step in steps)
    unit_width = PANEL_WIDTH // max_scale
    title = f"{TITLES[steps[0]['workload']]}: {transaction} p99, ms"
    elements = [draw_text(0, -14, title, "start")]
    for millis in (1, 2, 5, 10, 20, 50, 100):
        y = compute_y(millis)
        stroke = 'stroke="#ddd"'
        if millis == LIMITS_MILLIS[transaction]:
            stroke = 'stroke="#222" stroke-dasharray="5 4"'
            elements.append(draw_text(2, y - 4, "limit", "start"))
        elements.append(f'<path d="M0 {y}H{PANEL_WIDTH}" {stroke}/>')
        elements.append(draw_text(-6, y + 4, millis, "end"))
    for scale in sorted({int(step["scale"]) for step in steps}):
        elements.append(draw_text(scale * unit_width, PANEL_HEIGHT + 18, scale, "middle"))
    elements.append(draw_text(PANEL_WIDTH / 2, PANEL_HEIGHT + 36, "Multiple of the load", "middle"))
    for system, color in COLORS.items():
        points = [
            (int(step["scale"]) * unit_width, compute_y(float(step[transaction])))
            for step in steps
            if step["system"] == system
        ]
        path = " ".join(f"{x},{y}" for x, y in points)
        elements.append(f'<polyline points="{path}" fill="none" stroke="{color}"/>')
        elements += [f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>' for x, y in points]
    return elements


def write_plot() -> None:
    steps = list(csv.DictReader((DIRECTORY / "steps.csv").read_text().splitlines()))
    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="820" height="570"',
        ' font-family="sans-serif" font-size="13" stroke-width="1.5">',
        '<rect width="820" height="570" fill="white"/>',
    ]
    for index, (system, color) in enumerate(COLORS.items()):
        elements.append(draw_text(270 + 140 * index, 22, f"&#9679; {system}", "middle", color))
    for row_index, workload in enumerate(TITLES):
        workload_steps = [step for step in steps if step["workload"] == workload]
        for column_index, transaction in enumerate(LIMITS_MILLIS):
            origin = f"{45 + 410 * column_index} {70 + 270 * row_index}"
            elements.append(f'<g transform="translate({origin})">')
            elements += [*draw_panel(workload_steps, transaction), "</g>"]
    (DIRECTORY / "latency.svg").write_text("\n".join([*elements, "</svg>\n"]))


if __name__ == "__main__":
    write_plot()
