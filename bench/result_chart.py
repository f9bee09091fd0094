"""Draws the CPU cost of each engine on each workload as an SVG dot chart with a logarithmic axis."""

import math
import statistics

from result_table import DUCKDB, FLINK, JET, LOCKSTEP

COLORS = {LOCKSTEP: "#0072b2", DUCKDB: "#e69f00", JET: "#009e73", FLINK: "#cc3311"}
AXIS_EXPONENTS = range(-2, 3)
AXIS_LEFT = 110
DECADE_WIDTH = 110
ROW_HEIGHT = 22
HEADER_HEIGHT = 60
WIDTH = 680


def compute_x(cost: float) -> float:
    return round(AXIS_LEFT + (math.log10(cost) - AXIS_EXPONENTS[0]) * DECADE_WIDTH, 1)


def draw_chart(costs: dict[str, dict[str, list[float]]]) -> str:
    """Returns the chart of the medians of costs[workload][engine], which are CPU-seconds per million events."""
    bottom = HEADER_HEIGHT + ROW_HEIGHT * len(costs)
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{bottom + 25}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        '<text x="10" y="22" font-weight="bold">CPU-seconds per million events</text>',
        f'<text x="{WIDTH - 10}" y="42" text-anchor="end">{FLINK} / {LOCKSTEP}</text>',
    ]
    for index, (engine, color) in enumerate(COLORS.items()):
        elements.append(f'<text x="{250 + 90 * index}" y="22" fill="{color}">&#9679; {engine}</text>')
    for exponent in AXIS_EXPONENTS:
        x = compute_x(10**exponent)
        elements.append(f'<path d="M{x} {HEADER_HEIGHT - 12}V{bottom}" stroke="#ddd"/>')
        elements.append(f'<text x="{x}" y="{bottom + 15}" text-anchor="middle">{10**exponent:g}</text>')
    for index, (name, engine_costs) in enumerate(costs.items()):
        y = HEADER_HEIGHT + ROW_HEIGHT * index
        medians = {engine: statistics.median(values) for engine, values in engine_costs.items() if values}
        elements.append(f'<text x="10" y="{y + 4}">{name}</text>')
        for engine, cost in medians.items():
            elements.append(f'<circle cx="{compute_x(cost)}" cy="{y}" r="5" fill="{COLORS[engine]}"/>')
        if FLINK in medians and LOCKSTEP in medians:
            ratio = medians[FLINK] / medians[LOCKSTEP]
            elements.append(f'<text x="{WIDTH - 10}" y="{y + 4}" text-anchor="end">{ratio:.0f}</text>')
    return "\n".join([*elements, "</svg>\n"])
