"""Errors that a test plants in a file sink, to show that `verify` finds them."""

import re

from event_jobs import verify_job

DIFFERENT_STATUS = 1


def assert_planted_errors_are_found(directory, *options, sink_path="output/results", marker="", verdict="different"):
    """Loses, repeats and changes the first JSON row that has `marker`, and then restores the sink."""
    paths = sorted((directory / sink_path).glob("part-*"))
    path, row = next((path, line) for path in paths for line in path.read_text().splitlines(True) if marker in line)
    text = path.read_text()
    changed_row = re.sub(r"}\n", ',"planted":1}\n', row)
    for planted_rows, finding in (("", "missing"), (row * 2, "unexpected"), (changed_row, "unexpected")):
        path.write_text(text.replace(row, planted_rows, 1))
        output = verify_job(directory, *options, expected_status=DIFFERENT_STATUS)
        assert output.splitlines()[-1].startswith(verdict) and f"  {finding} " in output, output
    path.write_text(text)
