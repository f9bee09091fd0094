#!/usr/bin/env python3
"""Measures how faults and rescaling delay the Vireo job's commits, with Kafka, MinIO and all nodes on this machine.

Run it from the project's directory as `python3 -m bench.run_fault_job`. It prints one line for each fault.
"""

import argparse
import dataclasses
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from tools.promise_check import record, recording
from tools.promise_check.recovery import CommitTimes
from tools.promise_check.store_observer import get_time_ms

# isort: split
from kafka_cluster import KafkaCluster
from minio_server import BUCKET, MinioServer
from run_kafka_job import SINK_NAMES, read_cpu_seconds
from server_process import LOOPBACK_HOST, find_free_port, wait_until
from workload_definitions import PROJECT_DIRECTORY

ACTIONS = ["kill", "restart", "pause", "leave", "slow"]
FAULT_KINDS = ["none", "join", *(f"{action}-{role}" for action in ACTIONS for role in ("leader", "follower"))]
FIRST_FAULT_DELAY_SECONDS = 15
SLOW_PERIOD_SECONDS = 0.1
SLOW_SPEED = 0.1


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory for the record and the logs")
    parser.add_argument("faults", nargs="*", choices=FAULT_KINDS, help="the faults, in order")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--rate", type=int, default=200_000, help="events per second")
    parser.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    parser.add_argument("--partitions", dest="partition_count", type=int, default=256, help="every 64th is sparse")
    parser.add_argument("--nodes", type=int, default=5, help="the initial number of nodes")
    parser.add_argument("--node-option", action="append", default=[], help="an option for `lockstep node`")
    parser.add_argument("--fault-seconds", type=int, default=9, help="the time until a fault is undone")
    parser.add_argument("--period-seconds", type=int, default=23, help="the time from one fault to the next")
    parser.add_argument("--idle-timeout-ms", type=int, default=1000, help="the source's idle timeout; positive")
    parser.add_argument("--check", action="store_true", help="also check every promise, with the reference")
    parser.set_defaults(topic_prefix="", store=f"s3://{BUCKET}/cluster", preparation_seconds=20)
    parser.set_defaults(checkpoint_interval_ms=10_000)
    arguments = parser.parse_args()
    arguments.seconds = FIRST_FAULT_DELAY_SECONDS + len(arguments.faults) * arguments.period_seconds
    return arguments


class LocalNodes:
    def __init__(self, arguments: argparse.Namespace, log_directory: Path, cleanup: ExitStack) -> None:
        self._arguments = arguments
        self._log_directory = log_directory
        self._cleanup = cleanup
        self._processes: dict[str, subprocess.Popen[bytes]] = {}  # By address.

    def start_node(self, address: str = "") -> str:
        address = address or f"{LOOPBACK_HOST}:{find_free_port()}"
        command = [self._arguments.binary, "node", f"--store={self._arguments.store}", f"--listen={address}"]
        command += ["--parallelism=2", "--memory-limit=4GiB", "--log-level=debug", *self._arguments.node_option]
        with (self._log_directory / f"node-{address}.log").open("ab") as log:
            process = self._processes[address] = self._cleanup.enter_context(subprocess.Popen(command, stderr=log))
        self._cleanup.callback(process.kill)
        return address

    def list_members(self) -> list[str]:
        """Returns their addresses, the leader's first."""
        command = [self._arguments.binary, "status", "--json", f"--store={self._arguments.store}"]
        return [node["address"] for node in json.loads(subprocess.check_output(command))["nodes"]]

    def _read_cpu_seconds(self) -> float:
        return sum(read_cpu_seconds(process.pid) for process in self._processes.values() if process.poll() is None)

    @contextmanager
    def inject_fault(self, kind: str) -> Iterator[record.Fault]:
        """The cluster has its earlier size again after the block, except after `join`."""
        action, _, role = kind.partition("-")
        if action == "none":
            start_seconds = self._read_cpu_seconds()
            yield record.Fault(get_time_ms(), kind, is_outage=False)
            million_events = self._arguments.rate * self._arguments.fault_seconds / 1e6
            print(f"CPU-seconds per million events: {(self._read_cpu_seconds() - start_seconds) / million_events:.2f}")
            return
        if action == "join":
            yield record.Fault(get_time_ms(), kind, self.start_node())
            return
        leader, *followers = self.list_members()
        address = leader if role == "leader" else random.choice(followers)
        process = self._processes[address]
        fault = record.Fault(get_time_ms(), kind, address, is_outage=action != "slow")
        if action == "slow":
            throttle_process(process, self._arguments.fault_seconds)
        else:
            process.send_signal({"pause": signal.SIGSTOP, "leave": signal.SIGTERM}.get(action, signal.SIGKILL))
        if action == "restart":
            process.wait()
            self.start_node(address)
        yield fault
        if action == "pause":
            process.send_signal(signal.SIGCONT)
        elif action in ("kill", "leave"):
            self.start_node()


