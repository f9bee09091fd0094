"""The end of a job whose last offset commit cannot succeed."""

from contextlib import closing

import pytest
from background_process import RunningJob
from cluster_client import get_status, start_node, submit_job, wait_for_nodes
from confluent_kafka import Consumer, TopicPartition
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import BOUNDED, create_topic, get_table_options, make_messages, read_file_ids, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from server_process import wait_until
from successor_jobs import AUTHORIZER_SETTINGS, assert_successor_repeats_no_record, create_source, run_kafka_tool

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


@pytest.mark.usefixtures("require_micromamba")
def test_a_bounded_job_ends_without_describe_permission_on_the_missing_offsets_topic(tmp_path):
    cluster = KafkaCluster(tmp_path / "kafka", settings=AUTHORIZER_SETTINGS | {"offsets.topic.replication.factor": 3})
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        acl_options = ["--deny-principal", "User:ANONYMOUS", "--operation", "Describe", "--topic", "__consumer_offsets"]
        run_kafka_tool(cluster, "AclCommand", "--add", *acl_options)
        topic = create_topic(driver)
        driver.produce(topic, make_messages(range(10)))
        write_job(tmp_path, get_table_options(cluster, topic) | BOUNDED | {"properties.group.id": "billing"})
        run_lockstep(tmp_path, "run", "job.sql", timeout=60)
        assert read_file_ids(tmp_path) == list(range(10))


def test_a_successor_repeats_no_record_after_a_consumer_has_joined_the_group(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    write_job(tmp_path, source)
    settings = {"bootstrap.servers": kafka.get_bootstrap_servers(), "group.id": topic, "enable.auto.commit": False}
    with start_node(tmp_path), closing(Consumer(settings)) as consumer:
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: consumer.committed([TopicPartition(topic, 0)], 30)[0].offset == 10, "the offset 10")
        consumer.subscribe([topic])
        wait_until(lambda: consumer.poll(0.1) or consumer.assignment(), "the consumer's assignment")
        driver.produce(topic, make_messages(range(10, 20)))
        wait_until(lambda: 19 in read_file_ids(tmp_path), "the id 19")
        assert "has active members" in run_lockstep(tmp_path, "stop", "job", expected_status=FAILED_STATUS).stderr
        job = get_status(tmp_path, "job")
        assert job["is_drained"]
        assert "has active members" in job["offset_commit_error"]
    assert_successor_repeats_no_record(tmp_path, driver, topic)


@pytest.mark.parametrize(("options", "expected_status"), [([], FAILED_STATUS), (["--trial"], 0)])
def test_only_a_trial_stops_cleanly_in_the_group_of_another_consumer(options, expected_status, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    driver.commit_offset(topic, topic, 0, 4)
    with RunningJob(write_job(tmp_path, source), *options) as job:
        job.wait_until(lambda: read_file_ids(tmp_path) == list(range(4, 10)), "the output")
        job.process.terminate()
        job.wait_for_exit(expected_status)
