#!/usr/bin/env python3
"""Runs the main job: Vireo's 40 queries from Kafka to Kafka on several nodes.

It prints the CPU time of Lockstep and of the brokers and the commit delay, and checks what Kafka's read_committed
consumer sees. Run it with PYTHONPATH=tools/servers, as `make bench-kafka` does.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from engines import count_lines
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_output import (
    FILE_SOURCE_OPTIONS,
    SINK_NAMES,
    ClosingTimes,
    Output,
    Stream,
    check_output,
    digest_output,
    print_commit_delays,
)
from kafka_output import VIREO_JOB as VIREO_JOB
from workload_definitions import PROJECT_DIRECTORY

SOURCE_TOPIC = "bid"
PARTITION_COUNT = 256
SINK_PARTITION_COUNT = 3
STARTUP_SECONDS = 3  # From the job's start to the first bid.
MAX_WATERMARK = 2**63 - 1
BROKER_SETTINGS = {
    "log.retention.check.interval.ms": 1000,
    "log.initial.task.delay.ms": 0,
    "socket.send.buffer.bytes": -1,
    "socket.receive.buffer.bytes": -1,
}


def add_stream_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--rate", type=int, default=200_000, help="events per second")
    parser.add_argument("--seconds", type=int, default=90, help="the length of the stream")
    parser.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    parser.add_argument("--partitions", type=int, default=PARTITION_COUNT, help="the partition count of the input")
    parser.add_argument("--compression", choices=["none", "lz4"], default="none", help="the codec of the input")
    parser.add_argument("--idle-timeout-ms", type=int, default=0, help="the source's idle timeout; 0 for none")
    parser.add_argument("--retention-seconds", type=int, default=60, help="how long the brokers keep live input")
    parser.add_argument("--no-check", action="store_true", help="do not check the output")


def build_stream(arguments: argparse.Namespace) -> Stream:
    return Stream(arguments.rate, arguments.seconds, arguments.seed, arguments.partitions)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_stream_arguments(parser)
    parser.add_argument(
        "--check-binary",
        type=Path,
        default=PROJECT_DIRECTORY / "build/lockstep",
        help="this checkout's program, which generates the input and the expected rows; --binary may be a release",
    )
    parser.add_argument("--backlog", action="store_true", help="produce all input before the job starts")
    parser.add_argument("--kill", action="store_true", help="kill a follower under load")
    parser.add_argument("--idle-seconds", type=int, default=0, help="also measure the job for this long without input")
    parser.add_argument("--brokers", type=int, default=1, help="the number of brokers")
    parser.add_argument("--nodes", type=int, default=3, help="the number of Lockstep nodes")
    parser.add_argument("--parallelism", type=int, default=2, help="threads per node")
    parser.add_argument("--checkpoint-seconds", type=int, default=10, help="the time between checkpoints")
    parser.add_argument("--directory", type=Path, help="the parent of the temporary directory")
    return parser.parse_args()


def build_bounded_options(directory: Path, table_name: str = SOURCE_TOPIC) -> str:
    """Returns source options that end a job after as many records of each partition as the input files have lines."""
    line_counts = [count_lines(path) for path in sorted((directory / "input" / table_name).iterdir())]
    stop_offsets = ";".join(f"partition:{index},offset:{count}" for index, count in enumerate(line_counts))
    return f"'scan.bounded.mode' = 'specific-offsets', 'scan.bounded.specific-offsets' = '{stop_offsets}'"


def write_kafka_job(directory: Path, servers: str, source_options: str, topic_prefix: str = "") -> None:
    """Writes Vireo's job with Kafka tables to kafka.sql."""
    connector = f"'connector' = 'kafka', 'properties.bootstrap.servers' = '{servers}'"
    topic = f"'topic' = '{topic_prefix}{SOURCE_TOPIC}'"
    source = f"{connector}, {topic}, 'scan.startup.mode' = 'earliest-offset', {source_options}"
    sql = VIREO_JOB.replace(FILE_SOURCE_OPTIONS, source)
    sql = sql.replace("'connector' = 'filesystem', 'path' = 'output/", f"{connector}, 'topic' = '{topic_prefix}")
    (directory / "kafka.sql").write_text(sql)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def list_children(process_id: int) -> list[int]:
    return list(map(int, Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()))


def read_status(binary: Path, directory: Path) -> Any:
    return json.loads(subprocess.check_output([binary, "status", "--json"], cwd=directory))


def kill_follower(binary: Path, directory: Path, job_process_id: int) -> None:
    """Kills a child of `job_process_id` that does not listen on the leader's address."""
    status = read_status(binary, directory)
    (leader_port,) = (int(node["address"].rpartition(":")[2]) for node in status["nodes"] if node["is_leader"])
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    leader_sockets = {f"socket:[{fields[9]}]" for fields in sockets if fields[1].endswith(f":{leader_port:04X}")}
    for child_id in list_children(job_process_id):
        descriptors = {Path(os.path.realpath(path)).name for path in Path(f"/proc/{child_id}/fd").iterdir()}
        if not descriptors & leader_sockets:
            os.kill(child_id, signal.SIGKILL)
            return
    raise RuntimeError("the job has no node but its leader")


def create_topics(servers: str, partition_count: int, retention_seconds: int | None) -> None:
    settings: dict[str, object] = {}
    if retention_seconds is not None:
        settings = {"retention.ms": retention_seconds * 1000, "segment.bytes": 8 << 20, "file.delete.delay.ms": 0}
        settings["segment.index.bytes"] = 64 << 10
    with KafkaDriver(servers) as driver:
        driver.create_topic(SOURCE_TOPIC, partition_count, settings)
        for sink in SINK_NAMES:
            driver.create_topic(sink, SINK_PARTITION_COUNT, settings)


