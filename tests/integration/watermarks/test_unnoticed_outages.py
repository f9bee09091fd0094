"""Outages after which a partition must hold the watermark while its producer backs off."""

import time

import pytest
from event_jobs import ObservedJob, format_event, list_audit_records, write_event_job
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options
from outage_jobs import IDLE_TIMEOUT, check_no_record_is_late, produce_events, run_interruptible_proxy
from under_replicated_topics import count_idle_overrides

pytestmark = pytest.mark.xdist_group("unnoticed_outages")


def run_outage_of_idle_partitions(kafka, driver, directory, outage_seconds):
    topic = create_topic(driver, 2)
    produce_events(driver, topic, [0, 1], [0, 11, 12])
    write_event_job(directory, get_table_options(kafka, topic, "PROXY") | IDLE_TIMEOUT)
    with run_interruptible_proxy(kafka) as is_down, ObservedJob(directory) as job:
        job.wait_until(lambda: count_idle_overrides(directory) >= 2, "the idleness of both partitions")
        is_down.set()
        time.sleep(outage_seconds)
        is_down.clear()
        produce_events(driver, topic, [1], [40])
        time.sleep(2.5)  # The backoff of partition 0's producer is less than twice the outage.
        produce_events(driver, topic, [0], [13, 40])
        check_no_record_is_late(job, directory)


def test_brief_outage_of_an_idle_partition_makes_no_record_late(kafka, driver, tmp_path):
    run_outage_of_idle_partitions(kafka, driver, tmp_path, outage_seconds=2)


def run_outage_behind_open_transaction(kafka, driver, directory, waiting_record_count):
    """An open transaction on partition 1 holds the table while partition 0 gets `waiting_record_count` records."""
    topic = create_topic(driver, 2)
    transactional = {"transactional.id": topic, "transaction.timeout.ms": 600_000}
    produce_events(driver, topic, [0, 1], [0, 11, 12])
    driver.produce(topic, [Message(format_event(40), 1)], transactional)
    time.sleep(0.5)  # The next records are in a later tick.
    driver.produce(topic, [Message(format_event(12), 0)] * waiting_record_count)
    write_event_job(directory, get_table_options(kafka, topic, "PROXY") | IDLE_TIMEOUT)
    with run_interruptible_proxy(kafka) as is_down, ObservedJob(directory, "--memory-limit", "128MiB") as job:
        time.sleep(2)  # The reader of partition 0 fills its buffer.
        is_down.set()
        time.sleep(10)
        is_down.clear()
        driver.produce(topic, [], transactional, "commit")
        time.sleep(8)  # The backoff of partition 0's producer.
        produce_events(driver, topic, [0], [13, 40])
        job.wait_for_input(waiting_record_count + 9)
        job.stop()
    assert list_audit_records(directory) == []


def test_outage_of_a_partition_with_a_full_buffer_makes_no_record_late(kafka, driver, tmp_path):
    run_outage_behind_open_transaction(kafka, driver, tmp_path, waiting_record_count=200_000)
