"""Compares a live job with backfills that use its overrides."""

from event_jobs import format_event, write_event_job
from kafka_driver import Message
from kafka_jobs import BOUNDED
from lockstep_command import read_committed_rows, run_lockstep
from replay_jobs import get_timestamp

SETTINGS = {"retention.ms": -1}
OVERRIDES = ("--overrides", "../overrides.jsonl")


def produce_seconds(driver, topic, seconds, first_tick=0, partition=0):
    """The records' Kafka timestamps are 200 ms apart."""
    timestamps = [get_timestamp(0) + 200 * (first_tick + index) for index in range(len(seconds))]
    records = zip(seconds, timestamps, strict=True)
    driver.produce(topic, [Message(format_event(time), partition, timestamp=timestamp) for time, timestamp in records])


def check_backfills(directory, source):
    """The backfill also emits the windows that are open at its end."""
    (directory / "overrides.jsonl").write_text(run_lockstep(directory, "audit", "job.sql", "--overrides").stdout)
    live_rows = read_committed_rows(directory / "output")["results"]
    for command in ("run", "reference"):
        backfill = write_event_job(directory / command, source | BOUNDED)
        run_lockstep(backfill, command, "job.sql", *OVERRIDES)
        assert read_committed_rows(backfill / "output").get("results", [])[: len(live_rows)] == live_rows
