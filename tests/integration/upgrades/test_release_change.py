"""A store changes from one release to another while its job is running.

Running this file with release 0.1.0 as LOCKSTEP_BINARY records ARCHIVE_PATH.
"""

import os
import signal
import tarfile
import tempfile
from pathlib import Path

import pytest
from background_process import RunningJob
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from event_jobs import EVENT_COLUMNS
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import create_topic, get_table_options, write_job
from recorded_savepoints import (
    BROKER_SETTINGS,
    PARTITION_COUNT,
    SAVEPOINT_DIRECTORY,
    SERVERS_VARIABLE,
    format_job,
    get_kafka_table,
    produce_events,
)

ARCHIVE_PATH = SAVEPOINT_DIRECTORY / "cluster-0.1.0-running.tar.xz"
SECOND_RELEASE_FORMAT_VERSION = 1


def test_running_kafka_job_of_the_first_release_resumes(require_micromamba, monkeypatch, tmp_path):
    def has_saved_checkpoint():
        status = get_status(tmp_path, "job")
        assert status["state"] == "running", status["error"]
        return status["attempt"] and status["attempt"]["last_checkpoint"]

    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path)
    with KafkaCluster(tmp_path / "kafka", settings=BROKER_SETTINGS) as cluster:
        monkeypatch.setenv(SERVERS_VARIABLE, cluster.get_bootstrap_servers())
        with start_node(tmp_path) as node:
            node.wait_until(lambda: "leading" in node.read_log(), "a leader")
            node.wait_until(has_saved_checkpoint, "a checkpoint")


@pytest.mark.xdist_group("upsert_keys")
def test_checkpoint_with_an_ordering_operator_has_a_later_format_version(kafka, driver, tmp_path):
    """Release 0.2.0 lacks that operator, and discards its rows unless it refuses the checkpoint."""
    sink = get_table_options(kafka, create_topic(driver)) | {"connector": "upsert-kafka", "format": None}
    sink |= {"key.format": "json", "value.format": "json"}
    columns = "window_start TIMESTAMP(3), k STRING, n BIGINT, PRIMARY KEY (window_start, k) NOT ENFORCED"
    query = """SELECT window_start, CAST(k AS STRING), COUNT(*)
        FROM CUMULATE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '30' SECOND)
        GROUP BY window_start, window_end, k"""
    write_job(tmp_path, get_table_options(kafka, create_topic(driver)), sink, EVENT_COLUMNS, columns, query)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
    manifest_bytes = max(tmp_path.glob(".lockstep/manifests/[!.]*")).read_bytes()
    assert int.from_bytes(manifest_bytes[12:16], "little") > SECOND_RELEASE_FORMAT_VERSION


def record_running_job(directory):
    with (
        KafkaCluster(directory / "kafka", settings=BROKER_SETTINGS) as cluster,
        KafkaDriver(cluster.get_bootstrap_servers()) as driver,
    ):
        os.environ[SERVERS_VARIABLE] = cluster.get_bootstrap_servers()
        driver.create_topic("events", PARTITION_COUNT)
        produce_events(driver, range(30))
        source = get_kafka_table("events") | {"scan.startup.mode": "earliest-offset"}
        sql = format_job(["tumble_combined"], source, lambda _: {"connector": "blackhole"})
        (directory / "job.sql").write_text(sql)
        with start_node(directory) as node:
            wait_for_nodes(directory, 1)
            submit_job(directory, "job.sql")
            wait_for_checkpoints(directory, "job", 5)
            node.stop()
        cluster.brokers[0].stop(signal.SIGTERM)
    with tarfile.open(ARCHIVE_PATH, "x:xz") as archive:
        for name in [".lockstep", "kafka/node-0"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_running_job(Path(temporary_directory))
