"""Jobs whose input files change or have malformed records."""

import json

from lockstep_command import run_lockstep


def append_lines(directory, name, lines):
    (directory / "input").mkdir(exist_ok=True)
    with (directory / "input" / name).open("a") as file:
        file.writelines(f"{line}\n" for line in lines)


def format_grouping(function):
    return f"FROM {function}(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end"


def read_audit_kinds(directory):
    lines = run_lockstep(directory, "audit", "job.sql", "--records").stdout.split("\n")[:-1]
    return {record["offset"]: record["kind"] for record in map(json.loads, lines)}
