"""Draws figures of several cluster runs against their node counts, as one SVG with a panel for each figure."""

import math
from collections.abc import Callable

from machine_records import Record

PANEL_WIDTH = 230
PANEL_HEIGHT = 170
PLOT_LEFT = 30
PLOT_WIDTH = 165
PLOT_BOTTOM = 135
PLOT_HEIGHT = 85
COLUMN_COUNT = 3
FIGURES: dict[str, Callable[[Record], float]] = {
    "Million events per second": lambda figures: figures["read_events_per_second"] / 1e6,
    "CPU-seconds per million events": lambda figures: figures["cpu_seconds_per_million_events"],
    "Busy cores, median machine": lambda figures: figures["machine_cores"]["median"],
    "Checkpoint, median seconds": lambda figures: figures["checkpoint_seconds"]["median"],
    "TCP connections, median node": lambda figures: figures["sockets"]["median"],
    "Resident GB, median node": lambda figures: figures["rss_megabytes"]["median"] / 1e3,
}


def draw_panel(title: str, values: dict[int, float]) -> list[str]:
    """`values` is by node count. The horizontal axis is logarithmic, and the vertical one starts at 0."""
    elements = [
        f'<text x="10" y="22" font-weight="bold">{title}</text>',
        f'<path d="M{PLOT_LEFT - 15} {PLOT_BOTTOM}h{PLOT_WIDTH + 30}" stroke="#999"/>',
        f'<text x="{PLOT_LEFT + PLOT_WIDTH / 2}" y="{PLOT_BOTTOM + 29}" text-anchor="middle">nodes</text>',
    ]
    points = []
    for node_count, value in sorted(values.items()):
        x = round(PLOT_LEFT + PLOT_WIDTH * math.log(node_count / min(values), max(values) / min(values)))
        y = round(PLOT_BOTTOM - PLOT_HEIGHT * value / max(values.values()))
        points.append(f"{x},{y}")
        elements.append(f'<circle cx="{x}" cy="{y}" r="4" fill="#0072b2"/>')
        elements.append(f'<text x="{x}" y="{y - 9}" text-anchor="middle">{value:.3g}</text>')
        elements.append(f'<text x="{x}" y="{PLOT_BOTTOM + 15}" text-anchor="middle">{node_count}</text>')
    return [*elements, f'<polyline points="{" ".join(points)}" fill="none" stroke="#0072b2"/>']


def draw_chart(runs: list[Record]) -> str:
    """`runs` are the summaries of runs with at least two different node counts."""
    height = PANEL_HEIGHT * math.ceil(len(FIGURES) / COLUMN_COUNT)
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{PANEL_WIDTH * COLUMN_COUNT + 20}" height="{height}" '
        'font-family="sans-serif" font-size="11">',
        '<rect width="100%" height="100%" fill="white"/>',
    ]
    for index, (title, get_value) in enumerate(FIGURES.items()):
        row, column = divmod(index, COLUMN_COUNT)
        elements.append(f'<g transform="translate({column * PANEL_WIDTH} {row * PANEL_HEIGHT})">')
        elements += [*draw_panel(title, {run["nodes"]: get_value(run["first_attempt"]) for run in runs}), "</g>"]
    return "\n".join([*elements, "</svg>"])
