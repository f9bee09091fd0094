"""Outages that a Kafka reader does not observe itself, and brokers that respond slowly."""

import contextlib
import signal
import threading
import time
import uuid

import pytest
from background_process import RunningJob
from event_jobs import (
    ObservedJob,
    count_committed_events,
    format_count_query,
    write_event_job,
    write_two_table_job,
)
from fault_proxies import run_kafka_proxy
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import create_topic, get_table_options, make_messages, read_file_ids, write_job
from outage_jobs import (
    IDLE_TIMEOUT,
    check_no_record_is_late,
    produce_events,
    retry_after_outage,
    run_interruptible_proxy,
)
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("source_outages")


def test_partition_below_min_in_sync_replicas_does_not_become_idle(require_micromamba, tmp_path):
    """The leader of `topic` stays up, and rejects its producer's record until the follower has returned."""
    cluster = KafkaCluster(tmp_path / "kafka", broker_count=2, settings={"min.insync.replicas": 1})
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        topic, other_topic = create_topic(driver, settings={"min.insync.replicas": 2}), create_topic(driver)
        follower = cluster.brokers[1 - driver.describe_partitions(topic)[0]["leader"]]
        for name in (topic, other_topic):
            produce_events(driver, name, [0], [0, 11, 12])
        source = get_table_options(cluster, f"{topic};{other_topic}") | {"scan.watermark.idle-timeout": "10 s"}
        with ObservedJob(write_event_job(tmp_path, source)) as job:
            job.wait_for_committed_events(2)
            follower.stop(signal.SIGTERM)
            produce_events(driver, other_topic, [0], [40])
            restart_timer = threading.Timer(15, follower.start)
            restart_timer.start()
            try:
                produce_events(driver, topic, [0], [13, 40])
            finally:
                restart_timer.join()
            check_no_record_is_late(job, tmp_path)


def test_outage_during_the_start_of_a_job_makes_no_record_late(kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    produce_events(driver, topic, [0, 1], [0, 11, 12])
    write_event_job(tmp_path, get_table_options(kafka, topic, "PROXY") | IDLE_TIMEOUT)
    with run_interruptible_proxy(kafka) as is_down, contextlib.ExitStack() as stack:
        with ObservedJob(tmp_path) as job:
            job.wait_for_committed_events(2)
            is_down.set()
        job = stack.push(ObservedJob(tmp_path))  # Entering it would wait for a checkpoint.
        time.sleep(12)
        retry_after_outage(driver, topic, is_down)
        check_no_record_is_late(job, tmp_path)


def test_outage_that_restarts_a_job_makes_no_record_late(kafka, driver, tmp_path):
    """A job of two tables restarts if a checkpoint has raised a watermark and its listing fails for 10 s."""
    topic = create_topic(driver, 2)
    other_source = get_table_options(kafka, create_topic(driver), "PROXY")
    queries = {"results": format_count_query(), "totals": format_count_query().replace("TABLE events", "TABLE others")}
    write_two_table_job(tmp_path, get_table_options(kafka, topic, "PROXY") | IDLE_TIMEOUT, other_source, queries)
    with run_interruptible_proxy(kafka) as is_down, ObservedJob(tmp_path, "--checkpoint-interval", "3s") as job:
        job.wait_for_checkpoints(1)
        produce_events(driver, topic, [0, 1], [0, 11, 12])
        time.sleep(1.5)  # The job reads the records before its next checkpoint.
        is_down.set()
        job.wait_until(lambda: "will restart" in job.read_log(), "the restart")
        retry_after_outage(driver, topic, is_down)
        check_no_record_is_late(job, tmp_path)


def test_slow_broker_only_delays_a_job(kafka, driver, tmp_path):
    topic = create_topic(driver)
    is_slow = threading.Event()

    def delay_response(_api_key, _frame, forward):
        if is_slow.is_set():
            time.sleep(3.1)
        return forward()

    write_job(tmp_path, get_table_options(kafka, topic, "PROXY"))
    with run_kafka_proxy(kafka, delay_response), RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        is_slow.set()
        time.sleep(8)  # The last fast lookup expires.
        driver.produce(topic, make_messages([0]))
        wait_until(lambda: read_file_ids(tmp_path) == [0], "the row", timeout_seconds=45)


def test_silent_partition_becomes_idle_with_enough_in_sync_replicas(require_micromamba, tmp_path):
    """One of two replicas is in sync, and min.insync.replicas is 1."""
    cluster = KafkaCluster(tmp_path / "kafka", broker_count=2, settings={"min.insync.replicas": 1})
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        topic = create_topic(driver, 2)
        produce_events(driver, topic, [0, 1], [0, 11, 12])
        produce_events(driver, topic, [1], [40])
        cluster.brokers[1].stop(signal.SIGTERM)
        with ObservedJob(write_event_job(tmp_path, get_table_options(cluster, topic) | IDLE_TIMEOUT)) as job:
            job.wait_for_committed_events(6)


def test_silent_partition_becomes_idle_after_an_outage_during_the_start(kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    produce_events(driver, topic, [0, 1], [0, 11, 12])
    write_event_job(tmp_path, get_table_options(kafka, topic, "PROXY") | IDLE_TIMEOUT)
    with run_interruptible_proxy(kafka) as is_down, contextlib.ExitStack() as stack:
        with ObservedJob(tmp_path) as job:
            job.wait_for_committed_events(2)
        produce_events(driver, topic, [1], [40])
        is_down.set()
        job = stack.push(ObservedJob(tmp_path))
        time.sleep(4)
        is_down.clear()
        job.wait_for_committed_events(6)


def test_silent_partition_becomes_idle_in_a_job_that_restarts(kafka, driver, tmp_path):
    """Each run is killed before the idle timeout, so the silence must add up."""
    topic = create_topic(driver, 2)
    produce_events(driver, topic, [0, 1], [0, 11, 12])
    produce_events(driver, topic, [1], [40])
    write_event_job(tmp_path, get_table_options(kafka, topic) | {"scan.watermark.idle-timeout": "6 s"})

    def run_briefly():
        with ObservedJob(tmp_path):
            time.sleep(3)
        return count_committed_events(tmp_path) == 6

    wait_until(run_briefly, "the second window", timeout_seconds=120)


def test_bootstrap_servers_of_two_clusters_are_refused(kafka, driver, monkeypatch, tmp_path):
    monkeypatch.setattr("kafka_cluster.CLUSTER_ID", "YW5vdGhlci1jbHVzdGVyMQ")
    with KafkaCluster(tmp_path / "kafka") as other, KafkaDriver(other.get_bootstrap_servers()) as other_driver:
        topics = [create_topic(driver), create_topic(other_driver)]
        options = {
            "topic-pattern": "|".join(topics),
            "properties.bootstrap.servers": f"{kafka.get_bootstrap_servers()},{other.get_bootstrap_servers()}",
            "scan.bounded.mode": "latest-offset",
        }
        driver.produce(topics[0], make_messages([0]))
        other_driver.produce(topics[1], make_messages([1]))

        def is_job_refused():
            """A lookup does not wait for a slow bootstrap server, and the job then reads only the other cluster."""
            directory = write_job(tmp_path / uuid.uuid4().hex, get_table_options(kafka, None) | options)
            with RunningJob(directory) as job:
                status = job.process.wait(timeout=120)
                assert len(read_file_ids(directory)) < 2
                return status != 0 and "belong to different clusters" in job.read_log()

        wait_until(is_job_refused, "the refusal")
