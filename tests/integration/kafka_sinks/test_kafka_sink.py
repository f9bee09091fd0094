"""The Kafka sink against a real broker, read by Kafka's Java consumer."""

import json
import random
import shutil
import struct
import threading
import time

import pytest
from background_process import RunningJob
from cluster_client import start_node, submit_job, wait_for_nodes
from fault_proxies import (
    ADD_PARTITIONS,
    END_TRANSACTION,
    INIT_PRODUCER_ID,
    PRODUCE,
    run_kafka_proxy,
    send_kafka_request,
)
from kafka_driver import Message
from kafka_jobs import (
    BOUNDED,
    consume_ids,
    create_topic,
    get_table_options,
    make_messages,
    run_job,
    write_job,
)
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from server_process import wait_until

MAX_APPEND_DELAY_SECONDS = 1  # The default of 'scan.order.max-append-delay'.
TICK_SECONDS = 0.2  # The default of 'pipeline.auto-watermark-interval'.

pytestmark = pytest.mark.xdist_group("kafka_sink")

PRODUCER_FENCED = 90


def write_copy_job(kafka, driver, directory, listener="PLAINTEXT", sink_options=None):
    """Returns the input and output topics of a job that copies ids."""
    topic, output_topic = create_topic(driver), create_topic(driver, 2)
    sink = get_table_options(kafka, output_topic, listener) | (sink_options or {})
    write_job(directory, get_table_options(kafka, topic), sink)
    return topic, output_topic


def copy_ids(driver, directory, topic, output_topic, ids):
    """Runs the job until it has published `ids`, which continue the ids from 0."""
    driver.produce(topic, make_messages(ids))
    with RunningJob(directory) as job:
        job.wait_until(lambda: len(consume_ids(driver, output_topic)) >= ids.stop, "the output")
        job.stop()
    assert consume_ids(driver, output_topic) == list(range(ids.stop))


@pytest.mark.parametrize("codec", ["none", "gzip", "snappy", "lz4", "zstd"])
def test_keys_headers_and_timestamps_match_the_java_producer(kafka, driver, tmp_path, codec):
    topic, output_topic = create_topic(driver, 7), create_topic(driver, 7)
    names = ["é" * (index % 5) + str(index) for index in range(3000)]
    rows = [json.dumps({"name": name}, separators=(",", ":"), ensure_ascii=False) for name in names]
    driver.produce(topic, [Message(row, None, row, 9000 - index, {"n": str(index)}) for index, row in enumerate(rows)])
    columns = "name STRING, created TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', headers MAP<STRING, BYTES> METADATA"
    options = {"key.format": "json", "key.fields": "name", "properties.compression.type": codec}
    sink = get_table_options(kafka, output_topic) | options | {"properties.max.request.size": 5000}
    run_job(write_job(tmp_path, get_table_options(kafka, topic) | BOUNDED, sink, columns, columns))
    expected, actual = (
        sorted(
            (message.key, message.value, message.partition, message.timestamp, message.headers)
            for message in driver.consume(name)
        )
        for name in (topic, output_topic)
    )
    assert actual == expected


