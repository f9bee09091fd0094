"""The Kafka sink completes a transaction that Kafka has committed in only some of its partitions (KAFKA-21349)."""

import json
import os
import signal
import socket
import time

import pytest
from fault_proxies import send_kafka_request
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import consume_ids
from partial_commits import MARKER, ROW_COUNT, commit_partitions, finish_job, kill_job_at_commit, write_keyed_job
from server_process import LOOPBACK_HOST, wait_until

pytestmark = pytest.mark.xdist_group("kafka_partial_commit")


@pytest.mark.parametrize(
    ("partitions_by_run", "codec"),
    [
        ([[MARKER]], "none"),
        ([[MARKER, 1]], "zstd"),
        ([[0, 2]], "lz4"),
        ([[0, 1, 2]], "none"),
        ([[]], "none"),
        # The later runs are killed at the commit of the repair.
        ([[0], []], "none"),
        ([[MARKER], [1], [MARKER]], "gzip"),
    ],
    ids=str,
)
def test_partial_commit_is_completed(kafka, driver, tmp_path, partitions_by_run, codec):
    output_topic = write_keyed_job(kafka, driver, tmp_path, codec)
    for partitions in partitions_by_run:
        _, frame = kill_job_at_commit(kafka, tmp_path)
        commit_partitions(kafka, frame, output_topic, partitions)
    finish_job(kafka, tmp_path)
    assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))
    # A copy keeps the key, and the partition of the message that was written first.
    partitions_by_key = {message.key: message.partition for message in driver.consume(output_topic)}
    for message in driver.consume(output_topic, "read_uncommitted"):
        assert (json.loads(message.key), message.partition) == (
            json.loads(message.value),
            partitions_by_key[message.key],
        )


def test_aborted_transaction_whose_records_have_expired_is_published_again(kafka, driver, tmp_path):
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    _, frame = kill_job_at_commit(kafka, tmp_path)
    send_kafka_request(kafka.ports[0]["PROXIED"], frame[:-2] + b"\0\0")  # The same request as an abort.
    for partition in range(3):
        driver.delete_records(output_topic, partition, -1 if partition else 100)
    finish_job(kafka, tmp_path)
    assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))


def test_coordinator_restarts_with_an_unreplicated_commit(require_micromamba, tmp_path):
    """The restarted broker commits the partitions of the two others before its session expires."""
    settings = {"broker.session.timeout.ms": 15000, "replica.fetch.wait.max.ms": 100}
    with (
        KafkaCluster(tmp_path / "kafka", 3, settings=settings) as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
    ):
        output_topic = write_keyed_job(kafka, driver, tmp_path / "job")
        coordinator_index, frame = kill_job_at_commit(kafka, tmp_path / "job")
        coordinator = kafka.brokers[coordinator_index]
        followers = [broker for broker in kafka.brokers if broker is not coordinator]
        log_paths = list(kafka.directory.glob(f"node-{coordinator_index}/__transaction_state-*/*.log"))
        for follower in followers:
            os.kill(follower.pid, signal.SIGSTOP)
        time.sleep(1)  # The followers' last fetches end without the commit.
        log_size = sum(path.stat().st_size for path in log_paths)
        with socket.create_connection((LOOPBACK_HOST, kafka.ports[coordinator_index]["PROXIED"])) as connection:
            connection.sendall(frame)
            wait_until(lambda: sum(path.stat().st_size for path in log_paths) > log_size, "the logged commit")
            coordinator.stop()
        for follower in followers:
            os.kill(follower.pid, signal.SIGCONT)
        kafka.start_all()
        finish_job(kafka, tmp_path / "job")
        assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))
