"""A partially committed Kafka transaction whose aborted part is compacted before the sink's takeover."""

import json
import re
import struct

import pytest
from background_process import RunningJob
from compacted_topics import COMPACTION_SETTINGS
from fault_proxies import send_kafka_request
from kafka_driver import Message
from kafka_jobs import consume_ids, create_topic, get_table_options, make_messages, write_job
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS
from partial_commits import (
    MARKER,
    ROW_COUNT,
    commit_partitions,
    finish_job,
    kill_job_at_commit,
    run_proxies,
    write_keyed_job,
)
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("compacted_partial_commit")

INIT_PRODUCER_ID = 22


def compact_aborted_records(driver, topic, key_prefix):
    """Waits until `topic` has no record whose key starts with `key_prefix`."""
    driver.change_topic_settings(topic, COMPACTION_SETTINGS)
    tombstones = [Message(None, index, "roll") for index in range(len(driver.describe_partitions(topic)))]

    def is_compacted():
        driver.produce(topic, tombstones)  # The cleaner skips the active segment.
        return not any(message.key.startswith(key_prefix) for message in driver.consume(topic, "read_uncommitted"))

    wait_until(is_compacted, f"the compaction of topic {topic}")


@pytest.mark.parametrize("aborted_part", ["marker", "output"])
def test_partial_commit_is_completed_after_compaction(aborted_part, kafka, driver, tmp_path):
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [0, 1, 2] if aborted_part == "marker" else [MARKER])
    send_kafka_request(kafka.ports[0]["PROXIED"], frame[:-2] + b"\0\0")  # The same request as an abort.
    if aborted_part == "marker":
        compact_aborted_records(driver, f"_lockstep.{output_topic}", "progress/")
    else:
        compact_aborted_records(driver, output_topic, '{"id"')
    with run_proxies(kafka, lambda _index, _api_key, _frame, forward: forward()), RunningJob(tmp_path) as job:
        status = job.process.wait(timeout=120)
    ids = sorted(json.loads(message.value)["id"] for message in driver.consume(output_topic) if message.value)
    assert (status, len(ids), ids) == (0, ROW_COUNT, list(range(ROW_COUNT)))


def fence_producer(kafka, commit_frame):
    """Aborts with a new epoch, as a timeout does. The cleaner keeps the last transaction of a current epoch."""
    request = struct.pack(">hh", INIT_PRODUCER_ID, 2) + commit_frame[8:-12] + struct.pack(">ib", 60_000, 0)
    send_kafka_request(kafka.ports[0]["PROXIED"], struct.pack(">i", len(request)) + request)


def has_control_record(log_path):
    try:
        log = log_path.read_bytes()
    except FileNotFoundError:  # The cleaner is replacing the segment.
        return True
    header = struct.Struct(">8xi9xh34xi")
    while len(log) >= header.size:
        length, attributes, record_count = header.unpack_from(log)
        if attributes & 0x20 and record_count > 0:
            return True
        log = log[12 + length :]
    return False


def expire_control_records(kafka, driver, topic):
    driver.change_topic_settings(topic, COMPACTION_SETTINGS | {"delete.retention.ms": 0})

    def has_abort_expired():
        driver.produce(topic, [Message(None, index, "roll") for index in range(3)])
        return not any(map(has_control_record, kafka.directory.glob(f"node-*/{topic}-*/*.log")))

    wait_until(has_abort_expired, "the removal of the abort markers")


def test_partial_commit_is_completed_after_the_abort_marker_has_expired(kafka, driver, tmp_path):
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [MARKER])
    fence_producer(kafka, frame)
    expire_control_records(kafka, driver, output_topic)
    with run_proxies(kafka, lambda _index, _api_key, _frame, forward: forward()), RunningJob(tmp_path) as job:
        status = job.process.wait(timeout=120)
    ids = sorted(json.loads(message.value)["id"] for message in driver.consume(output_topic) if message.value)
    assert (status, len(ids), ids) == (0, ROW_COUNT, list(range(ROW_COUNT)))


def test_committed_rows_whose_keys_were_overwritten_are_not_published_again(kafka, driver, tmp_path):
    """Only partition 0 is committed. Another producer overwrites all of its keys, and one key of partition 1."""
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [MARKER, 0])
    fence_producer(kafka, frame)
    written = driver.consume(output_topic, "read_uncommitted")
    overwritten = [message for message in written if message.partition == 0]
    overwritten.append(next(message for message in written if message.partition == 1))
    driver.produce(output_topic, [Message("newer", message.partition, message.key) for message in overwritten])
    expire_control_records(kafka, driver, output_topic)
    finish_job(kafka, tmp_path)
    values = {message.key: message.value for message in driver.consume(output_topic) if message.value}
    assert values == {message.key: message.value if message.partition else "newer" for message in written}
    assert len(values) == ROW_COUNT


