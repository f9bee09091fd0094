"""Session jobs for tests of `reconcile`."""

import csv

from event_jobs import ObservedJob
from kafka_jobs import format_options

SINK_OPTIONS = {"connector": "filesystem", "path": "sessions", "format": "csv"}


def write_session_job(directory, source, bound="until"):
    (directory / "flink/sessions").mkdir(parents=True)
    (directory / "job.sql").write_text(f"""
        SET 'lockstep.window-end.{bound}' = '2024-01-01 00:10:00';
        {source}
        CREATE TABLE sessions (start_time TIMESTAMP(3), end_time TIMESTAMP(3), k STRING, event_count BIGINT)
        WITH ({format_options(SINK_OPTIONS)});
        INSERT INTO sessions SELECT window_start, window_end, k, COUNT(*)
        FROM SESSION(TABLE events PARTITION BY k, DESCRIPTOR(ts), INTERVAL '30' SECOND)
        GROUP BY window_start, window_end, k;""")


def run_until_input(directory, event_count):
    with ObservedJob(directory) as job:
        job.wait_for_input(event_count)
        job.wait_for_checkpoints(20)
        job.stop()


def read_event_counts(directory):
    """Returns the sorted counts of the job's sessions."""
    texts = [path.read_text() for path in directory.glob("sessions/part-*")]
    return sorted(int(row[3]) for text in texts for row in csv.reader(text.splitlines(keepends=True)))
