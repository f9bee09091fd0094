"""A backlog releases event-time results to state with a TTL when a live job would have."""

import json
import time

import pytest
from event_jobs import ObservedJob, verify_job
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options
from known_bugs import mark_known_bug
from ttl_clock_jobs import (
    MINUTE_MS,
    format_deduplication,
    read_numbers,
    write_campaigns,
    write_ttl_job,
)

IDLE_TIMEOUT = {"scan.watermark.idle-timeout": "1 s"}
UNITED_EVENTS = "(SELECT * FROM events UNION ALL SELECT * FROM quiet)"
DAY_MINUTES = 24 * 60
# With the TTL of 1 h, each record of id 0 is a first row, if the watermark has released the previous one in time.
FIRST_ROW_MINUTES = [100, 200, 300]


class DeduplicationJob:
    """A record's number is its event time in minutes. The log starts a day ago."""

    def __init__(self, kafka, driver, directory, partition_counts, options):
        self._driver, self._directory = driver, directory
        self._start_ms = round(time.time() * 1000) - DAY_MINUTES * MINUTE_MS
        self.topics = {name: create_topic(driver, count) for name, count in partition_counts.items()}
        tables = {name: get_table_options(kafka, topic) | options for name, topic in self.topics.items()}
        write_campaigns(directory, [0])
        table = UNITED_EVENTS if "quiet" in tables else "events"
        write_ttl_job(directory, tables, {"first_rows": format_deduplication(table, "ts")})

    def produce(self, minute, id_, partition=0, table="events", append_minute=None):
        row = {"id": id_, "number": minute, "ms": self._start_ms + minute * MINUTE_MS}
        timestamp = self._start_ms + (append_minute or minute) * MINUTE_MS
        self._driver.produce(self.topics[table], [Message(json.dumps(row), partition, timestamp=timestamp)])

    def produce_busy_partition(self):
        for minute in FIRST_ROW_MINUTES:
            self.produce(minute, id_=0)
            self.produce(minute + 1, id_=minute)
        self.produce(400, id_=400)
        self.produce(500, id_=500)

    def run_until_number(self, number):
        with ObservedJob(self._directory) as job:
            job.wait_until(lambda: number in read_numbers(self._directory, "first_rows"), f"row {number}")
            job.stop()

    def check_rows(self, *other_numbers):
        self.run_until_number(400)
        numbers = [number for number in read_numbers(self._directory, "first_rows") if 2 < number <= 400]
        later_minutes = [minute + 1 for minute in FIRST_ROW_MINUTES]
        assert numbers == sorted([*FIRST_ROW_MINUTES, *later_minutes, 400, *other_numbers])
        verify_job(self._directory)


@pytest.mark.parametrize("is_idle_at_stop", [False, True])
@pytest.mark.parametrize("has_later_record", [False, True])
def test_a_gap_in_one_partition_holds_no_result(has_later_record, is_idle_at_stop, kafka, driver, tmp_path):
    job = DeduplicationJob(kafka, driver, tmp_path, {"events": 2}, IDLE_TIMEOUT)
    job.produce(0, id_=-1, partition=1)
    job.produce(1, id_=-2)
    job.produce(2, id_=-3)
    if is_idle_at_stop:
        job.run_until_number(1)
    job.produce_busy_partition()
    if has_later_record:
        job.produce(450, id_=450, partition=1)
    job.check_rows()


def test_a_record_that_ends_the_wait_for_idleness_holds_no_earlier_result(kafka, driver, tmp_path):
    job = DeduplicationJob(kafka, driver, tmp_path, {"events": 2}, {"scan.watermark.idle-timeout": "10 min"})
    job.produce(0, id_=-1, partition=1)
    job.produce_busy_partition()
    with ObservedJob(tmp_path) as process:
        process.wait_for_checkpoints(10)
        job.produce(450, id_=450, partition=1)
        process.wait_until(lambda: 400 in read_numbers(tmp_path, "first_rows"), "row 400")
        process.stop()
    job.check_rows()


def test_a_retry_at_the_end_of_a_gap_is_not_late(kafka, driver, tmp_path):
    job = DeduplicationJob(kafka, driver, tmp_path, {"events": 2}, IDLE_TIMEOUT)
    job.produce(0, id_=-1, partition=1)
    job.produce_busy_partition()
    for minute in (450, 350):
        job.produce(minute, id_=minute, partition=1, append_minute=450)
    job.check_rows(350)


def test_a_partition_that_is_added_during_a_stop_holds_no_earlier_result(kafka, driver, tmp_path):
    job = DeduplicationJob(kafka, driver, tmp_path, {"events": 1}, {})
    job.produce(1, id_=-2)
    job.produce(2, id_=-3)
    job.run_until_number(1)
    job.produce_busy_partition()
    driver.grow_topic(job.topics["events"], 2)
    job.produce(450, id_=450, partition=1)
    job.check_rows()


@mark_known_bug(680)
def test_a_gap_in_a_whole_table_holds_no_result(kafka, driver, tmp_path):
    job = DeduplicationJob(kafka, driver, tmp_path, {"events": 1, "quiet": 1}, IDLE_TIMEOUT)
    job.produce(0, id_=-1, table="quiet")
    job.produce_busy_partition()
    job.produce(450, id_=450, table="quiet")
    job.check_rows()
