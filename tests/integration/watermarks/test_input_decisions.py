"""Decisions about watermarks and group offsets hold in a replay, beside other queries and for a successor."""

import json
import time

import pytest
from background_process import RunningJob
from event_jobs import ObservedJob, read_audit
from kafka_driver import Message
from kafka_jobs import BOUNDED
from lockstep_command import run_lockstep
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("input_decisions")

QUERY = declare_sink("totals") + format_insert("totals")
GAP_SECONDS = 3 * 86_400


def format_record(second):
    return json.dumps({"k": "a", "ms": START_MS + second * 1000})


def test_a_backfill_replays_an_accepted_watermark(kafka, driver, tmp_path):
    """The record of second 25 after the gap is late in the live job."""
    topic = EventTopic(kafka, driver)
    seconds = [0, 15, *(GAP_SECONDS + second for second in (45, 25, 65))]
    timestamps = range(1000, 6000, 1000)  # Far behind the event times, and each in a tick of its own.
    records = zip(map(format_record, seconds), timestamps, strict=True)
    driver.produce(topic.name, [Message(value, timestamp=timestamp) for value, timestamp in records])
    run_until_window(tmp_path, topic.declare_table() + QUERY, "totals", 40)

    backfill_directory = tmp_path / "backfill"
    backfill_directory.mkdir()
    (backfill_directory / "job.sql").write_text(topic.declare_table(options=BOUNDED) + QUERY)
    overrides = read_audit(tmp_path, "--overrides")
    (backfill_directory / "overrides.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in overrides))
    run_lockstep(backfill_directory, "run", "job.sql", "--overrides", "overrides.jsonl", "--parallelism", 2)
    assert read_totals(backfill_directory, "totals") == read_totals(tmp_path, "totals") | {60: 1}


def test_an_open_transaction_ends_the_idleness_of_its_partition(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)
    settings = {"transactional.id": topic.name, "transaction.timeout.ms": 600_000}
    driver.produce(topic.name, [Message(format_record(0), 0)], settings, "commit")
    topic.produce_seconds(range(15), 1)
    options = {"scan.watermark.idle-timeout": "1 s", "properties.isolation.level": "read_committed"}
    (tmp_path / "job.sql").write_text(topic.declare_table(options=options) + QUERY)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: 0 in read_totals(tmp_path, "totals"), "window 0")
        driver.produce(topic.name, [Message(format_record(15), 0)], settings)
        topic.produce_seconds(range(15, 25), 1)
        time.sleep(3)  # The duration of the transaction.
        driver.produce(topic.name, [], settings, "commit")
        job.wait_until(lambda: 10 in read_totals(tmp_path, "totals"), "window 10")
    assert read_totals(tmp_path, "totals")[10] == 11


def test_an_open_transaction_ends_the_idleness_of_its_table_in_a_union(kafka, driver, tmp_path):
    topic, busy_topic = EventTopic(kafka, driver), EventTopic(kafka, driver)
    settings = {"transactional.id": topic.name, "transaction.timeout.ms": 600_000}
    driver.produce(topic.name, [Message(format_record(0), 0)], settings, "commit")
    busy_topic.produce_seconds(range(15))
    options = {"scan.watermark.idle-timeout": "1 s", "properties.isolation.level": "read_committed"}
    sql = topic.declare_table(options=options) + busy_topic.declare_table("busy")
    sql += "CREATE VIEW all_events AS SELECT * FROM events UNION ALL SELECT * FROM busy;\n"
    (tmp_path / "job.sql").write_text(sql + declare_sink("totals") + format_insert("totals", "all_events"))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: 0 in read_totals(tmp_path, "totals"), "window 0")
        driver.produce(topic.name, [Message(format_record(15), 0)], settings)
        busy_topic.produce_seconds(range(15, 25))
        time.sleep(3)  # The duration of the transaction.
        driver.produce(topic.name, [], settings, "commit")
        job.wait_until(lambda: 10 in read_totals(tmp_path, "totals"), "window 10")
    assert read_totals(tmp_path, "totals")[10] == 11


@pytest.mark.parametrize("node_count", [1, 2])
def test_a_union_does_not_defer_the_watermark_of_another_query(node_count, kafka, driver, tmp_path):
    """Both partitions have second 40 before second 15 arrives, so that record is late in the query of their table."""
    topic, slow_topic = EventTopic(kafka, driver, partition_count=2), EventTopic(kafka, driver, partition_count=2)
    options = {"scan.order": "watermark"}
    sql = topic.declare_table(options=options) + slow_topic.declare_table("slow", options) + QUERY
    sql += "CREATE VIEW all_events AS SELECT * FROM events UNION ALL SELECT * FROM slow;\n"
    (tmp_path / "job.sql").write_text(sql + declare_sink("united") + format_insert("united", "all_events"))
    for partition in (0, 1):
        topic.produce_seconds([*range(10), 40], partition)
        slow_topic.produce_seconds(range(15), partition)
    with ObservedJob(tmp_path, "--nodes", node_count) as job:
        job.wait_until(lambda: 0 in read_totals(tmp_path, "totals"), "window 0")
        topic.produce_seconds([15])
        for partition in (0, 1):
            topic.produce_seconds(range(41, 65), partition)
            slow_topic.produce_seconds(range(15, 65), partition)
        job.wait_until(lambda: 50 in read_totals(tmp_path, "totals"), "window 50")
    assert read_totals(tmp_path, "totals") == {0: 20, 40: 20, 50: 20}


def test_a_deferred_watermark_follows_the_others_during_an_open_transaction(kafka, driver, tmp_path):
    """The committed records of both partitions have passed second 80."""
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds([0, 100], 0)
    topic.produce_seconds(range(85), 1)
    settings = {"transactional.id": topic.name, "transaction.timeout.ms": 600_000}
    driver.produce(topic.name, [Message(format_record(101), 0)], settings)
    options = {"scan.order": "watermark", "properties.isolation.level": "read_committed"}
    (tmp_path / "job.sql").write_text(topic.declare_table(options=options) + QUERY)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: 70 in read_totals(tmp_path, "totals") or job.count_checkpoints() > 200, "window 70")
    driver.produce(topic.name, [], settings, "commit")
    assert 70 in read_totals(tmp_path, "totals")


def test_a_deferred_watermark_follows_the_others_after_a_restart_at_an_open_transaction(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds([0, 100], 0)
    topic.produce_seconds(range(45), 1)
    settings = {"transactional.id": topic.name, "transaction.timeout.ms": 600_000}
    driver.produce(topic.name, [Message(format_record(101), 0)], settings)
    options = {"scan.order": "watermark", "properties.isolation.level": "read_committed"}
    run_until_window(tmp_path, topic.declare_table(options=options) + QUERY, "totals", 30)
    topic.produce_seconds(range(45, 85), 1)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: 70 in read_totals(tmp_path, "totals") or job.count_checkpoints() > 200, "window 70")
    driver.produce(topic.name, [], settings, "commit")
    assert 70 in read_totals(tmp_path, "totals")
