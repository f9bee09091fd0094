"""Draws figures of several cluster runs against their machine counts, as one SVG with a panel for each figure."""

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
    "CPU-seconds per million events": lambda run: run["without_kills"]["cpu_seconds_per_million_events"],
    "Checkpoint, median seconds": lambda run: run["without_kills"]["checkpoint_seconds"]["median"],
    "Kill to commit, median seconds": lambda run: run["seconds_from_kill_to_commit"]["median"],
    "TCP connections, median node": lambda run: run["without_kills"]["sockets"]["median"],
    "Resident MB, median node": lambda run: run["without_kills"]["rss_megabytes"]["median"],
    "Store requests per node and second": lambda run: run["without_kills"]["store_requests_per_node_second"],
}


def draw_panel(title: str, values: dict[int, float]) -> list[str]:
    """`values` is by machine count. The horizontal axis is logarithmic, and the vertical one starts at 0."""
    elements = [
        f'<text x="10" y="22" font-weight="bold">{title}</text>',
        f'<path d="M{PLOT_LEFT - 15} {PLOT_BOTTOM}h{PLOT_WIDTH + 30}" stroke="#999"/>',
        f'<text x="{PLOT_LEFT + PLOT_WIDTH / 2}" y="{PLOT_BOTTOM + 29}" text-anchor="middle">machines</text>',
    ]
    points = []
    for machine_count, value in sorted(values.items()):
        x = round(PLOT_LEFT + PLOT_WIDTH * math.log(machine_count / min(values), max(values) / min(values)))
        y = round(PLOT_BOTTOM - PLOT_HEIGHT * value / max(values.values()))
        points.append(f"{x},{y}")
        elements.append(f'<circle cx="{x}" cy="{y}" r="4" fill="#0072b2"/>')
        elements.append(f'<text x="{x}" y="{y - 9}" text-anchor="middle">{value:.3g}</text>')
        elements.append(f'<text x="{x}" y="{PLOT_BOTTOM + 15}" text-anchor="middle">{machine_count}</text>')
    return [*elements, f'<polyline points="{" ".join(points)}" fill="none" stroke="#0072b2"/>']


def draw_chart(runs: list[Record]) -> str:
    """`runs` are the summaries of runs with kills, with at least two different machine counts."""
    height = PANEL_HEIGHT * math.ceil(len(FIGURES) / COLUMN_COUNT)
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{PANEL_WIDTH * COLUMN_COUNT + 20}" height="{height}" '
        'font-family="sans-serif" font-size="11">',
        '<rect width="100%" height="100%" fill="white"/>',
    ]
    for index, (title, get_value) in enumerate(FIGURES.items()):
        row, column = divmod(index, COLUMN_COUNT)
        elements.append(f'<g transform="translate({column * PANEL_WIDTH} {row * PANEL_HEIGHT})">')
        elements += [*draw_panel(title, {run["machines"]: get_value(run) for run in runs}), "</g>"]
    return "\n".join([*elements, "</svg>"])
