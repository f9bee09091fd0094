"""Session jobs for tests of a cutover from Flink."""

import datetime
import json
import re

from event_jobs import (
    FILE_SOURCE,
    RESULT_COLUMNS,
    START_TIME,
    format_event,
    write_event_job,
    write_partitions,
)
from lockstep_command import run_lockstep

DIFFERENT_STATUS = 1
COLUMNS = "window_start TIMESTAMP(3), window_end TIMESTAMP(3), k BIGINT, event_count BIGINT"
AGGREGATE = "SELECT window_start, window_end, k, COUNT(*) AS n FROM TABLE({}) GROUP BY window_start, window_end, k"
SESSIONS = AGGREGATE.format("SESSION(TABLE events PARTITION BY k, DESCRIPTOR(t), INTERVAL '4' SECOND)")
WINDOWS = AGGREGATE.format("TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND)")


def format_time(seconds):
    return f"{START_TIME + datetime.timedelta(seconds=seconds):%Y-%m-%d %H:%M:%S}"


def make_row(start, end, key, event_count):
    return {"window_start": format_time(start), "window_end": format_time(end), "k": key, "event_count": event_count}


def make_split_session(boundary):
    """Returns (seconds, key) in arrival order. Key 1 has one session, which a late record splits at `boundary` - 4.

    In the canonical order the record at -5 arrives after the session that ends at -4 has fired.
    """
    return [(boundary + offset, key) for offset, key in ((-10, 1), (-8, 1), (-2, 1), (-5, 1), (1, 1), (3, 1))]


def add_settings(path, **bounds):
    settings = "".join(f"SET 'lockstep.window-end.{name}' = '{format_time(time)}';\n" for name, time in bounds.items())
    path.write_text(settings + path.read_text())


def run_file_job(directory, events, flink_rows, query=SESSIONS, **bounds):
    write_partitions(directory / "input", [[format_event(*event) for event in events]])
    write_partitions(directory / "flink/results", [[json.dumps(row, separators=(",", ":")) for row in flink_rows]])
    (directory / "job.sql").write_text(
        write_event_job(directory, FILE_SOURCE, query).joinpath("job.sql").read_text().replace(RESULT_COLUMNS, COLUMNS)
    )
    add_settings(directory / "job.sql", **bounds)
    run_lockstep(directory, "run", "job.sql", "--parallelism", 1)


def reconcile(directory, flink_until, *options, flink="flink", expected_status=0, trusts_files=True):
    """Returns the printed rows with their labels, and the last line."""
    arguments = ["reconcile", "job.sql", flink, "--flink-until", format_time(flink_until), *options]
    arguments += ["--trust-flink-files"] * trusts_files
    output = run_lockstep(directory, *arguments, expected_status=expected_status).stdout
    rows = [(label, json.loads(row)) for label, row in re.findall(r"^(\w+) \w+ (\{.*)", output, re.MULTILINE)]
    return rows, output.splitlines()[-1]
