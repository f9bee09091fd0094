"""A node with a wrong wall clock has no effect on a job."""

import json
import subprocess
import time

import pytest
from background_process import BackgroundProcess, RunningJob
from bounded_run import STALL_TIMEOUT_SECONDS
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from event_jobs import format_event, write_event_job
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver, Message
from kafka_jobs import (
    BOUNDED,
    FILE_SINK,
    consume_ids,
    create_topic,
    get_table_options,
    make_messages,
    read_file_ids,
    write_job,
)
from lockstep_command import run_lockstep
from minio_server import BUCKET
from server_process import wait_until
from shifted_clocks import CLOCK_SOURCE, HOUR_SECONDS, YEAR_SECONDS
from successor_jobs import AUTHORIZER_SETTINGS, run_kafka_tool
from tool_requirements import require_program
from ttl_clock_jobs import write_deduplication_job
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals

pytestmark = pytest.mark.xdist_group("wrong_node_clock")


def build_clock_library(directory, offset_seconds):
    """Returns the path of a library to preload, whose clock_gettime is `offset_seconds` ahead."""
    require_program("cc")
    library_path = directory / "clock.so"
    command = ["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
    return library_path


def start_node_with_clock_offset(directory, offset_seconds):
    library_path = build_clock_library(directory, offset_seconds)
    return BackgroundProcess(directory, "node", "--parallelism", 1, environment={"LD_PRELOAD": str(library_path)})


def count_listed_late_records(directory):
    lines = run_lockstep(directory, "audit", "job.sql", "--name", "job", "--records").stdout.splitlines()
    return sum(json.loads(line)["kind"] == "late" for line in lines)


def test_node_with_a_wrong_clock_keeps_the_audit_trail(kafka, driver, tmp_path):
    late_count = 100
    topic = create_topic(driver)
    write_event_job(tmp_path, get_table_options(kafka, topic))
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        driver.produce(topic, [Message(format_event(seconds), 0) for seconds in (0, 100)])
        wait_until(lambda: get_status(tmp_path, "job").get("output_rows") == 1, "the first window")
        driver.produce(topic, [Message(format_event(0), 0)] * late_count)
        wait_until(lambda: count_listed_late_records(tmp_path) == late_count, f"{late_count} late records")
        wait_for_checkpoints(tmp_path, "job", 5)

    with start_node_with_clock_offset(tmp_path, YEAR_SECONDS):
        wait_for_nodes(tmp_path, 1)
        wait_for_checkpoints(tmp_path, "job", 20)
    assert count_listed_late_records(tmp_path) == late_count


@pytest.mark.parametrize(
    ("stops_node", "future_minutes"),
    [(False, 45), (True, 45), (True, 20)],
)
def test_one_fast_clock_of_three_expires_no_state(stops_node, future_minutes, kafka, driver, tmp_path):
    """A timestamp in the future is replaced by the present, which the fast node must not take from its own clock."""
    partition_count = 6
    topic = create_topic(driver, partition_count)
    write_deduplication_job(tmp_path, get_table_options(kafka, topic), "10 min")
    messages = make_messages(range(partition_count), partition_count)
    future_ms = round((time.time() + 60 * future_minutes) * 1000)
    future_messages = [Message(message.value, message.partition, timestamp=future_ms) for message in messages]
    with start_node(tmp_path), start_node(tmp_path) as node, start_node_with_clock_offset(tmp_path, HOUR_SECONDS // 2):
        wait_for_nodes(tmp_path, 3)
        submit_job(tmp_path, "job.sql")
        for round_count, round_messages in enumerate([messages, future_messages, messages], 1):
            driver.produce(topic, round_messages)
            event_count = round_count * partition_count
            wait_until(lambda count=event_count: get_status(tmp_path, "job").get("input_events") == count, "the input")
            if stops_node and round_count == 1:
                node.stop()
                wait_for_nodes(tmp_path, 2)
            wait_for_checkpoints(
                tmp_path, "job", 20
            )  # They take at least 2 s, in which the quiet partitions are raised.
        run_lockstep(tmp_path, "stop", "job")
    assert read_file_ids(tmp_path) == list(range(partition_count))


def test_node_whose_clock_is_behind_follows_append_times(kafka, driver, monkeypatch, tmp_path):
    """The duplicate follows over a TTL later. A backlog whose timestamps are ignored has both records in one tick."""
    topic = create_topic(driver, settings={"message.timestamp.type": "LogAppendTime"})
    driver.produce(topic, make_messages([0]))
    time.sleep(1.5)
    driver.produce(topic, make_messages([0]))
    write_deduplication_job(tmp_path, get_table_options(kafka, topic) | BOUNDED, "1 s")
    monkeypatch.setenv("LD_PRELOAD", str(build_clock_library(tmp_path, -10 * 60)))
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_file_ids(tmp_path) == [0, 0]


def test_node_with_a_wrong_clock_does_not_fail_a_kafka_sink(kafka, driver, tmp_path):
    row_count, partition_count = 1000, 4
    topics = [create_topic(driver, partition_count) for _ in range(2)]
    write_job(tmp_path, *(get_table_options(kafka, topic) for topic in topics))

    def has_all_rows():
        status = get_status(tmp_path, "job")
        assert status["state"] == "running", status["error"]
        return consume_ids(driver, topics[1]) == list(range(row_count))

    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        with start_node_with_clock_offset(tmp_path, 2 * HOUR_SECONDS):
            wait_for_nodes(tmp_path, 2)
            submit_job(tmp_path, "job.sql")
            driver.produce(topics[0], make_messages(range(row_count), partition_count))
            wait_until(has_all_rows, f"{row_count} rows")


@pytest.mark.usefixtures("require_micromamba")
@pytest.mark.parametrize("timestamp_type", ["LogAppendTime", "CreateTime"])
def test_node_with_a_wrong_clock_does_not_fail_a_kafka_sink_without_alter_configs(timestamp_type, tmp_path):
    with (
        KafkaCluster(tmp_path / "kafka", settings=AUTHORIZER_SETTINGS) as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
    ):
        topics = [create_topic(driver) for _ in range(2)]
        marker_topic = f"_lockstep.{topics[1]}"
        settings = {"cleanup.policy": "compact", "message.timestamp.type": timestamp_type}
        driver.create_topic(marker_topic, settings=settings)
        for option, operation in (("--allow-principal", "All"), ("--deny-principal", "AlterConfigs")):
            arguments = [option, "User:ANONYMOUS", "--operation", operation, "--topic", marker_topic]
            run_kafka_tool(kafka, "AclCommand", "--add", *arguments)
        driver.produce(topics[0], make_messages([0]))
        write_job(tmp_path, *(get_table_options(kafka, topic) for topic in topics))

        def has_row():
            status = get_status(tmp_path, "job")
            assert status["state"] != "failed", status["error"]
            return consume_ids(driver, topics[1]) == [0]

        with start_node_with_clock_offset(tmp_path, 2 * HOUR_SECONDS):
            wait_for_nodes(tmp_path, 1)
            submit_job(tmp_path, "job.sql")
            wait_until(has_row, "the row")
        assert abs(driver.consume(topics[1])[0].timestamp / 1000 - time.time()) < HOUR_SECONDS / 6


def test_node_whose_clock_is_behind_writes_current_kafka_timestamps(kafka, driver, tmp_path):
    """Retention would delete rows with the node's timestamps at once."""
    topic, output_topic = create_topic(driver), create_topic(driver, settings={"retention.ms": -1})
    write_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic))
    driver.produce(topic, make_messages([0]))
    with start_node_with_clock_offset(tmp_path, -YEAR_SECONDS):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: driver.consume(output_topic), "the row")
    (message,) = driver.consume(output_topic)
    assert abs(message.timestamp / 1000 - time.time()) < HOUR_SECONDS


