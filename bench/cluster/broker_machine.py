"""Runs one Kafka broker of a cluster benchmark, and the producer of its partitions. Every topic has one replica."""

import argparse
import subprocess
import time

from kafka_cluster import CLUSTER_ID, build_java_command
from kafka_driver import KafkaDriver
from machine_records import SAMPLE_PERIOD_SECONDS, RecordWriter, sample_process
from run_kafka_job import BROKER_SETTINGS, SOURCE_TOPIC, build_stream

# The topic must exist this long before the first bid.
PRODUCER_STARTUP_SECONDS = 8


def run_broker(arguments: argparse.Namespace) -> None:
    is_controller = arguments.broker_index == 0
    listener = f"PLAINTEXT://{arguments.host}:{arguments.port}"
    settings = {
        **BROKER_SETTINGS,
        "node.id": arguments.broker_index,
        "process.roles": "broker,controller" if is_controller else "broker",
        "listeners": f"{listener},CONTROLLER://{arguments.controller}" if is_controller else listener,
        "controller.quorum.voters": f"0@{arguments.controller}",
        "controller.listener.names": "CONTROLLER",
        "log.dirs": arguments.directory / "logs",
        "num.network.threads": 6,
        "offsets.topic.replication.factor": 1,
        "transaction.state.log.replication.factor": 1,
        "transaction.state.log.min.isr": 1,
    }
    arguments.directory.mkdir(parents=True, exist_ok=True)
    settings_path = arguments.directory / "broker.properties"
    settings_path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
    options = ["format", "--ignore-formatted", f"--cluster-id={CLUSTER_ID}", f"--config={settings_path}"]
    subprocess.run(build_java_command("kafka.tools.StorageTool", *options), check=True)
    records = RecordWriter(arguments.records / f"broker-{arguments.broker_index}.jsonl")
    java_options = ["-Xmx3g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]
    server = subprocess.Popen(build_java_command(*java_options, "kafka.Kafka", str(settings_path)))
    try:
        while server.poll() is None:
            records.write("sample", **sample_process(server.pid))
            time.sleep(SAMPLE_PERIOD_SECONDS)
    finally:
        server.kill()


def produce_own_partitions(arguments: argparse.Namespace) -> None:
    with KafkaDriver(arguments.kafka) as driver:
        time.sleep(max(arguments.start_at - PRODUCER_STARTUP_SECONDS - time.time(), 0))
        leaders = [partition["leader"] for partition in driver.describe_partitions(SOURCE_TOPIC)]
    partitions = ",".join(str(index) for index, leader in enumerate(leaders) if leader == arguments.broker_index)
    stream = build_stream(arguments)
    clock_offset_ms = stream.compute_clock_offset_ms(arguments.start_at)
    command = stream.build_produce_command(arguments.binary, arguments.kafka, "lz4", clock_offset_ms)
    subprocess.run([*command, f"--only-partitions={partitions}"], check=True)
