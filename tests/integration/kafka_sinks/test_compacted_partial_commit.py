"""A partially committed Kafka transaction whose aborted part is compacted before the sink's takeover."""

import json
import struct

import pytest
from background_process import RunningJob
from compacted_topics import COMPACTION_SETTINGS
from fault_proxies import send_kafka_request
from kafka_driver import Message
from kafka_jobs import consume_ids
from known_bugs import mark_known_bug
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


@mark_known_bug(174, is_deterministic=False)
def test_partial_commit_is_completed_after_retention_has_deleted_the_aborted_rows(kafka, driver, tmp_path):
    """No consumer of committed records has seen a row."""
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [MARKER])
    fence_producer(kafka, frame)
    wait_until(
        lambda: (
            driver.list_end_offsets(output_topic, "read_committed")
            == driver.list_end_offsets(output_topic, "read_uncommitted")
        ),
        "the abort",
    )
    for partition in range(3):
        driver.delete_records(output_topic, partition, -1)
    finish_job(kafka, tmp_path)
    assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))
