"""A record takes effect at its timestamp, unless a transaction or an observed outage has kept it unreadable."""

import json
import subprocess
import time

import pytest
from cluster_client import start_node, submit_job, wait_for_nodes
from event_jobs import ObservedJob, verify_job
from kafka_cluster import KafkaCluster, build_java_command
from kafka_driver import KafkaDriver, Message
from kafka_jobs import create_topic, get_table_options, make_messages, read_file_ids, run_job
from known_bugs import mark_known_bug
from outage_jobs import run_interruptible_proxy
from server_process import wait_until
from ttl_clock_jobs import write_deduplication_job
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("readable_times")

TICK_MS = 200


def get_past_time_ms(age_seconds):
    return round((time.time() - age_seconds) * 1000)


def make_event(second, age_seconds, padding_size=0):
    value = json.dumps({"k": "a", "ms": START_MS + second * 1000, "padding": "x" * padding_size})
    return Message(value, timestamp=get_past_time_ms(age_seconds))


@pytest.mark.parametrize("marker_position", ["beyond_prefetch", "beyond_bounded_end", "behind_open_transaction"])
def test_a_backfill_finds_the_marker_of_a_transaction(marker_position, kafka, driver, tmp_path):
    """The straggler becomes readable together with second 25, so it is not late."""
    topic = EventTopic(kafka, driver)
    first, second = ({"transactional.id": f"{topic.name}-{name}", "transaction.timeout.ms": 600_000} for name in "ab")
    driver.produce(topic.name, [make_event(25, 60), make_event(15, 50)], first)
    end_offset = 2
    if marker_position == "behind_open_transaction":
        driver.produce(topic.name, [make_event(26, 40)], second)
    else:
        offsets = driver.produce(topic.name, [make_event(26, 40, 10_000)] * 1000, first)
        end_offset = offsets[-1] + 1 if marker_position == "beyond_prefetch" else end_offset
    driver.produce(topic.name, [], first, "commit")
    options = {
        "properties.isolation.level": "read_committed",
        "scan.bounded.mode": "specific-offsets",
        "scan.bounded.specific-offsets": f"partition:0,offset:{end_offset}",
    }
    sql = topic.declare_table(options=options) + declare_sink("totals") + format_insert("totals")
    (tmp_path / "job.sql").write_text(sql)
    run_job(tmp_path)
    assert read_totals(tmp_path, "totals") == {10: 1, 20: end_offset - 1}
    verify_job(tmp_path)


def set_consumer_quota(kafka, bytes_per_second):
    command = build_java_command("kafka.admin.ConfigCommand", "--bootstrap-server", kafka.get_bootstrap_servers())
    command += ["--alter", "--entity-type", "clients", "--entity-name", "lockstep"]
    subprocess.run([*command, "--add-config", f"consumer_byte_rate={bytes_per_second}"], check=True)


@pytest.mark.usefixtures("require_micromamba")
def test_a_consumer_quota_moves_no_record(tmp_path):
    """The large record exceeds the quota of the broker's 10 s, so each fetch of it is throttled for over 10 s."""
    with KafkaCluster(tmp_path / "kafka") as kafka, KafkaDriver(kafka.get_bootstrap_servers()) as driver:
        topic = create_topic(driver, settings={"message.timestamp.type": "LogAppendTime"})
        set_consumer_quota(kafka, 10_000)
        write_deduplication_job(tmp_path, get_table_options(kafka, topic), "1 s")
        with ObservedJob(tmp_path) as job:
            driver.produce(topic, make_messages([0]))
            job.wait_for_input(1)
            driver.produce(topic, make_messages([1], padding_size=220_000))
            time.sleep(5)  # The key returns after its TTL.
            driver.produce(topic, make_messages([1]))
            set_consumer_quota(kafka, 10**9)
            job.wait_for_input(3)
            job.stop()
        assert read_file_ids(tmp_path) == [0, 1, 1]