def test_file_is_rolled_after_the_clock_has_been_corrected(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, make_messages([0]))
    write_job(tmp_path, get_table_options(kafka, topic), FILE_SINK | {"sink.rolling-policy.rollover-interval": "5 s"})
    with start_node_with_clock_offset(tmp_path, HOUR_SECONDS):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: any(tmp_path.glob("output/results/_lockstep/roll-*")), "a pending file")
    with start_node(tmp_path):
        wait_until(lambda: read_file_ids(tmp_path) == [0], "the rolled file", STALL_TIMEOUT_SECONDS)


@pytest.mark.usefixtures("require_micromamba")
def test_node_whose_clock_is_behind_does_not_fail_a_kafka_sink_without_alter_configs(tmp_path):
    with (
        KafkaCluster(tmp_path / "kafka", settings=AUTHORIZER_SETTINGS) as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
    ):
        topic = create_topic(driver)
        output_topic = create_topic(driver, settings={"message.timestamp.before.max.ms": HOUR_SECONDS * 1000})
        marker_topic = f"_lockstep.{output_topic}"
        driver.create_topic(marker_topic, settings={"cleanup.policy": "compact"})
        for option, operation in (("--allow-principal", "All"), ("--deny-principal", "AlterConfigs")):
            arguments = [option, "User:ANONYMOUS", "--operation", operation, "--topic", marker_topic]
            run_kafka_tool(kafka, "AclCommand", "--add", *arguments)
        driver.produce(topic, make_messages([0]))
        write_job(tmp_path, get_table_options(kafka, topic) | BOUNDED, get_table_options(kafka, output_topic))
        with start_node_with_clock_offset(tmp_path, -2 * HOUR_SECONDS):
            wait_for_nodes(tmp_path, 1)
            submit_job(tmp_path, "job.sql", "--wait")
        assert consume_ids(driver, output_topic) == [0]


