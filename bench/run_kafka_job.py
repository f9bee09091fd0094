#!/usr/bin/env python3
"""Runs the main job: Vireo's 40 queries from Kafka to Kafka on several nodes, one of which is killed under load.

It compares what Kafka's read_committed consumer sees with the reference engine's rows, and prints the CPU time of
Lockstep and of the brokers. Run it with PYTHONPATH=tools/servers, as `make bench-kafka` does.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from engines import check_output, count_lines, run_reference
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from workload_definitions import PROJECT_DIRECTORY

SOURCE_TOPIC = "bid"
PARTITION_COUNT = 256
SINK_PARTITION_COUNT = 3
VIREO_JOB = (PROJECT_DIRECTORY / "workloads/vireo/job.sql").read_text()
SINK_NAMES = re.findall(r"'output/(\w+)'", VIREO_JOB)
# The time that the preparation may take before a live stream starts, beyond a share of the stream's length.
PREPARATION_SECONDS = 6


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--rate", type=int, default=200_000, help="events per second")
    parser.add_argument("--seconds", type=int, default=60, help="the length of the stream")
    parser.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    parser.add_argument("--compression", choices=["none", "lz4"], default="none", help="the codec of the input")
    parser.add_argument("--backlog", action="store_true", help="produce all input before the job starts")
    parser.add_argument("--no-kill", action="store_true", help="kill no node")
    parser.add_argument("--brokers", type=int, default=1, help="the number of brokers")
    parser.add_argument("--nodes", type=int, default=3, help="the number of Lockstep nodes")
    parser.add_argument("--parallelism", type=int, default=2, help="threads per node")
    parser.add_argument("--checkpoint-interval", default="10s", help="the time between checkpoints")
    parser.add_argument("--directory", type=Path, help="the parent of the temporary directory")
    return parser.parse_args()


def build_bounded_options(directory: Path) -> str:
    """Returns source options that end a job after as many records of each partition as the input files have lines."""
    line_counts = [count_lines(path) for path in sorted((directory / "input/bid").iterdir())]
    stop_offsets = ";".join(f"partition:{index},offset:{count}" for index, count in enumerate(line_counts))
    return f"'scan.bounded.mode' = 'specific-offsets', 'scan.bounded.specific-offsets' = '{stop_offsets}'"


def write_kafka_job(directory: Path, servers: str, source_options: str, topic_prefix: str = "") -> None:
    """Writes Vireo's job with Kafka tables to kafka.sql."""
    connector = f"'connector' = 'kafka', 'properties.bootstrap.servers' = '{servers}'"
    topic = f"'topic' = '{topic_prefix}{SOURCE_TOPIC}'"
    source = f"{connector}, {topic}, 'scan.startup.mode' = 'earliest-offset', {source_options}"
    sql = VIREO_JOB.replace("'connector' = 'filesystem', 'path' = 'input/bid'", source)
    sql = sql.replace("'connector' = 'filesystem', 'path' = 'output/", f"{connector}, 'topic' = '{topic_prefix}")
    (directory / "kafka.sql").write_text(sql)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def kill_follower(binary: Path, directory: Path, job_process_id: int) -> None:
    """Kills a child of `job_process_id` that does not listen on the leader's address."""
    status = json.loads(subprocess.check_output([binary, "status", "--json"], cwd=directory))
    (leader_port,) = (int(node["address"].rpartition(":")[2]) for node in status["nodes"] if node["is_leader"])
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    leader_sockets = {f"socket:[{fields[9]}]" for fields in sockets if fields[1].endswith(f":{leader_port:04X}")}
    for child_id in Path(f"/proc/{job_process_id}/task/{job_process_id}/children").read_text().split():
        descriptors = {Path(os.path.realpath(path)).name for path in Path(f"/proc/{child_id}/fd").iterdir()}
        if not descriptors & leader_sockets:
            os.kill(int(child_id), signal.SIGKILL)
            return
    raise RuntimeError("the job has no node but its leader")


