"""A Kafka sink commits its output under a broker's producer quota."""

import subprocess

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from kafka_cluster import KafkaCluster, build_java_command
from kafka_driver import KafkaDriver
from kafka_jobs import consume_ids, create_topic, get_table_options, make_messages, write_job
from lockstep_command import run_lockstep


@pytest.mark.usefixtures("require_micromamba")
def test_sink_commits_under_a_producer_quota(tmp_path):
    """The broker admits a burst of 10 s of its quota, and the rest of the output needs 20 s."""
    row_count, row_size, bytes_per_second = 3000, 1000, 100_000
    write_partitions(tmp_path / "input", [[message.value for message in make_messages(range(row_count), 1, row_size)]])
    with KafkaCluster(tmp_path / "kafka") as kafka, KafkaDriver(kafka.get_bootstrap_servers()) as driver:
        command = build_java_command("kafka.admin.ConfigCommand", "--bootstrap-server", kafka.get_bootstrap_servers())
        command += ["--alter", "--entity-type", "users", "--entity-default"]
        subprocess.run([*command, "--add-config", f"producer_byte_rate={bytes_per_second}"], check=True)
        topic = create_topic(driver, 4)
        options = {"key.format": "json", "key.fields": "id", "properties.transaction.timeout.ms": 4000}
        write_job(tmp_path, FILE_SOURCE, get_table_options(kafka, topic) | options, *["id INT, padding STRING"] * 2)
        run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, timeout=100)
        assert consume_ids(driver, topic) == list(range(row_count))