@contextlib.contextmanager
def start_process(command: list[str], directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    """At the end of the block it waits for the process to succeed, or kills it after an exception."""
    with subprocess.Popen(command, cwd=directory) as process:
        try:
            yield process
        except BaseException:
            process.kill()
            raise
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)


class MainJob:
    """One run, in `directory`."""

    def __init__(self, arguments: argparse.Namespace, directory: Path, cluster: KafkaCluster) -> None:
        self._arguments = arguments
        self._directory = directory
        self._cluster = cluster
        self._servers = cluster.get_bootstrap_servers()
        self._stream = build_stream(arguments)
        self._watermarks = dict.fromkeys(SINK_NAMES, MAX_WATERMARK)
        self._clock_offset_ms = 0
        options = (
            f"--nodes={arguments.nodes} --parallelism={arguments.parallelism} --api=127.0.0.1:0 --report=report.json"
        )
        self._run_command = [
            str(arguments.binary),
            "run",
            "kafka.sql",
            *options.split(),
            f"--checkpoint-interval={arguments.checkpoint_seconds}s",
        ]

    def measure(self) -> None:
        arguments = self._arguments
        create_topics(self._servers, arguments.partitions, None if arguments.backlog else arguments.retention_seconds)
        if arguments.backlog:
            subprocess.run(
                self._stream.build_produce_command(arguments.check_binary, self._servers, arguments.compression),
                check=True,
            )
        broker_seconds = -self._read_broker_seconds()
        with digest_output(self._directory / "actual", self._stream, "kafka", self._servers, "", *SINK_NAMES):
            self._run_on_backlog() if arguments.backlog else self._run_live()
        broker_seconds += self._read_broker_seconds()
        report = json.loads((self._directory / "report.json").read_text())
        million_events = report["input_events"] / 1e6
        print(
            f"seed {arguments.seed}, compression {arguments.compression}: {report['input_events']} events, "
            f"{report['output_rows']} rows, {report['peak_open_groups']} groups, "
            f"{report['recovery_count']} recoveries, peak RSS {report['peak_rss_bytes'] / 1e6:.0f} MB\n"
            f"CPU-seconds per million events: Lockstep {report['cpu_seconds'] / million_events:.3f}, "
            f"brokers {broker_seconds / million_events:.2f}{'' if arguments.backlog else ' (with the producer)'}",
            flush=True,
        )
        output = Output(self._directory / "actual")
        if output.row_count != report["output_rows"]:
            raise ValueError(f"the consumer saw {output.row_count} rows, but the job reports {report['output_rows']}")
        if not arguments.backlog:
            print_commit_delays(
                output, ClosingTimes(self._stream, output, self._clock_offset_ms, arguments.idle_timeout_ms)
            )

    def check(self) -> None:
        binary = self._arguments.binary
        overrides = subprocess.check_output(
            [binary, "audit", "kafka.sql", "--overrides"], cwd=self._directory, text=True
        )
        output = Output(self._directory / "actual")
        check_output(
            self._arguments.check_binary,
            self._directory,
            self._stream,
            output,
            self._watermarks,
            overrides.splitlines(),
            self._clock_offset_ms,
        )

    def _read_broker_seconds(self) -> float:
        return sum(read_cpu_seconds(broker.pid) for broker in self._cluster.brokers)

    def _run_on_backlog(self) -> None:
        write_kafka_job(self._directory, self._servers, "'scan.bounded.mode' = 'latest-offset'")
        subprocess.run(self._run_command, cwd=self._directory, check=True)

    def _run_live(self) -> None:
        arguments = self._arguments
        timeout_option = f"'scan.watermark.idle-timeout' = '{arguments.idle_timeout_ms} ms'"
        write_kafka_job(self._directory, self._servers, timeout_option)
        self._clock_offset_ms = self._stream.compute_clock_offset_ms(time.time() + STARTUP_SECONDS)
        produce_command = self._stream.build_produce_command(
            arguments.check_binary, self._servers, arguments.compression, self._clock_offset_ms
        )
        with start_process(self._run_command, self._directory) as job:
            with start_process(produce_command, self._directory):
                if arguments.kill:
                    time.sleep(STARTUP_SECONDS + arguments.seconds * 0.55)
                    kill_follower(arguments.binary, self._directory, job.pid)
            time.sleep(arguments.checkpoint_seconds + 4)
            (status,) = read_status(arguments.binary, self._directory)["jobs"]
            self._watermarks = {query["sink"]: query["complete_watermark"] for query in status["queries"]}
            if arguments.idle_seconds:
                self._measure_idle_job(job.pid)
            job.terminate()

    def _measure_idle_job(self, process_id: int) -> None:
        start_seconds = {child: read_cpu_seconds(child) for child in list_children(process_id) or [process_id]}
        time.sleep(self._arguments.idle_seconds)
        shares = [
            (read_cpu_seconds(node) - seconds) / self._arguments.idle_seconds for node, seconds in start_seconds.items()
        ]
        print(f"without input, each node uses this share of a core: {', '.join(f'{share:.2%}' for share in shares)}")


def main() -> None:
    arguments = parse_arguments()
    arguments.binary = arguments.binary.resolve()
    arguments.check_binary = arguments.check_binary.resolve(strict=True)
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-", dir=arguments.directory) as temporary_directory:
        directory = Path(temporary_directory).resolve()
        with KafkaCluster(
            directory / "kafka", arguments.brokers, settings=BROKER_SETTINGS, java_options=("-Xmx2g",)
        ) as cluster:
            job = MainJob(arguments, directory, cluster)
            job.measure()
        if not arguments.no_check:
            job.check()


if __name__ == "__main__":
    main()
