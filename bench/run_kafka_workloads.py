#!/usr/bin/env python3
"""Runs workloads of run_benchmark.py from an lz4 Kafka backlog to files, and checks each run with `lockstep verify`.

Run it with PYTHONPATH=tools/servers.
"""

import argparse
import json
import secrets
import subprocess
import tempfile
from pathlib import Path

from event_generators import PARTITION_COUNT, START_TIME_MS
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver, Message
from run_benchmark import prepare_input
from workload_definitions import PROJECT_DIRECTORY, WORKLOADS, InputOptions

# Their only source is the table `events`, with one JSON record on each line.
WORKLOAD_NAMES = ["nested", "interval-join"]
FILE_SOURCE_OPTIONS = "'connector' = 'filesystem', 'path' = 'input/events'"
PRODUCER_SETTINGS = {"compression.type": "lz4", "batch.size": 65536, "linger.ms": 50}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--workload", nargs="+", choices=WORKLOAD_NAMES, default=WORKLOAD_NAMES, help="queries and input")
    add("--scale", type=float, default=0.1, help="as for run_benchmark.py")
    add("--seconds", type=int, default=60, help="length of the input in event time")
    add("--seed", type=int, default=secrets.randbelow(10**6) + 2, help="new for each invocation")
    add("--nodes", type=int, default=3, help="the number of Lockstep nodes")
    add("--parallelism", type=int, default=2, help="threads per node")
    add("--repeats", type=int, default=3, help="timed runs of each binary")
    add("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="binary to measure")
    add("--baseline-binary", type=Path, help="another build to run alternately")
    add("--directory", type=Path, help="the parent of the temporary directory")
    return parser.parse_args()


def produce_table(driver: KafkaDriver, topic: str, table_directory: Path, seconds: int) -> None:
    """Copies each file to one partition of a new topic, with timestamps that rise evenly through `seconds`."""
    driver.create_topic(topic, PARTITION_COUNT, {"retention.ms": -1})
    for partition_index, path in enumerate(sorted(table_directory.iterdir())):
        lines = path.read_text().removesuffix("\n").split("\n")
        messages = (
            Message(line, partition_index, timestamp=START_TIME_MS + index * seconds * 1000 // len(lines))
            for index, line in enumerate(lines)
        )
        driver.produce(topic, messages, PRODUCER_SETTINGS)


def prepare_job(root_directory: Path, servers: str, name: str, arguments: argparse.Namespace) -> str:
    """Fills the topic `name` with the workload's input, and returns the SQL that reads it."""
    workload = WORKLOADS[name]
    if FILE_SOURCE_OPTIONS not in workload.job_sql:
        raise ValueError(f"the job of workload {name} has no source with {FILE_SOURCE_OPTIONS}")
    options = InputOptions(arguments.binary, arguments.scale, arguments.seconds, arguments.seed)
    input_directory = prepare_input(root_directory, workload.write_input, options)
    with KafkaDriver(servers) as driver:
        produce_table(driver, name, input_directory / "events", arguments.seconds)
    return workload.job_sql.replace(
        FILE_SOURCE_OPTIONS,
        f"'connector' = 'kafka', 'topic' = '{name}', 'properties.bootstrap.servers' = '{servers}', "
        "'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset'",
    )


def measure_job(binary: Path, root_directory: Path, sql: str, arguments: argparse.Namespace) -> float:
    """Returns the CPU-seconds per million events of one run, whose rows equal the reference's."""
    with tempfile.TemporaryDirectory(dir=root_directory) as directory:
        Path(directory, "job.sql").write_text(sql)
        options = [f"--nodes={arguments.nodes}", f"--parallelism={arguments.parallelism}", "--report=report.json"]
        for command in (["run", "job.sql", *options], ["verify", "job.sql", "--trust-overrides"]):
            result = subprocess.run([binary, *command], cwd=directory, check=False, capture_output=True, text=True)
            if result.returncode != 0:
                raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
        report = json.loads(Path(directory, "report.json").read_text())
    return float(report["cpu_seconds"] / report["input_events"] * 1e6)


def main() -> None:
    arguments = parse_arguments()
    binaries = {"baseline": arguments.baseline_binary} if arguments.baseline_binary else {}
    binaries["Lockstep"] = arguments.binary
    print(f"CPU-seconds per million events of each run, with seed {arguments.seed}")
    with (
        tempfile.TemporaryDirectory(prefix="lockstep-bench-", dir=arguments.directory) as root_name,
        KafkaCluster(Path(root_name, "kafka")) as cluster,
    ):
        for name in arguments.workload:
            sql = prepare_job(Path(root_name), cluster.get_bootstrap_servers(), name, arguments)
            costs: dict[str, list[float]] = {engine: [] for engine in binaries}
            for engine, binary in list(binaries.items()) * arguments.repeats:
                costs[engine].append(measure_job(binary.resolve(), Path(root_name), sql, arguments))
            for engine, engine_costs in costs.items():
                print(f"{name}, {engine}:", *(f"{cost:.3f}" for cost in engine_costs), flush=True)


if __name__ == "__main__":
    main()
