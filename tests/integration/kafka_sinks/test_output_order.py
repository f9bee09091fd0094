"""The partitions of a Kafka sink are as ordered as the job's input, on any number of nodes."""

import dataclasses
import itertools
import json
import time
from collections import Counter, defaultdict

import pytest
from background_process import RunningJob
from event_jobs import verify_any_checkpoint
from kafka_driver import Message
from kafka_jobs import BOUNDED, create_topic, format_options, get_table_options, write_job
from lockstep_command import run_lockstep

pytestmark = pytest.mark.xdist_group("output_order")

COLUMNS = "id INT, ms BIGINT"
KEY_OPTIONS = {"key.format": "json", "key.fields": "id"}
START_MS = 1_700_000_000_000
ACTIVE_PARTITION_COUNT = 6


def make_event(id_, time_ms):
    return Message(json.dumps({"id": id_, "ms": time_ms}), id_ % ACTIVE_PARTITION_COUNT, timestamp=time_ms)


def create_input_topic(driver):
    """Its last partition stays empty."""
    settings = {"retention.ms": -1, "message.timestamp.after.max.ms": 2**62}
    return create_topic(driver, ACTIVE_PARTITION_COUNT + 1, settings=settings)


def write_copy_job(kafka, driver, directory, partition_count, sink_options=None):
    """Returns the input and output topics."""
    topic, output_topic = create_input_topic(driver), create_topic(driver, partition_count)
    sink = get_table_options(kafka, output_topic) | (sink_options or {})
    write_job(directory, get_table_options(kafka, topic), sink, COLUMNS, COLUMNS)
    return topic, output_topic


def wait_for_rows(job, driver, topic, row_count):
    job.wait_until(lambda: len(driver.consume(topic)) >= row_count, f"{row_count} rows")


def consume_partitions(driver, topic):
    rows_by_partition = defaultdict(list)
    for message in driver.consume(topic):
        rows_by_partition[message.partition].append(json.loads(message.value))
    return list(rows_by_partition.values())


def list_ids(partitions):
    return sorted(row["id"] for rows in partitions for row in rows)


def measure_disorder_ms(partitions):
    """Returns how far a row's time is at most behind that of an earlier row of its partition."""
    disorder_ms = 0
    for rows in partitions:
        max_time_ms = 0
        for row in rows:
            max_time_ms = max(max_time_ms, row["ms"])
            disorder_ms = max(disorder_ms, max_time_ms - row["ms"])
    return disorder_ms


