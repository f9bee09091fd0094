"""Kafka jobs for tests of the commands that replay a stored job."""

import json

from background_process import RunningJob
from cutover_jobs import COLUMNS, SESSIONS, add_settings, format_time, make_row, reconcile
from event_jobs import (
    EVENT_COLUMNS,
    START_TIME,
    format_event,
    get_watermark,
)
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_rows, write_job
from lockstep_command import FAILED_STATUS, run_lockstep

# Key 1 has a session that spans the boundary at 100. Each record of key 2 is a session.
EVENTS = [(10, 2), (20, 2), (30, 2), (40, 2), (94, 1), (96, 1), (99, 1), (102, 1), (130, 2)]
SPANNING_ROW = make_row(94, 106, 1, 4)


def get_timestamp(seconds):
    return round((START_TIME.timestamp() + seconds) * 1000)


def produce_events(driver, topic, events, partition=0):
    messages = [Message(format_event(time, key), partition, timestamp=get_timestamp(time)) for time, key in events]
    driver.produce(topic, messages)


def has_marker(directory, seconds):
    try:
        markers = [path.read_text() for path in directory.glob("output/results/_lockstep/complete-*")]
    except FileNotFoundError:
        return False
    return any(json.loads(marker)["watermark"] >= get_watermark(seconds) for marker in markers)


def run_until_watermark(directory, seconds, *arguments):
    with RunningJob(directory, *arguments) as job:
        job.wait_until(lambda: has_marker(directory, seconds), "the completeness marker")
        job.stop()


def record_positions(directory, seconds):
    """A job records its read positions at its first checkpoint, and then once a minute."""
    run_until_watermark(directory, seconds)
    pattern = ".lockstep/positions/*/[0-9]*"
    paths = set(directory.glob(pattern))
    with RunningJob(directory) as job:
        job.wait_until(lambda: set(directory.glob(pattern)) - paths, "the recorded positions")
        job.stop()


def get_group_options(topic):
    return {"scan.startup.mode": None, "properties.group.id": topic, "properties.auto.offset.reset": "earliest"}


class SessionJob:
    def __init__(self, kafka, driver, directory, partition_count=1, events=EVENTS):
        self.directory = directory
        self.topic = create_topic(driver, partition_count, settings={"retention.ms": -1})
        self._source = get_table_options(kafka, self.topic)
        produce_events(driver, self.topic, events)
        (directory / "flink/results").mkdir(parents=True)

    def write_sql(self, options, **bounds):
        write_job(self.directory, self._source | options, FILE_SINK, EVENT_COLUMNS, COLUMNS, SESSIONS)
        add_settings(self.directory / "job.sql", **bounds or {"until": 100})

    def start_at(self, seconds, **bounds):
        options = {"scan.startup.mode": "timestamp", "scan.startup.timestamp-millis": get_timestamp(seconds)}
        self.write_sql(options, **bounds)

    def check_publication(self):
        assert reconcile(self.directory, 120, "--publish")[0] == [("published", SPANNING_ROW)]
        assert read_file_rows(self.directory).count(SPANNING_ROW) == 1

    def check_refusal(self):
        rows = read_file_rows(self.directory)
        arguments = ["reconcile", "job.sql", "flink", "--flink-until", format_time(120), "--publish"]
        message = run_lockstep(self.directory, *arguments, expected_status=FAILED_STATUS).stderr
        assert read_file_rows(self.directory) == rows
        return message