@pytest.mark.parametrize(
    ("committed_partitions", "has_other_producer"),
    [([], False), ([1], False), pytest.param([], True, marks=mark_known_bug(174))],
    ids=["aborted", "partly_committed", "other_producer"],
)
def test_partial_commit_is_completed_after_retention_has_deleted_the_aborted_rows(
    committed_partitions, has_other_producer, kafka, driver, tmp_path
):
    """A consumer of committed records sees each row once, before or after the deletion."""
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [MARKER, *committed_partitions])
    fence_producer(kafka, frame)
    wait_until(
        lambda: (
            driver.list_end_offsets(output_topic, "read_committed")
            == driver.list_end_offsets(output_topic, "read_uncommitted")
        ),
        "the abort",
    )
    earlier_ids = consume_ids(driver, output_topic)
    if has_other_producer:
        driver.produce(output_topic, [Message("other", partition, "other") for partition in range(3)])
    for partition in range(3):
        driver.delete_records(output_topic, partition, -1)
    finish_job(kafka, tmp_path)
    assert sorted(earlier_ids + consume_ids(driver, output_topic)) == list(range(ROW_COUNT))


def test_abort_of_a_rejected_transaction_does_not_repeat_the_previous_one(kafka, driver, tmp_path):
    """The abort follows the previous progress marker, whose rows retention then deletes."""
    topic, output_topic = create_topic(driver), create_topic(driver, 3)
    sink = get_table_options(kafka, output_topic) | {"key.format": "json", "key.fields": "id"}
    columns = "id INT, padding STRING"
    write_job(tmp_path, get_table_options(kafka, topic), sink, columns, columns)
    row_count = 30
    driver.produce(topic, make_messages(range(row_count)))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(driver.consume(output_topic)) == row_count, "the first rows")
        driver.change_topic_settings(output_topic, {"max.message.bytes": 1000})
        while job.process.poll() is None:  # The broker applies the setting after a delay.
            driver.produce(topic, make_messages([row_count], padding_size=2000))
            row_count += 1
            wait_until(
                lambda count=row_count: job.process.poll() is not None or len(driver.consume(output_topic)) == count,
                "the large row or its rejection",
            )
        job.wait_for_exit(FAILED_STATUS)
    earlier_ids = consume_ids(driver, output_topic)
    for partition in range(3):
        driver.delete_records(output_topic, partition, -1)
    row_id = re.search(r"add '(\w+)'", job.read_log())[1]
    write_job(tmp_path, get_table_options(kafka, topic), sink | {"sink.skip.rows": row_id}, columns, columns)
    driver.produce(topic, make_messages([row_count]))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: row_count in consume_ids(driver, output_topic), "the row after the rejected one")
    assert earlier_ids + consume_ids(driver, output_topic) == [*range(row_count - 1), row_count]


def test_delayed_intent_of_a_fenced_publisher_is_rejected(kafka, driver, tmp_path):
    """It arrives after a multiple of 8 takeovers, so compaction would replace the current intent by it."""
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    intent_frames = []

    def drop_intent(_index, _api_key, frame, forward):
        if b"intent/" not in frame:
            return forward()
        intent_frames.append(frame)
        return None

    with run_proxies(kafka, drop_intent), RunningJob(tmp_path) as job:
        job.wait_until(lambda: intent_frames, "the first intent")
    marker_topic = f"_lockstep.{output_topic}"
    stale_key = re.search(rb"intent/[\w/-]+/slot-\d", intent_frames[0])[0].decode()
    while not any(message.key == stale_key for message in driver.consume(marker_topic, "read_uncommitted")):
        _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [0, 2])
    fence_producer(kafka, frame)
    send_kafka_request(kafka.ports[0]["PROXIED"], intent_frames[0])
    compact_aborted_records(driver, marker_topic, "progress/")

    def has_one_intent():
        driver.produce(marker_topic, [Message(None, 0, "roll")])
        return sum(message.key == stale_key for message in driver.consume(marker_topic)) == 1

    wait_until(has_one_intent, "the compaction of the intents")
    finish_job(kafka, tmp_path)
    assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))
