"""Jobs keep their promises while three real brokers fail."""

import os
import signal
import time

import pytest
from background_process import RunningJob
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import (
    consume_ids,
    create_topic,
    get_table_options,
    make_messages,
    read_file_ids,
    run_job,
    write_job,
)
from lockstep_command import FAILED_STATUS
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("kafka_broker_faults")


@pytest.fixture(scope="module")
def kafka(require_micromamba, tmp_path_factory):
    settings = {
        "broker.heartbeat.interval.ms": 500,
        "broker.session.timeout.ms": 3000,
        "transaction.abort.timed.out.transaction.cleanup.interval.ms": 500,
    }
    with KafkaCluster(tmp_path_factory.mktemp("kafka"), broker_count=3, settings=settings) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def driver(kafka):
    with KafkaDriver(kafka.get_bootstrap_servers()) as kafka_driver:
        yield kafka_driver


def restore_brokers(kafka, driver, topic, replica_count=3):
    kafka.start_all()
    wait_until(
        lambda: all(len(partition["in_sync"]) == replica_count for partition in driver.describe_partitions(topic)),
        "the replicas to catch up",
    )


def test_restarts_pauses_and_an_outage_longer_than_the_transaction_timeout(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver, 6), create_topic(driver, 6)
    timeouts = {"properties.transaction.timeout.ms": 2000, "properties.request.timeout.ms": 3000}
    write_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic) | timeouts)
    id_count = 0

    def produce_ids():
        nonlocal id_count
        for _ in range(5):
            driver.produce(topic, make_messages(range(id_count, id_count + 600), 6), {"request.timeout.ms": 2000})
            id_count += 600
            time.sleep(0.03)

    def produce_and_check_ids():
        produce_ids()
        job.wait_until(lambda: len(consume_ids(driver, output_topic)) >= id_count, f"{id_count} rows")
        assert consume_ids(driver, output_topic) == list(range(id_count))

    with RunningJob(tmp_path, "--nodes", 2) as job:
        produce_and_check_ids()
        for broker, stop_signal in zip(kafka.brokers[:2], [signal.SIGKILL, signal.SIGTERM], strict=True):
            produce_ids()
            broker.stop(stop_signal)
            produce_and_check_ids()
            restore_brokers(kafka, driver, output_topic)

        produce_ids()
        os.kill(kafka.brokers[2].pid, signal.SIGSTOP)
        try:
            produce_and_check_ids()
        finally:
            os.kill(kafka.brokers[2].pid, signal.SIGCONT)
        restore_brokers(kafka, driver, output_topic)

        produce_ids()
        for broker in kafka.brokers:
            broker.stop()
        time.sleep(4)
        restore_brokers(kafka, driver, output_topic)
        produce_and_check_ids()
        job.stop()


def test_unclean_leader_election_is_detected(kafka, driver, tmp_path):
    settings = {"unclean.leader.election.enable": "true", "min.insync.replicas": 1}
    topic = create_topic(driver, settings=settings, replica_count=2)
    partition = driver.describe_partitions(topic)[0]
    (follower,) = set(partition["in_sync"]) - {partition["leader"]}
    driver.produce(topic, make_messages(range(5)))
    kafka.brokers[follower].stop(signal.SIGTERM)
    driver.produce(topic, make_messages(range(5, 10)))
    with RunningJob(write_job(tmp_path, get_table_options(kafka, topic))) as job:
        job.wait_until(lambda: len(read_file_ids(tmp_path)) == 10, "the first rows")

    kafka.brokers[partition["leader"]].stop(signal.SIGTERM)
    kafka.brokers[follower].start()
    wait_until(lambda: driver.describe_partitions(topic)[0]["leader"] == follower, "the unclean election")
    driver.produce(topic, make_messages(range(100, 120)), {"enable.idempotence": "false"})
    assert "truncated to offset 5 after the job had read up to offset 10" in run_job(tmp_path, FAILED_STATUS).stderr
    assert read_file_ids(tmp_path) == list(range(10))
    restore_brokers(kafka, driver, topic, replica_count=2)
