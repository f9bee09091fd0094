"""The marker topic is created on brokers with a topic policy, and during a broker's restart."""

import signal
import subprocess

import kafka_cluster
import pytest
from kafka_driver import KafkaDriver
from kafka_jobs import BOUNDED, consume_ids, create_topic, get_table_options, make_messages, run_job, write_job
from server_process import wait_until

POLICY_SOURCE = """
public class SegmentPolicy implements org.apache.kafka.server.policy.CreateTopicPolicy {
  public void configure(java.util.Map<String, ?> settings) {}
  public void close() {}
  public void validate(RequestMetadata request) {
    if (Long.parseLong(request.configs().getOrDefault("segment.bytes", "52428800")) < 52428800) {
      throw new org.apache.kafka.common.errors.PolicyViolationException("segment.bytes is below 52428800");
    }
  }
}"""


@pytest.mark.usefixtures("require_micromamba")
def test_the_marker_topic_obeys_a_policy_and_is_fully_replicated(tmp_path, monkeypatch):
    (tmp_path / "SegmentPolicy.java").write_text(POLICY_SOURCE)
    java, _, class_path = kafka_cluster.build_java_command()
    subprocess.run([f"{java}c", "-proc:none", "-cp", class_path, "SegmentPolicy.java"], cwd=tmp_path, check=True)
    command = [java, "-cp", f"{class_path}:{tmp_path}"]
    monkeypatch.setattr(kafka_cluster, "build_java_command", lambda *options, kafka_version=None: [*command, *options])
    settings = {"create.topic.policy.class.name": "SegmentPolicy"}
    with (
        kafka_cluster.KafkaCluster(tmp_path / "kafka", broker_count=3, settings=settings) as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
    ):
        topic, output_topic = create_topic(driver), create_topic(driver)
        driver.produce(topic, make_messages(range(10)), {"transactional.id": "input"}, "commit")
        kafka.brokers[2].stop(signal.SIGTERM)
        source, sink = get_table_options(kafka, topic) | BOUNDED, get_table_options(kafka, output_topic)
        run_job(write_job(tmp_path / "job", source, sink))
        kafka.start_all()
        assert consume_ids(driver, output_topic) == list(range(10))
        wait_until(
            lambda: len(driver.describe_partitions(f"_lockstep.{output_topic}")[0]["in_sync"]) == 3, "3 replicas"
        )
