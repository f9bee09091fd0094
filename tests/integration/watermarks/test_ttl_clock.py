"""A state TTL counts from the time at which a live Flink job would have read a row."""

import pytest
from event_jobs import ObservedJob, verify_job
from kafka_jobs import BOUNDED, create_topic, get_table_options
from lockstep_command import run_lockstep
from ttl_clock_jobs import (
    COLUMNS,
    DAY_MS,
    FUTURE_DAYS,
    JOIN,
    OPERATOR_KINDS,
    TIMED_COLUMNS,
    UNITED_TABLES,
    format_deduplication,
    produce_minutes,
    read_numbers,
    run_until_input,
    write_campaigns,
    write_ttl_job,
)

pytestmark = pytest.mark.xdist_group("ttl_clock")


def create_retained_topic(kafka, driver):
    """Returns its name and its table's options."""
    topic = create_topic(driver, settings={"retention.ms": -1})
    return topic, get_table_options(kafka, topic)


@pytest.mark.parametrize("operator_kind", OPERATOR_KINDS)
@pytest.mark.parametrize("columns", [COLUMNS, TIMED_COLUMNS], ids=["untimed", "timed"])
def test_rows_of_a_file_expire_a_ttl_after_the_first_record(columns, operator_kind, kafka, driver, tmp_path):
    topic, options = create_retained_topic(kafka, driver)
    write_campaigns(tmp_path, [days * DAY_MS for days in (-90, -60, 30_000, 30_001)])
    for minutes, id_ in [([0, 1], 0), ([2], 1), ([59], 3), ([60, 61], 1)]:
        produce_minutes(driver, topic, minutes, id_)
    united_tables = "(SELECT id, number FROM campaigns UNION ALL SELECT id, number FROM events)"
    queries = {"joined": JOIN, "first_rows": format_deduplication(united_tables)}
    write_ttl_job(tmp_path, {"events": options | BOUNDED}, queries, columns)
    run_lockstep(tmp_path, "run", "job.sql", "--operators", operator_kind)
    assert read_numbers(tmp_path, "joined") == [0, 1, 2, 59]
    assert read_numbers(tmp_path, "first_rows") == [60]
    verify_job(tmp_path)


def test_future_rows_of_a_file_stall_no_topic(kafka, driver, tmp_path):
    (topic, options), (_, quiet_options) = (create_retained_topic(kafka, driver) for _ in range(2))
    write_campaigns(tmp_path, [days * DAY_MS for days in FUTURE_DAYS])
    queries = {
        "first_rows": format_deduplication(UNITED_TABLES),
        "united": format_deduplication("(SELECT * FROM events UNION ALL SELECT * FROM quiet)"),
    }
    write_ttl_job(tmp_path, {"events": options, "quiet": quiet_options}, queries)
    with ObservedJob(tmp_path) as job:
        job.wait_for_input(len(FUTURE_DAYS))
        for minute in range(3):
            produce_minutes(driver, topic, [minute], id_=10 + minute)
            job.wait_until(lambda minute=minute: minute in read_numbers(tmp_path, "united"), f"record {minute}")
        job.stop()
    assert read_numbers(tmp_path, "first_rows") == [0, 1, 2]
    verify_job(tmp_path)


@pytest.mark.parametrize("operator_kind", OPERATOR_KINDS)
def test_a_change_of_the_order_keeps_the_clock(operator_kind, kafka, driver, tmp_path):
    """The Kafka timestamps are a day after the event times. A watermark of minute 90 expires the stamp of minute 0."""
    topic, options = create_retained_topic(kafka, driver)
    event_count = 0
    for order, minutes in [("watermark", [0, 1]), ("append", [2, 3]), ("append", [4, 90, 91, 92])]:
        queries = {"first_rows": format_deduplication("events")}
        write_ttl_job(tmp_path, {"events": options | {"scan.order": order}}, queries)
        produce_minutes(driver, topic, minutes, append_delay_ms=DAY_MS)
        event_count += len(minutes)
        run_until_input(tmp_path, event_count, "--operators", operator_kind)
    assert read_numbers(tmp_path, "first_rows") == [0, 91]
    verify_job(tmp_path)