def test_rows_of_a_producer_whose_clock_is_behind_keep_their_arrival_order(kafka, driver, tmp_path):
    topic, output_topic = write_copy_job(kafka, driver, tmp_path, 1)
    with RunningJob(tmp_path, "--nodes", 2, "--checkpoint-interval", "6s") as job:
        job.wait_for_checkpoints(1)
        driver.produce(topic, [make_event(0, time.time_ns() // 10**6)])
        time.sleep(4)
        message = make_event(1, time.time_ns() // 10**6)
        driver.produce(topic, [dataclasses.replace(message, timestamp=message.timestamp - 60_000)])
        wait_for_rows(job, driver, output_topic, 2)
    assert measure_disorder_ms(consume_partitions(driver, output_topic)) == 0


def test_live_rows_of_all_nodes_are_merged(kafka, driver, tmp_path):
    topic, output_topic = write_copy_job(kafka, driver, tmp_path, 4, KEY_OPTIONS)
    row_count = 60 * ACTIVE_PARTITION_COUNT
    with RunningJob(tmp_path, "--nodes", 3, "--checkpoint-interval", "3s") as job:
        job.wait_until(lambda: "on 3 node(s)" in job.read_log(), "an attempt on all nodes")
        for first_id in range(0, row_count, ACTIVE_PARTITION_COUNT):
            now_ms = time.time_ns() // 10**6
            driver.produce(topic, [make_event(first_id + index, now_ms) for index in range(ACTIVE_PARTITION_COUNT)])
            time.sleep(0.05)
        wait_for_rows(job, driver, output_topic, row_count)
    partitions = consume_partitions(driver, output_topic)
    assert list_ids(partitions) == list(range(row_count))
    assert measure_disorder_ms(partitions) <= 1000


@pytest.mark.parametrize("sink_options", [KEY_OPTIONS, {}], ids=["keyed", "unkeyed"])
def test_backlog_is_in_order_across_checkpoints_and_a_recovery(kafka, driver, tmp_path, sink_options):
    topic, output_topic = write_copy_job(kafka, driver, tmp_path, 4, sink_options)
    # Partition 0 has seven times the records of each other one, so equal record counts are far apart in time.
    ids = [id_ for id_ in range(60_000) if id_ % ACTIVE_PARTITION_COUNT == 0 or id_ % 7 == 0]
    driver.produce(topic, [make_event(id_, START_MS + 10 * id_) for id_ in ids])
    for node_count, row_count in [(3, 1), (2, len(ids))]:
        with RunningJob(tmp_path, "--nodes", node_count, "--batch-size", 4, "--checkpoint-interval", "20ms") as job:
            wait_for_rows(job, driver, output_topic, row_count)
    partitions = consume_partitions(driver, output_topic)
    assert list_ids(partitions) == ids
    assert measure_disorder_ms(partitions) == 0


@pytest.mark.parametrize("has_window_query", [False, True])
def test_union_of_bounded_tables_is_in_order(kafka, driver, tmp_path, has_window_query):
    output_topic = create_topic(driver)
    sql = f"""CREATE TABLE results ({COLUMNS}) WITH ({format_options(get_table_options(kafka, output_topic))});
        CREATE TABLE counts (n BIGINT) WITH ('connector' = 'blackhole');"""
    for index in range(2):
        topic = create_input_topic(driver)
        driver.produce(topic, [make_event(id_, START_MS + 100 * id_) for id_ in range(index, 600, 2)])
        sql += f"""CREATE TABLE events_{index} ({COLUMNS}, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts)
            WITH ({format_options(get_table_options(kafka, topic) | BOUNDED)});"""
    inserts = "INSERT INTO results SELECT id, ms FROM events_0 UNION ALL SELECT id, ms FROM events_1;"
    if has_window_query:
        inserts += """INSERT INTO counts SELECT COUNT(*)
            FROM TUMBLE(TABLE events_0, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end;"""
    (tmp_path / "job.sql").write_text(f"{sql} EXECUTE STATEMENT SET BEGIN {inserts} END;")
    run_lockstep(tmp_path, "run", "job.sql")
    partitions = consume_partitions(driver, output_topic)
    assert list_ids(partitions) == list(range(600))
    assert measure_disorder_ms(partitions) == 0


def test_rows_of_an_added_input_partition_precede_later_ones(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver), create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic), COLUMNS, COLUMNS)
    with RunningJob(tmp_path) as job:
        driver.produce(topic, [make_event(0, time.time_ns() // 10**6)])
        wait_for_rows(job, driver, output_topic, 1)
        driver.grow_topic(topic, 2)
        for id_ in (1, ACTIVE_PARTITION_COUNT):
            driver.produce(topic, [make_event(id_, time.time_ns() // 10**6)])
            time.sleep(0.01)
        wait_for_rows(job, driver, output_topic, 3)
    assert measure_disorder_ms(consume_partitions(driver, output_topic)) == 0


def test_wrong_timestamps_neither_hold_nor_reorder_a_partition(kafka, driver, tmp_path):
    topic, output_topic = write_copy_job(kafka, driver, tmp_path, 1)
    times_ms = [START_MS, 2**50, 0, time.time_ns() // 10**6, START_MS]
    driver.produce(topic, [make_event(id_, times_ms[id_ % len(times_ms)]) for id_ in range(600)])
    with RunningJob(tmp_path, "--nodes", 2, "--batch-size", 7) as job:
        wait_for_rows(job, driver, output_topic, 600)
    [rows] = consume_partitions(driver, output_topic)
    for partition in range(ACTIVE_PARTITION_COUNT):
        ids = [row["id"] for row in rows if row["id"] % ACTIVE_PARTITION_COUNT == partition]
        assert ids == list(range(partition, 600, ACTIVE_PARTITION_COUNT))


def test_window_results_are_in_window_order_through_a_kill_and_a_savepoint(kafka, driver, tmp_path):
    """One watermark fires 300 windows, so checkpoints find the shards at different windows and hold rows back."""
    topic = create_topic(driver, ACTIVE_PARTITION_COUNT, settings={"retention.ms": -1})
    output_topic = create_topic(driver, 3)
    driver.produce(topic, [make_event(id_, START_MS + 1000 * second) for second in range(300) for id_ in range(500)])
    columns = f"{COLUMNS}, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts - INTERVAL '5' MINUTE"
    query = """SELECT id, window_end, COUNT(*)
        FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)
        GROUP BY id, window_start, window_end"""
    source, sink = get_table_options(kafka, topic), get_table_options(kafka, output_topic) | KEY_OPTIONS
    sink["properties.transaction.timeout.ms"] = 4000  # `verify` waits for the transaction of the killed job.
    write_job(tmp_path, source, sink, columns, "id INT, window_end TIMESTAMP(3), n BIGINT", query)
    with RunningJob(tmp_path, "--nodes", 3, "--checkpoint-interval", "10ms") as job:
        job.wait_for_checkpoints(2)
        driver.produce(topic, [make_event(id_, START_MS + 600_000) for id_ in range(ACTIVE_PARTITION_COUNT)])
        job.wait_until(lambda: any(driver.list_end_offsets(output_topic, "read_uncommitted")), "the first rows")
    verify_any_checkpoint(tmp_path)
    run_lockstep(tmp_path, "savepoint", "create", "savepoint")
    with RunningJob(tmp_path, "--nodes", 2, "--from-savepoint", "savepoint", "--store", "new-store") as job:
        wait_for_rows(job, driver, output_topic, 500 * 300)
        job.stop()
    partitions = consume_partitions(driver, output_topic)
    assert Counter(list_ids(partitions)) == dict.fromkeys(range(500), 300)
    for rows in partitions:
        assert all(earlier["window_end"] <= later["window_end"] for earlier, later in itertools.pairwise(rows))


def test_rows_without_a_key_rotate_through_all_partitions(kafka, driver, tmp_path):
    topic, output_topic = write_copy_job(kafka, driver, tmp_path, 32)
    with RunningJob(tmp_path, "--nodes", 3) as job:
        for ids in (range(32), range(32, 37), range(37, 64)):
            driver.produce(topic, [make_event(id_, START_MS) for id_ in ids])
            wait_for_rows(job, driver, output_topic, ids.stop)
    assert [len(rows) for rows in consume_partitions(driver, output_topic)] == [2] * 32
