"""Queries whose conditions the planner hoists."""

from tumble_jobs import declare_sink, format_insert

CLOCK_QUERY = declare_sink("clock") + format_insert("clock", total="MAX(price)")
WINDOWS = {
    "tumble": "TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND)",
    "hop": "HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '15' SECOND)",
    "cumulate": "CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' SECOND, INTERVAL '30' SECOND)",
    "session": "SESSION(TABLE events PARTITION BY k, DESCRIPTOR(ts), INTERVAL '6' SECOND)",
}


def format_query(name, source, total="COUNT(*)", having=""):
    return declare_sink(name) + (
        f"INSERT INTO {name} SELECT window_end, {total} FROM {source} GROUP BY window_start, window_end, k {having};\n"
    )
