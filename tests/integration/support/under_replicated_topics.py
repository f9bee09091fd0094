"""Counts the idle overrides of a job."""

from event_jobs import read_audit


def count_idle_overrides(directory):
    return sum(override["kind"] == "idle" for override in read_audit(directory, "--overrides"))