def test_windows_equal_the_reference_through_kills(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver, 8), create_topic(driver, 3)
    generator = random.Random(1)

    def make_event(index):
        seconds = index / 1000 - generator.expovariate(3) + 10
        text = f"2020-01-01 00:{int(seconds // 60):02}:{seconds % 60 // 0.001 / 1000:06.3f}"
        value = {"user_id": int(generator.paretovariate(0.5)) % 500, "price": generator.random(), "event_time": text}
        return Message(json.dumps(value), generator.randrange(8))

    columns = """user_id INT, price DOUBLE, event_time TIMESTAMP(3),
        WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND"""
    query = """SELECT window_start, user_id, SUM(price)
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' SECOND))
        GROUP BY window_start, window_end, user_id"""
    stop_offsets = ";".join(f"partition:{partition},offset:9000" for partition in range(8))
    source = get_table_options(kafka, topic) | {
        "scan.bounded.mode": "specific-offsets",
        "scan.bounded.specific-offsets": stop_offsets,
    }
    sink_columns = "window_start TIMESTAMP(3), user_id INT, total DOUBLE"
    write_job(tmp_path, source, get_table_options(kafka, output_topic), columns, sink_columns, query)
    stalled_ticks = set()

    def produce_events(indexes):
        start_time = time.time()
        driver.produce(topic, map(make_event, indexes))
        if (end_time := time.time()) - start_time > MAX_APPEND_DELAY_SECONDS:
            stalled_ticks.update(range(int(start_time / TICK_SECONDS), int(end_time / TICK_SECONDS) + 1))

    for start in range(0, 70000, 7000):
        with RunningJob(tmp_path, "--nodes", generator.choice([1, 3])):
            for step in range(start, start + 7000, 700):
                produce_events(range(step, step + 700))
                time.sleep(generator.uniform(0, 0.15))
    assert driver.consume(output_topic, "read_uncommitted")
    produce_events(range(70000, 80000))
    run_job(tmp_path)
    # The reference replays only the clock raises to a time at which the test itself found the broker stalled.
    overrides = run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout.splitlines()
    raises = [entry for entry in map(json.loads, overrides) if entry.get("kind") == "raise_clock"]
    expected_raises = [entry for entry in raises if entry["step"]["tick"] in stalled_ticks]
    (tmp_path / "overrides.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in expected_raises))
    run_lockstep(tmp_path, "reference", "job.sql", "--overrides", "overrides.jsonl", "--output-directory", "expected")
    rows = sorted(message.value.encode() for message in driver.consume(output_topic))
    assert rows == read_committed_rows(tmp_path / "expected")["results"]
    markers = {message.key: json.loads(message.value) for message in driver.consume(f"_lockstep.{output_topic}")}
    marker = markers[f"complete/{output_topic}/results"]
    assert marker["watermark"] == 2**63 - 1
    assert marker["end_offsets"] == driver.list_end_offsets(output_topic, "read_committed")


@pytest.mark.parametrize("is_commit_applied", [False, True])
def test_kill_at_the_commit_and_restart_after_the_transaction_timeout(kafka, driver, tmp_path, is_commit_applied):
    """Scenario S11, first part."""
    is_interrupting = True
    commit_seen = threading.Event()

    def handle_request(api_key, _, forward):
        if api_key != END_TRANSACTION or not is_interrupting:
            return forward()
        if is_commit_applied:
            forward()
        commit_seen.set()
        return None

    topics = write_copy_job(kafka, driver, tmp_path, "PROXIED", {"properties.transaction.timeout.ms": 1000})
    driver.produce(topics[0], make_messages(range(100)))
    with run_kafka_proxy(kafka, handle_request):
        with RunningJob(tmp_path) as job:
            job.wait_until(commit_seen.is_set, "the commit request")
        time.sleep(2)
        assert consume_ids(driver, topics[1]) == (list(range(100)) if is_commit_applied else [])
        is_interrupting = False
        copy_ids(driver, tmp_path, *topics, range(100, 200))
    assert len(consume_ids(driver, topics[1], "read_uncommitted")) == (200 if is_commit_applied else 300)


def test_delayed_commit_does_not_apply_to_the_next_transaction(kafka, driver, tmp_path):
    """Scenario S11, second part: the first commit request arrives again when the next transaction is half written."""
    delayed_frames, error_codes = [], []
    is_next_transaction_open = False

    def handle_request(api_key, frame, forward):
        nonlocal is_next_transaction_open
        if api_key == END_TRANSACTION and not delayed_frames:
            delayed_frames.append(frame)
            return None
        response = forward()
        is_next_transaction_open |= api_key == ADD_PARTITIONS and bool(delayed_frames)
        if api_key == PRODUCE and is_next_transaction_open and b'"id"' in frame and not error_codes:
            reply = send_kafka_request(kafka.ports[0]["PROXIED"], delayed_frames[0])
            error_codes.append(struct.unpack_from(">h", reply, 13)[0])
        return response

    topic, output_topic = write_copy_job(kafka, driver, tmp_path, "PROXIED", {"properties.max.request.size": 1000})
    with run_kafka_proxy(kafka, handle_request), RunningJob(tmp_path) as job:
        for ids in (range(10), range(10, 1000)):
            driver.produce(topic, make_messages(ids))
            job.wait_until(lambda ids=ids: len(consume_ids(driver, output_topic)) >= ids.stop, "the output")
        job.stop()
    assert error_codes == [PRODUCER_FENCED]
    assert consume_ids(driver, output_topic) == list(range(1000))


def test_publisher_of_an_ended_attempt_does_not_abort_its_successor(kafka, driver, tmp_path):
    """The first attempt is still retrying the end of its epoch while the second has an open transaction."""
    stale_identities = []
    is_rescaled, is_next_transaction_open = threading.Event(), threading.Event()

    def handle_request(api_key, frame, forward):
        if b"-complete" in frame:
            return forward()
        identity = frame[-11:-1]  # Of InitProducerId: the producer id and the epoch.
        if api_key == INIT_PRODUCER_ID and identity != b"\xff" * 10:
            stale_identities.append(identity)
            if identity == stale_identities[0] and not is_next_transaction_open.is_set():
                return None
        if api_key == END_TRANSACTION and is_rescaled.is_set():
            is_next_transaction_open.set()
            time.sleep(1)  # Longer than the pause between two retries.
        return forward()

    topic, output_topic = create_topic(driver, 2), create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic, "PROXIED"))
    driver.produce(topic, make_messages(range(10), 2))
    with run_kafka_proxy(kafka, handle_request), start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: stale_identities, "the first commit")
        with start_node(tmp_path):
            wait_for_nodes(tmp_path, 2)
            is_rescaled.set()
            driver.produce(topic, make_messages(range(10, 20), 2))
            wait_until(lambda: len(consume_ids(driver, output_topic)) >= 20, "the output")
    assert consume_ids(driver, output_topic, "read_uncommitted") == list(range(20))


