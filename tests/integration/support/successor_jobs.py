"""Jobs with a consumer group, and their successors."""

import subprocess

from background_process import RunningJob
from kafka_cluster import build_java_command
from kafka_jobs import create_topic, get_table_options, make_messages, read_file_ids

GROUP_START = {"scan.startup.mode": None, "properties.auto.offset.reset": "earliest"}
SUCCESSOR_OPTIONS = ("--store", "successor", "--predecessor", ".lockstep")
AUTHORIZER_SETTINGS = {
    "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
    "allow.everyone.if.no.acl.found": "true",
}


def create_source(kafka, driver):
    """Returns a topic with the ids 0 to 9, and its table options. Its group has the topic's name."""
    topic = create_topic(driver)
    driver.commit_offset(f"{topic}-other", topic, 0, 0)  # This creates the offsets topic.
    driver.produce(topic, make_messages(range(10)))
    group_options = {"properties.group.id": topic, "scan.group-offsets.create": "true"}
    return topic, get_table_options(kafka, topic) | GROUP_START | group_options


def run_kafka_tool(kafka, class_name, *arguments):
    command = build_java_command(f"org.apache.kafka.tools.{class_name}")
    subprocess.run([*command, "--bootstrap-server", kafka.get_bootstrap_servers(), *arguments], check=True)


def run_until_id(directory, last_id, *arguments):
    with RunningJob(directory, *arguments) as job:
        job.wait_until(lambda: last_id in read_file_ids(directory), f"the id {last_id}")
        job.stop()


def assert_successor_repeats_no_record(directory, driver, topic):
    """The stopped job in `directory` has read the ids 0 to 19."""
    assert read_file_ids(directory) == list(range(20))
    driver.produce(topic, make_messages([20]))
    run_until_id(directory, 20, *SUCCESSOR_OPTIONS)
    assert read_file_ids(directory) == list(range(21))
