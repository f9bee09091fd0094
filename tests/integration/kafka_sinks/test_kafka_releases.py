"""The Kafka sink recovers on broker releases whose transactions differ from those of the default release."""

import pytest
from background_process import RunningJob
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import consume_ids
from partial_commits import ROW_COUNT, kill_job_at_commit, run_proxies, write_keyed_job
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("kafka_releases")


def test_sink_resumes_after_an_abort_that_skips_an_epoch(require_micromamba, tmp_path):
    """Kafka 4.0.0 increments the producer epoch twice when it aborts a fenced transaction (KAFKA-19367)."""
    directory = tmp_path / "job"
    with (
        KafkaCluster(tmp_path / "kafka", kafka_version="4.0.0") as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
    ):
        output_topic = write_keyed_job(kafka, driver, directory)
        kill_job_at_commit(kafka, directory)
        with run_proxies(kafka, lambda _index, _api_key, _frame, forward: forward()), RunningJob(directory) as job:

            def has_exited():
                assert job.read_log().count("does not show the end of the transaction") < 8
                return job.process.poll() is not None

            wait_until(has_exited, "the end of the job")
            job.wait_for_exit(0)
        assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))