def test_idle_timeout_applies_after_a_resume_under_a_leader_with_another_clock(kafka, driver, tmp_path):
    """Partition 1 is empty."""
    topic = EventTopic(kafka, driver, partition_count=2)
    table = topic.declare_table(options={"scan.watermark.idle-timeout": "1 s"})
    (tmp_path / "job.sql").write_text(table + declare_sink("totals") + format_insert("totals"))
    with start_node_with_clock_offset(tmp_path, -60) as node:
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        topic.produce_seconds([1, 12])
        wait_until(lambda: 0 in read_totals(tmp_path, "totals"), "window 0")
        run_lockstep(tmp_path, "stop", "job")
        node.stop()
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        topic.produce_seconds([22])
        wait_until(lambda: 10 in read_totals(tmp_path, "totals"), "window 10", STALL_TIMEOUT_SECONDS)


def test_leaders_measure_the_downtime_by_the_clock_of_s3(kafka, driver, minio, monkeypatch, tmp_path):
    """By the nodes' clocks, the second run would wait 20 minutes for the empty partition 1."""
    for name, value in minio.get_environment(minio.port).items():
        monkeypatch.setenv(name, value)
    topic = EventTopic(kafka, driver, partition_count=2)
    options = {"scan.watermark.idle-timeout": "1 s", "scan.watermark.producer-retry-timeout": "1 h"}
    (tmp_path / "job.sql").write_text(
        topic.declare_table(options=options) + declare_sink("totals") + format_insert("totals")
    )
    for offset_seconds, seconds, window in [(-10 * 60, [1, 12], 0), (0, [22], 10)]:
        monkeypatch.setenv("LD_PRELOAD", str(build_clock_library(tmp_path, offset_seconds)))
        topic.produce_seconds(seconds)
        with RunningJob(tmp_path, "--store", f"s3://{BUCKET}/{topic.name}") as job:
            job.wait_until(lambda window=window: window in read_totals(tmp_path, "totals"), f"window {window}")
            job.stop()
        monkeypatch.delenv("LD_PRELOAD")