def test_a_lost_connection_moves_no_record_with_an_append_time(kafka, driver, tmp_path):
    """The broker accepts a record every 0.25 s, also during the 6 s in which the node cannot reach it."""
    record_count, interrupted_indexes = 40, range(8, 32)
    topic = create_topic(driver, settings={"message.timestamp.type": "LogAppendTime"})
    write_deduplication_job(tmp_path, get_table_options(kafka, topic, "PROXY"), "1 s")
    with run_interruptible_proxy(kafka) as is_down, ObservedJob(tmp_path) as job:
        for index in range(record_count):
            is_down.set() if index in interrupted_indexes else is_down.clear()
            driver.produce(topic, make_messages([0]))
            time.sleep(0.25)
        job.wait_for_input(record_count)
        job.stop()
    emission_ticks = []
    for tick in (message.timestamp // TICK_MS for message in driver.consume(topic)):
        if not emission_ticks or tick - emission_ticks[-1] >= 1000 // TICK_MS:
            emission_ticks.append(tick)
    assert len(read_file_ids(tmp_path)) == len(emission_ticks)


@mark_known_bug(617)
def test_a_backlog_defers_a_jump_as_a_live_job_does_in_watermark_order(kafka, driver, tmp_path):
    """Partition 1 holds the watermark while partition 0 jumps to second 35, so second 25 is not late."""
    topic = EventTopic(kafka, driver, partition_count=2)
    driver.change_topic_settings(topic.name, {"message.timestamp.type": "LogAppendTime"})
    sql = topic.declare_table(options={"scan.order": "watermark"}) + declare_sink("totals") + format_insert("totals")
    directories = [tmp_path / name for name in ("live", "backlog")]
    for directory in directories:
        directory.mkdir()
        (directory / "job.sql").write_text(sql)
    with ObservedJob(directories[0]) as job:
        for partition in (0, 1):
            topic.produce_seconds([1, 4, 8, 12], partition)
        job.wait_until(lambda: 0 in read_totals(directories[0], "totals"), "window 0")
        topic.produce_seconds([35, 25], 0)
        job.wait_for_checkpoints(20)
        for partition in (0, 1):
            topic.produce_seconds([36, 40, 44, 48], partition)
        job.wait_until(lambda: 30 in read_totals(directories[0], "totals"), "window 30")
        job.stop()
    run_until_window(directories[1], sql, "totals", 30)
    assert [read_totals(directory, "totals").get(20) for directory in directories] == [1, 1]


@pytest.mark.usefixtures("require_micromamba")
def test_a_start_during_an_outage_moves_no_earlier_record(tmp_path):
    """The other brokers let the attempt start."""
    settings = {"min.insync.replicas": 1, "default.replication.factor": 1, "broker.session.timeout.ms": 9000}
    with (
        KafkaCluster(tmp_path / "kafka", 3, settings=settings) as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
    ):
        topic = create_topic(driver)
        write_deduplication_job(tmp_path, get_table_options(kafka, topic), "5 s")
        driver.produce(topic, [Message('{"id": 0}', timestamp=get_past_time_ms(600))])
        with start_node(tmp_path) as node:
            wait_for_nodes(tmp_path, 1)
            submit_job(tmp_path, "job.sql")
            wait_until(lambda: read_file_ids(tmp_path) == [0], "the first record")
            node.stop()
        driver.produce(topic, [Message('{"id": 1}', timestamp=get_past_time_ms(age)) for age in (30, 20, 10)])
        driver.produce(topic, [Message('{"id": 2}')])
        kafka.brokers[driver.describe_partitions(topic)[0]["leader"]].stop()
        with start_node(tmp_path) as node:
            wait_for_nodes(tmp_path, 1)
            time.sleep(8)  # The duration of the outage.
            kafka.start_all()
            node.wait_until(lambda: 2 in read_file_ids(tmp_path), "the last record")
        assert read_file_ids(tmp_path) == [0, 1, 1, 1, 2]
