#!/usr/bin/env python3
"""Runs Vireo from one Kafka backlog to Kafka sinks on Lockstep and on tuned Flink.

It needs 32 GB of memory. Run it with PYTHONPATH=tools/servers.
"""

import argparse
import json
import re
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path

from engines import TOOLS_DIRECTORY, install_flink
from flink_job import KAFKA_CONNECTOR_ARTIFACT
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_output import SINK_NAMES, Output, Stream, check_output, compare_digests, digest_output
from run_kafka_job import (
    BROKER_SETTINGS,
    MAX_WATERMARK,
    SINK_PARTITION_COUNT,
    SOURCE_TOPIC,
    add_stream_arguments,
    build_stream,
    write_kafka_job,
)
from server_process import run_installer

BACKLOG_OPTIONS = "'scan.bounded.mode' = 'latest-offset'"
FINAL_WATERMARKS = dict.fromkeys(SINK_NAMES, MAX_WATERMARK)


def prepare_run(directory: Path, servers: str, source_options: str, source_topic: str) -> str:
    """Writes kafka.sql with sink topics of its own, creates those, and returns their prefix."""
    prefix = f"{directory.name}-"
    directory.mkdir()
    write_kafka_job(directory, servers, source_options, prefix)
    path = directory / "kafka.sql"
    path.write_text(path.read_text().replace(f"'{prefix}{SOURCE_TOPIC}'", f"'{source_topic}'"))
    with KafkaDriver(servers) as driver:
        for sink in SINK_NAMES:
            driver.create_topic(prefix + sink, SINK_PARTITION_COUNT)
    return prefix


def read_output(directory: Path, stream: Stream, servers: str, prefix: str) -> Output:
    with digest_output(directory / "actual", stream, "kafka", servers, prefix, *SINK_NAMES):
        pass
    return Output(directory / "actual")


def run_lockstep(binary: Path, directory: Path, stream: Stream, servers: str) -> Output:
    prefix = prepare_run(directory, servers, BACKLOG_OPTIONS, SOURCE_TOPIC)
    options = ["--nodes=3", "--parallelism=2", "--report=report.json"]
    subprocess.run([binary, "run", "kafka.sql", *options], cwd=directory, check=True, capture_output=True)
    report = json.loads((directory / "report.json").read_text())
    cost = report["cpu_seconds"] / report["input_events"] * 1e6
    print(f"Lockstep: {cost:.3f} CPU-s per million events, {report['wall_seconds']:.1f} s", flush=True)
    return read_output(directory, stream, servers, prefix)


def run_flink(directory: Path, stream: Stream, servers: str, source_topic: str) -> tuple[float, Output]:
    """Returns the CPU-seconds and the output."""
    prefix = prepare_run(directory, servers, BACKLOG_OPTIONS, source_topic)
    sink_options = (
        r"\g<0>, 'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = '\1', "
        "'properties.transaction.timeout.ms' = '900000'"
    )
    sql = re.sub(rf"'topic' = '({prefix}\w+)'", sink_options, (directory / "kafka.sql").read_text())
    (directory / "job.sql").write_text(sql)
    (directory / "input").mkdir()
    environment = install_flink(needs_avro=False)
    connector_directory = run_installer("install_maven_artifact.sh", KAFKA_CONNECTOR_ARTIFACT)
    environment |= {"EXTRA_CLASSPATH": f"{connector_directory}/*"}
    log = subprocess.check_output(
        [TOOLS_DIRECTORY / "flink-baseline/run", directory, "tuned"], env=environment, text=True
    )
    figures = {name: float(value) for name, value in re.findall(r"(\w+)=([\d.]+)", log)}
    return figures["user_s"] + figures["system_s"], read_output(directory, stream, servers, prefix)


def produce_backlog(arguments: argparse.Namespace, stream: Stream, servers: str, topic: str) -> int:
    """Returns the event count."""
    command = [*stream.build_produce_command(arguments.binary, servers, arguments.compression), f"--topic={topic}"]
    return int(subprocess.check_output(command, text=True).split()[1])


def measure_flink(arguments: argparse.Namespace, directory: Path, servers: str, event_count: int) -> int:
    """Returns Flink's output row count. A run on a shorter stream has the same start-up and JIT compilation."""
    stream = build_stream(arguments)
    short_count = produce_backlog(arguments, replace(stream, seconds=stream.seconds // 4), servers, "short")
    short_seconds, _ = run_flink(directory / "flink-short", stream, servers, "short")
    cpu_seconds, output = run_flink(directory / "flink", stream, servers, SOURCE_TOPIC)
    print(
        f"Flink: {(cpu_seconds - short_seconds) / (event_count - short_count) * 1e6:.1f} CPU-s per million events "
        f"({cpu_seconds:.0f} CPU-s for {event_count} events, less {short_seconds:.0f} for {short_count})"
    )
    return output.row_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_stream_arguments(parser)
    arguments = parser.parse_args()
    binary, stream = arguments.binary.resolve(), build_stream(arguments)
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-") as temporary_directory:
        directory = Path(temporary_directory)
        with KafkaCluster(directory / "kafka", settings=BROKER_SETTINGS, java_options=("-Xmx2g",)) as cluster:
            servers = cluster.get_bootstrap_servers()
            event_count = produce_backlog(arguments, stream, servers, SOURCE_TOPIC)
            runs = [run_lockstep(binary, directory / f"lockstep-{index}", stream, servers) for index in range(3)]
            output = runs[0]
            for other_output in runs[1:]:
                compare_digests(other_output, output, FINAL_WATERMARKS)
            flink_row_count = measure_flink(arguments, directory, servers, event_count)
            print(f"seed {stream.seed}: Lockstep wrote {output.row_count} rows, and Flink {flink_row_count}")
        if not arguments.no_check:
            check_output(binary, directory, stream, output, FINAL_WATERMARKS, [], 0)


if __name__ == "__main__":
    main()
