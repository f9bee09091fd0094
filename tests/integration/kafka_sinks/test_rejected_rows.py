"""A row that a broker rejects fails the job with its id, and 'sink.skip.rows' continues past it."""

import json
import re

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import BOUNDED, consume_ids, create_topic, get_table_options, run_job, write_job
from lockstep_command import FAILED_STATUS, run_lockstep

pytestmark = pytest.mark.xdist_group("rejected_rows")

COLUMNS = "id INT, padding STRING, created TIMESTAMP(3)"


def make_message(id_, padding="", created="2020-01-01 00:00:00"):
    return Message(json.dumps({"id": id_, "padding": padding, "created": created}))


def write_copy_job(directory, source, sink):
    return write_job(directory, source, sink, COLUMNS, f"{COLUMNS} METADATA FROM 'timestamp'")


def list_parts(directory):
    return list(directory.glob(".lockstep/parts/*/[0-9]*"))


def get_skip_option(log):
    return {"sink.skip.rows": re.search(r"add '(\w+)' to the option 'sink.skip.rows'", log)[1]}


@pytest.mark.parametrize(
    ("fields", "setting"),
    [({"padding": "x" * 6000}, "max.message.bytes"), ({"created": "2999-01-01 00:00:00"}, "timestamp.after.max.ms")],
    ids=["size", "timestamp"],
)
def test_an_invalid_row_is_not_checkpointed_and_can_be_skipped(kafka, driver, tmp_path, fields, setting):
    topic, output_topic = create_topic(driver), create_topic(driver, settings={"max.message.bytes": 5000})
    driver.produce(topic, [make_message(id_, **(fields if id_ == 7 else {})) for id_ in range(1000)])
    source, sink = get_table_options(kafka, topic) | BOUNDED, get_table_options(kafka, output_topic)
    log = run_job(write_copy_job(tmp_path, source, sink), FAILED_STATUS).stderr
    assert setting in log
    assert driver.consume(output_topic, "read_uncommitted") == []

    option = get_skip_option(log)
    assert "skips row" in run_job(write_copy_job(tmp_path, source, sink | option)).stderr
    assert consume_ids(driver, output_topic) == [id_ for id_ in range(1000) if id_ != 7]
    record = json.loads(run_lockstep(tmp_path, "audit", "job.sql", "--records").stdout)
    assert record["kind"] == "skipped_result"
    assert option["sink.skip.rows"] in record["reason"]
    run_lockstep(tmp_path, "verify", "job.sql")


def test_a_checkpointed_row_can_be_skipped(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver), create_topic(driver)
    source, sink = get_table_options(kafka, topic), get_table_options(kafka, output_topic)
    driver.produce(topic, [make_message(0)])
    with RunningJob(write_copy_job(tmp_path, source, sink)) as job:
        job.wait_until(lambda: consume_ids(driver, output_topic), "the first row")
        driver.change_topic_settings(output_topic, {"max.message.bytes": 5000})
        driver.produce(topic, [make_message(1), make_message(2, "x" * 6000), make_message(3)])
        log = job.wait_for_exit(FAILED_STATUS)
    with RunningJob(write_copy_job(tmp_path, source, sink | get_skip_option(log))) as job:
        job.wait_until(lambda: 3 in consume_ids(driver, output_topic), "the last row")
        job.stop()
    assert consume_ids(driver, output_topic) == [0, 1, 3]
    run_lockstep(tmp_path, "verify", "job.sql")


def test_the_size_limit_applies_after_compression(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver), create_topic(driver, settings={"max.message.bytes": 5000})
    driver.produce(topic, [make_message(0, "x" * 60000)])
    sink = get_table_options(kafka, output_topic) | {"properties.compression.type": "zstd"}
    run_job(write_copy_job(tmp_path, get_table_options(kafka, topic) | BOUNDED, sink))
    assert consume_ids(driver, output_topic) == [0]


def test_a_compacted_topic_requires_a_key_before_the_job_starts(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver), create_topic(driver, settings={"cleanup.policy": "compact"})
    driver.produce(topic, [make_message(0)])
    source, sink = get_table_options(kafka, topic) | BOUNDED, get_table_options(kafka, output_topic)
    assert "is compacted" in run_job(write_copy_job(tmp_path, source, sink), FAILED_STATUS).stderr
    run_job(write_copy_job(tmp_path, source, sink | {"key.format": "json", "key.fields": "id"}))
    assert consume_ids(driver, output_topic) == [0]


def test_a_failed_attempt_leaves_no_parts(kafka, driver, tmp_path):
    """Neither attempt saves a checkpoint: the first is killed, and the second fails."""
    topic, output_topic = create_topic(driver), create_topic(driver)
    driver.produce(topic, [make_message(id_, "x" * 500_000) for id_ in range(20)])
    write_copy_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic))
    with RunningJob(tmp_path, "--checkpoint-interval", "600s", "--memory-limit", "128MiB") as job:
        job.wait_until(lambda: list_parts(tmp_path), "a part")
    driver.change_topic_settings(output_topic, {"max.message.bytes": 5000})
    assert "max.message.bytes" in run_job(tmp_path, FAILED_STATUS).stderr
    assert list_parts(tmp_path) == []


def test_an_added_filter_gets_past_a_row_with_a_far_future_timestamp(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver), create_topic(driver)
    driver.produce(topic, [make_message(0), make_message(1, created="2999-01-01 00:00:00"), make_message(2)])
    write_copy_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic))
    assert "timestamp.after.max.ms" in run_job(tmp_path, FAILED_STATUS).stderr
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(sql.replace("FROM events", "FROM events WHERE id <> 1"))
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: 2 in consume_ids(driver, output_topic), "the last row")
    assert consume_ids(driver, output_topic) == [0, 2]
