"""Compares one run of a recorded case with Flink's result."""

import json

from lockstep_command import REFUSED_STATUS, prepare_job, read_committed_rows, run_lockstep
from recorded_cases import get_expected_status, read_expected_rows


def check_case(case, directory, *arguments):
    """Runs the case with a command and its options, and returns the report if the job succeeds."""
    prepare_job(case, directory)
    if (case / "overrides.jsonl").exists():
        arguments += ("--overrides", case / "overrides.jsonl")
    expected_status = get_expected_status(case)
    result = run_lockstep(directory, *arguments, "job.sql", "--report", "report.json", expected_status=expected_status)
    if expected_status != 0:
        assert "internal error" not in result.stderr
        assert expected_status != REFUSED_STATUS or not (directory / "output").exists()
        return None
    expected_rows = read_expected_rows(case)
    assert read_committed_rows(directory / "output") == expected_rows
    report = json.loads((directory / "report.json").read_text())
    assert report["output_rows"] <= sum(map(len, expected_rows.values()))  # A CSV row may span several lines.
    return report


def check_updating_case(case, directory, *arguments):
    """Runs a case with `print` sinks, and compares the last row of each key with Flink's table."""
    tables = {}
    for line in run_lockstep(prepare_job(case, directory), *arguments, "job.sql").stdout.splitlines():
        sink, row = line.split("> ", 1)
        tables.setdefault(sink, {})[row.partition('"value_')[0]] = row.encode()
    assert {sink: sorted(rows.values()) for sink, rows in tables.items()} == read_expected_rows(case)