def test_lost_repeated_and_slow_requests(kafka, driver, tmp_path):
    generator = random.Random(2)

    def handle_request(api_key, _, forward):
        draw = generator.random() if api_key in (PRODUCE, INIT_PRODUCER_ID, ADD_PARTITIONS, END_TRANSACTION) else 1
        if draw < 0.1:
            return None
        if draw < 0.12:
            time.sleep(1.6)  # The transaction times out.
        response = forward()
        if draw < 0.25:
            return None
        return forward() if draw < 0.4 else response

    topic, output_topic = write_copy_job(
        kafka, driver, tmp_path, "PROXIED", {"properties.transaction.timeout.ms": 1000}
    )
    with run_kafka_proxy(kafka, handle_request), RunningJob(tmp_path) as job:
        for start in range(0, 3000, 100):
            driver.produce(topic, make_messages(range(start, start + 100)))
            time.sleep(0.1)
        job.wait_until(lambda: len(consume_ids(driver, output_topic)) >= 3000, "the output")
        job.stop()
    assert consume_ids(driver, output_topic) == list(range(3000))


def test_second_job_and_older_store_are_refused(kafka, driver, tmp_path):
    topics = write_copy_job(kafka, driver, tmp_path / "first")
    copy_ids(driver, tmp_path / "first", *topics, range(10))
    shutil.copytree(tmp_path / "first", tmp_path / "older")
    shutil.copytree(tmp_path / "first", tmp_path / "second", ignore=shutil.ignore_patterns(".lockstep"))
    copy_ids(driver, tmp_path / "first", *topics, range(10, 20))
    assert "belongs to another job" in run_job(tmp_path / "second", FAILED_STATUS).stderr
    assert "would repeat rows" in run_job(tmp_path / "older", FAILED_STATUS).stderr
    assert consume_ids(driver, topics[1]) == list(range(20))


def test_deleted_marker_topic_fails_the_job(kafka, driver, tmp_path):
    topics = write_copy_job(kafka, driver, tmp_path)
    copy_ids(driver, tmp_path, *topics, range(10))
    driver.delete_topic(f"_lockstep.{topics[1]}")
    assert "unknown which rows are published" in run_job(tmp_path, FAILED_STATUS).stderr


def test_progress_survives_compaction_of_the_marker_topic(kafka, driver, tmp_path):
    settings = {"cleanup.policy": "compact", "segment.ms": 50, "min.cleanable.dirty.ratio": 0}
    marker_topic = create_topic(driver, settings=settings)
    topics = write_copy_job(kafka, driver, tmp_path, sink_options={"sink.marker-topic": marker_topic})
    for start in range(0, 30, 10):
        copy_ids(driver, tmp_path, *topics, range(start, start + 10))

    def is_compacted():
        driver.produce(marker_topic, [Message(None, key="roll")])
        return sum(message.key.startswith("progress/") for message in driver.consume(marker_topic)) == 1

    wait_until(is_compacted, "compaction")
    copy_ids(driver, tmp_path, *topics, range(30, 40))


def test_unusable_topics_are_reported(kafka, driver, tmp_path):
    write_copy_job(kafka, driver, tmp_path / "policy", sink_options={"sink.marker-topic": create_topic(driver)})
    assert "must have cleanup.policy=compact" in run_job(tmp_path / "policy", FAILED_STATUS).stderr
    write_copy_job(kafka, driver, tmp_path / "missing", sink_options={"topic": "missing"})
    assert "topic 'missing' of sink `results` does not exist" in run_job(tmp_path / "missing", FAILED_STATUS).stderr