def run_job(arguments: argparse.Namespace, directory: Path, produce: list[str], start_time: float) -> float:
    """Runs the producer and the job, and returns the seconds from the end of the input to the end of the job."""
    command = [
        arguments.binary,
        "run",
        "kafka.sql",
        "--report=report.json",
        "--api=127.0.0.1:0",
        f"--nodes={arguments.nodes}",
    ]
    command += [f"--parallelism={arguments.parallelism}", f"--checkpoint-interval={arguments.checkpoint_interval}"]
    time.sleep(max(0.0, start_time - 1 - time.time()))
    processes = [] if arguments.backlog else [subprocess.Popen([*produce, "--live"])]
    try:
        processes.append(job := subprocess.Popen(command, cwd=directory))
        if not arguments.no_kill and not arguments.backlog:
            time.sleep(max(0.0, start_time + arguments.seconds * 0.55 - time.time()))
            kill_follower(arguments.binary, directory, job.pid)
        input_end_time = max(time.time(), start_time + arguments.seconds)
        for process in reversed(processes):
            if process.wait() != 0:
                raise subprocess.CalledProcessError(process.returncode, process.args)
        return time.time() - input_end_time
    finally:
        for process in processes:
            process.kill()


def measure_job(arguments: argparse.Namespace, directory: Path, cluster: KafkaCluster) -> None:
    start_time = 0 if arguments.backlog else int(time.time() + PREPARATION_SECONDS + arguments.seconds / 10)
    generate = [str(arguments.binary), "generate", f"--rate={arguments.rate}", f"--seconds={arguments.seconds}"]
    generate += [f"--seed={arguments.seed}", f"--partitions={PARTITION_COUNT}"]
    if not arguments.backlog:
        generate.append(f"--start-time={datetime.fromtimestamp(start_time, UTC):%Y-%m-%d %H:%M:%S}")
    subprocess.run([*generate, f"--directory={directory}"], check=True)
    write_kafka_job(directory, cluster.get_bootstrap_servers(), build_bounded_options(directory))
    produce = [*generate, f"--kafka={cluster.get_bootstrap_servers()}", f"--topic={SOURCE_TOPIC}"]
    produce.append(f"--property=compression.type={arguments.compression}")
    if arguments.backlog:
        subprocess.run(produce, check=True)

    broker_seconds = -sum(read_cpu_seconds(broker.pid) for broker in cluster.brokers)
    final_delay_seconds = run_job(arguments, directory, produce, start_time)
    broker_seconds += sum(read_cpu_seconds(broker.pid) for broker in cluster.brokers)
    report = json.loads((directory / "report.json").read_text())
    million_events = report["input_events"] / 1e6
    print(
        f"seed {arguments.seed}, compression {arguments.compression}: {report['input_events']} events, "
        f"{report['output_rows']} rows, {report['recovery_count']} recoveries, "
        f"finished {final_delay_seconds:.1f} s after the input\n"
        f"CPU-seconds per million events: Lockstep {report['cpu_seconds'] / million_events:.2f}, "
        f"brokers {broker_seconds / million_events:.2f}{'' if arguments.backlog else ' (with the producer)'}",
        flush=True,
    )


def main() -> None:
    arguments = parse_arguments()
    arguments.binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-", dir=arguments.directory) as temporary_directory:
        directory = Path(temporary_directory).resolve()
        with (
            KafkaCluster(directory / "kafka", arguments.brokers, java_options=("-Xmx2g",)) as cluster,
            KafkaDriver(cluster.get_bootstrap_servers()) as driver,
        ):
            driver.create_topic(SOURCE_TOPIC, PARTITION_COUNT)
            for sink in SINK_NAMES:
                driver.create_topic(sink, SINK_PARTITION_COUNT)
            measure_job(arguments, directory, cluster)
            for sink in SINK_NAMES:
                (directory / "output" / sink).mkdir(parents=True)
                driver.consume(sink, path=directory / "output" / sink / "rows.jsonl")
        (directory / "job.sql").write_text(VIREO_JOB)
        run_reference(arguments.binary, directory)
        check_output(arguments.binary, directory)


if __name__ == "__main__":
    main()
