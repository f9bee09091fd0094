"""`verify` accepts correct output and rejects wrong output."""

import dataclasses

import pytest
from event_jobs import FILE_SOURCE, verify_job, write_partitions
from kafka_jobs import FILE_SINK, create_topic, get_table_options, make_messages, run_job, write_job
from lockstep_command import run_lockstep
from refusable_jobs import run_until_unless_refused
from test_handover import DIFFERENT_STATUS, make_row, reconcile, run_file_job
from tumble_jobs import EventTopic, declare_sink, format_insert, run_until_window

pytestmark = pytest.mark.xdist_group("verify_verdicts")


def test_the_published_remainder_of_a_session_is_verified(tmp_path):
    """Flink has committed the record at the rollback's boundary, so the remainder ends there."""
    run_file_job(tmp_path, [(seconds, 1) for seconds in (24, 26, 30)], [make_row(30, 34, 1, 1)], until=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(24, 30, 1, 2))]
    verify_job(tmp_path)


def test_files_with_an_earlier_avro_codec_are_verified(kafka, driver, tmp_path):
    topic = create_topic(driver)
    for index, codec in enumerate(["snappy", "deflate"]):
        driver.produce(topic, make_messages([index]))
        write_job(tmp_path, get_table_options(kafka, topic), FILE_SINK | {"format": "avro", "avro.codec": codec})
        assert run_until_unless_refused(
            tmp_path, lambda index=index: len(list(tmp_path.glob("output/results/part-*"))) > index
        )
    verify_job(tmp_path)


def test_a_renamed_sink_with_a_not_null_column_is_verified(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    for name, seconds, start_second in [("totals", range(15), 0), ("renamed", range(15, 25), 10)]:
        topic.produce_seconds(seconds)
        sink = declare_sink(name, "totals").replace("BIGINT", "BIGINT NOT NULL")
        sql = topic.declare_table() + sink + format_insert(name, total="SUM(price)")
        run_until_window(tmp_path, sql, "totals", start_second, "--allow-changes")
    verify_job(tmp_path)


@pytest.mark.parametrize(
    "changes", [{}, {"key": '{"id":2}'}, {"headers": {"a": "x", "b": "z"}}], ids=["same", "key", "header"]
)
def test_a_message_with_a_wrong_key_or_header_is_a_difference(kafka, driver, tmp_path, changes):
    topic, flink_topic = create_topic(driver), create_topic(driver)
    write_partitions(tmp_path / "input", [['{"id":1,"price":5,"tags":{"a":"x","b":"y"}}']])
    key_options = {"key.format": "json", "key.fields": "id", "value.fields-include": "EXCEPT_KEY"}
    columns = "id INT, price INT, tags MAP<STRING, STRING>"
    sink_columns = "id INT, price INT, headers MAP<STRING, STRING> METADATA"
    run_job(write_job(tmp_path, FILE_SOURCE, get_table_options(kafka, topic) | key_options, columns, sink_columns))
    (message,) = driver.consume(topic)
    driver.produce(flink_topic, [dataclasses.replace(message, headers=dict(reversed(message.headers.items())))])
    (offset,) = driver.produce(topic, [dataclasses.replace(message, **changes)])
    driver.delete_records(topic, 0, offset)
    expected_status = DIFFERENT_STATUS if changes else 0
    verify_job(tmp_path, expected_status=expected_status)
    (tmp_path / "flink.sql").write_text((tmp_path / "job.sql").read_text().replace(topic, flink_topic))
    output = run_lockstep(tmp_path, "diff", "job.sql", "flink.sql", expected_status=expected_status).stdout
    assert ("another key or other headers" in output) == bool(changes)
    write_partitions(tmp_path / "flink/results", [[message.value]])
    run_lockstep(tmp_path, "diff", "job.sql", "flink")


def test_verify_writes_nothing_to_the_marker_topic(kafka, driver, tmp_path):
    topic = create_topic(driver)
    write_partitions(tmp_path / "input", [['{"id":1}']])
    run_job(write_job(tmp_path, FILE_SOURCE, get_table_options(kafka, topic), "id INT", "id INT"))
    last_offset = driver.consume(f"_lockstep.{topic}")[-1].offset
    verify_job(tmp_path)
    assert driver.consume(f"_lockstep.{topic}")[-1].offset == last_offset