def throttle_process(process: subprocess.Popen[bytes], seconds: int) -> None:
    for _ in range(round(seconds / SLOW_PERIOD_SECONDS)):
        process.send_signal(signal.SIGSTOP)
        time.sleep(SLOW_PERIOD_SECONDS * (1 - SLOW_SPEED))
        process.send_signal(signal.SIGCONT)
        time.sleep(SLOW_PERIOD_SECONDS * SLOW_SPEED)


def sleep_until(time_ms: int) -> None:
    time.sleep(max(0, time_ms - get_time_ms()) / 1000)


def inject_faults(arguments: argparse.Namespace, nodes: LocalNodes) -> None:
    settings_path = arguments.directory / "settings.json"
    wait_until(lambda: record.read_lines(settings_path), "the recording to start")
    start_time = record.read_json_lines(settings_path)[0]["start_time"] + FIRST_FAULT_DELAY_SECONDS * 1000
    faults = []
    for index, kind in enumerate(arguments.faults):
        sleep_until(start_time + index * arguments.period_seconds * 1000 + random.randrange(1000))
        with nodes.inject_fault(kind) as fault:
            faults.append(fault)
            record.write_json_lines(arguments.directory / "faults.jsonl", faults)
            sleep_until(fault.time + arguments.fault_seconds * 1000)


def record_output(arguments: argparse.Namespace) -> None:
    """Like `record_run`, without the two consumers that only the checks need."""
    start_time = (int(time.time()) + arguments.preparation_seconds) * 1000
    fields = vars(arguments) | {"start_time": start_time}
    settings = record.Settings(**{field.name: fields[field.name] for field in dataclasses.fields(record.Settings)})
    arguments.directory.mkdir()
    record.write_json_lines(arguments.directory / "settings.json", [settings])
    (arguments.directory / "input_checksums.json").write_text("[]")
    recording.write_job(arguments, settings)
    recording.create_topics(arguments.kafka, arguments.topic_prefix, settings.partition_count)
    with recording.run_recorder(arguments, "output", "received"):
        recording.run_job(arguments, settings)


def print_delays(arguments: argparse.Namespace) -> None:
    """`gap` is the longest time between commits, and `delay` the greatest age of a due row, until the next fault."""
    run = record.load_run(arguments.directory)
    commit_times = CommitTimes(run)
    for name in SINK_NAMES:
        rows = [record.parse_row(line) for line in record.read_lines(arguments.directory / f"received/{name}.rows")]
        commit_times.add_sink(record.SinkRecord(name, rows, [], [], Counter()))
    commits = list(zip(commit_times.times, (checkpoint.watermark for _, checkpoint in run.get_saves()), strict=True))
    print(f"seed {arguments.seed}; seconds\nfault            restart    save    rows     gap   delay attempts")
    for fault in run.faults:
        recovery = commit_times.measure_recovery(fault)
        period = range(fault.time, fault.time + (arguments.period_seconds - 1) * 1000)
        pairs = [(*first, second[0]) for first, second in itertools.pairwise(commits) if second[0] in period]
        gap_ms = max((end - begin for begin, _, end in pairs), default=0)
        delay_ms = max((end - watermark - record.WATERMARK_DELAY_MS for _, watermark, end in pairs), default=0)
        attempt_ids = {entry.attempt_id for entry in run.log if entry.seen_time in period and entry.attempt_id}
        times = (recovery.restart_ms, recovery.save_ms, recovery.output_ms, gap_ms, delay_ms)
        print(f"{fault.kind:16}" + "".join(f"{value / 1000:8.1f}" for value in times) + f"{len(attempt_ids) - 1:9}")


def main() -> int:
    arguments = parse_arguments()
    random.seed(arguments.seed)
    arguments.binary = arguments.binary.resolve()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    arguments.directory = directory / "record"
    with ExitStack() as cleanup:
        os.environ |= cleanup.enter_context(MinioServer(directory / "minio")).get_environment()
        kafka = cleanup.enter_context(KafkaCluster(directory / "kafka", java_options=("-Xmx2g",)))
        arguments.kafka = kafka.get_bootstrap_servers()
        nodes = LocalNodes(arguments, directory, cleanup)
        for _ in range(arguments.nodes):
            nodes.start_node()
        injection = cleanup.enter_context(ThreadPoolExecutor()).submit(inject_faults, arguments, nodes)
        (recording.record_run if arguments.check else record_output)(arguments)
        injection.result()
    check = [sys.executable, "-m", "tools.promise_check", "check", arguments.directory, f"--binary={arguments.binary}"]
    exit_status = subprocess.call(check) if arguments.check else 0
    print_delays(arguments)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
