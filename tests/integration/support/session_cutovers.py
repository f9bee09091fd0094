"""Runs `reconcile`, and reads the sessions that result."""

from cutover_jobs import format_time
from event_jobs import ObservedJob
from kafka_jobs import read_file_rows
from refusable_jobs import run_for_status


def run_reconcile(directory, flink_until):
    """Publishes, and returns the exit status."""
    return run_for_status(
        directory,
        "reconcile",
        "job.sql",
        "flink",
        "--flink-until",
        format_time(flink_until),
        "--publish",
        "--trust-flink-files",
    )


def list_event_counts(directory):
    return sorted(row["event_count"] for row in read_file_rows(directory))


def resume_edited_job(directory, sql, event_count):
    (directory / "job.sql").write_text(sql)
    with ObservedJob(directory, "--allow-changes") as job:
        job.wait_for_input(event_count)
        job.wait_for_checkpoints(20)
        job.stop()
