"""Builds and runs jobs that read and write Kafka."""

import json
import subprocess
import uuid

from kafka_cluster import SASL_PASSWORD, SASL_USERNAME, build_java_command
from kafka_driver import Message
from lockstep_command import read_committed_rows, run_lockstep

FILE_SINK = {"connector": "filesystem", "path": "output/results", "format": "json"}
BOUNDED = {"scan.bounded.mode": "latest-offset"}


def create_topic(driver, partition_count=1, **options):
    topic = f"topic-{uuid.uuid4().hex[:12]}"
    driver.create_topic(topic, partition_count, **options)
    return topic


def get_table_options(cluster, topic, listener="PLAINTEXT"):
    return {
        "connector": "kafka",
        "topic": topic,
        "properties.bootstrap.servers": cluster.get_bootstrap_servers(listener),
        "scan.startup.mode": "earliest-offset",
        "format": "json",
    }


def get_secure_options(kafka, topic, protocol, mechanism=None, password=SASL_PASSWORD):
    options = get_table_options(kafka, topic, protocol) | {"properties.security.protocol": protocol}
    if protocol.endswith("SSL"):
        options["properties.ssl.truststore.type"] = "PEM"
        options["properties.ssl.truststore.location"] = kafka.directory / "broker.crt"
    if protocol == "SSL":
        options["properties.ssl.keystore.type"] = "PEM"
        options["properties.ssl.keystore.location"] = kafka.directory / "client.pem"
    if mechanism:
        options["properties.sasl.mechanism"] = mechanism
        options["properties.sasl.jaas.config"] = (
            f'x.LoginModule required username="{SASL_USERNAME}" password="{password}";'
        )
    return options


def format_options(options):
    return ", ".join(f"'{key}' = '{value}'" for key, value in options.items() if value is not None)


def write_job(
    directory, source, sink=FILE_SINK, source_columns="id INT", sink_columns="id INT", query="SELECT * FROM events"
):
    directory.mkdir(exist_ok=True)
    (directory / "job.sql").write_text(
        f"CREATE TABLE events ({source_columns}) WITH ({format_options(source)});\n"
        f"CREATE TABLE results ({sink_columns}) WITH ({format_options(sink)});\n"
        f"INSERT INTO results {query};\n"
    )
    return directory


def make_messages(ids, partition_count=1, padding_size=0):
    padding = "x" * padding_size
    return [Message(json.dumps({"id": id_, "padding": padding}), id_ % partition_count) for id_ in ids]


def read_file_rows(directory):
    return [json.loads(row) for row in read_committed_rows(directory / "output").get("results", [])]


def read_file_ids(directory):
    return sorted(row["id"] for row in read_file_rows(directory))


def consume_ids(driver, topic, isolation_level="read_committed"):
    return sorted(json.loads(message.value)["id"] for message in driver.consume(topic, isolation_level))


def run_job(directory, expected_status=0):
    return run_lockstep(directory, "run", "job.sql", "--parallelism", 2, expected_status=expected_status, timeout=120)


def describe_group(kafka, group):
    """Returns the committed offset and the lag by partition."""
    command = build_java_command("org.apache.kafka.tools.consumer.group.ConsumerGroupCommand")
    command += [
        "--bootstrap-server",
        kafka.get_bootstrap_servers(),
        "--describe",
        "--group",
        group,
        "--timeout",
        "60000",
    ]
    lines = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()
    rows = [line.split() for line in lines if line.startswith(group)]
    return {int(row[2]): (int(row[3]), int(row[5])) for row in rows}
