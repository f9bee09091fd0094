"""Jobs that continue at the offsets of a predecessor."""

import subprocess

from consumer_group_jobs import GROUP_START, PREDECESSOR, run_for_job_ids
from kafka_cluster import build_java_command
from kafka_jobs import (
    BOUNDED,
    create_topic,
    get_table_options,
    make_messages,
    read_file_ids,
    run_job,
    write_job,
)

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


def find_candidate_id(directory, source):
    return run_for_job_ids(write_job(directory / "refused", source | BOUNDED))[1]


def assert_next_job_needs_no_predecessor(driver, directory, source):
    driver.produce(source["topic"], make_messages([99]))
    run_job(write_job(directory / "next", source | BOUNDED | {PREDECESSOR: None}))
    assert read_file_ids(directory / "next") == [99]
