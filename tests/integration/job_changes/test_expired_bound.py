"""A query that is added over a topic with deleted records emits no partial window."""

import json

import pytest
from kafka_driver import Message
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

IN_ORDER = list(range(27))
WITH_STRAGGLER = [*range(23), 12, *range(23, 27)]


@pytest.mark.parametrize(
    ("seconds", "first_retained_offset"),
    [(IN_ORDER, 27), (WITH_STRAGGLER, 23), (IN_ORDER, 26), (WITH_STRAGGLER, 24)],
    ids=["empty_log", "first_record_is_late", "control_one_record", "control_first_record_is_punctual"],
)
def test_deleted_records_leave_no_partial_window(seconds, first_retained_offset, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    driver.change_topic_settings(topic.name, {"retention.ms": -1})
    # The producer gives each record its event time as the Kafka timestamp, as Flink's sink does.
    times = [START_MS + 1000 * second for second in seconds]
    driver.produce(topic.name, [Message(json.dumps({"k": "a", "ms": time}), 0, timestamp=time) for time in times])
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    run_until_window(tmp_path, sql, "totals", 10)
    driver.delete_records(topic.name, 0, first_retained_offset)

    sql += topic.declare_table("events_copy") + declare_sink("added") + format_insert("added", "events_copy")
    run_until_window(tmp_path, sql, "totals", 10, "--allow-changes")
    topic.produce_seconds(range(27, 55))
    run_until_window(tmp_path, sql, "added", 40)
    totals = read_totals(tmp_path, "added")
    assert totals == dict.fromkeys(totals, 10)
