#!/usr/bin/env python3
"""Measures how faults and rescaling delay a job's commits, with all servers and nodes on this machine.

Run it from the project's directory as `python3 -m bench.run_fault_job`. It prints one line for each fault.
"""

import argparse
import itertools
import random
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from tools.promise_check import record, recording
from tools.promise_check.recovery import CommitTimes
from tools.promise_check.store_observer import get_time_ms
from tools.promise_check.store_reader import StoreReader
from tools.promise_check.workload import WORKLOADS

# isort: split
from fault_cluster import FAULT_KINDS, FaultCluster
from minio_server import BUCKET
from server_process import wait_until
from workload_definitions import PROJECT_DIRECTORY

FIRST_FAULT_DELAY_SECONDS = 15
MAX_FAULT_DELAY_SECONDS = 0.3  # After a new manifest, so that the fault interrupts its publication.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory for the record and the logs")
    parser.add_argument("faults", nargs="+", choices=[*FAULT_KINDS, "all"], help="in order; all: each kind, shuffled")
    parser.add_argument("--workload", choices=WORKLOADS, default="vireo", help="the job")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--rate", type=int, default=200_000, help="events per second")
    parser.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    parser.add_argument("--partitions", dest="partition_count", type=int, default=256, help="every 64th is sparse")
    parser.add_argument("--nodes", type=int, default=5, help="the initial number of nodes")
    parser.add_argument("--brokers", type=int, default=1, help="the number of brokers")
    parser.add_argument("--memory-limit", default="4GiB", help="of each node")
    parser.add_argument("--edits", dest="edit_count", type=int, default=0, help="live edits, each just before a fault")
    parser.add_argument("--after-manifest", action="store_true", help="delay each fault until a manifest is written")
    parser.add_argument("--node-option", action="append", default=[], help="an option for `lockstep node`")
    parser.add_argument("--fault-seconds", type=int, default=9, help="the time until a fault is undone")
    parser.add_argument("--period-seconds", type=int, default=23, help="the time from one fault to the next")
    parser.add_argument("--idle-timeout-ms", type=int, default=1000, help="the source's idle timeout; 0: a bounded job")
    parser.add_argument("--check", action="store_true", help="also check every promise, with the reference")
    parser.set_defaults(topic_prefix="", store=f"s3://{BUCKET}/cluster", preparation_seconds=30)
    parser.set_defaults(checkpoint_interval_ms=10_000)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    groups = [random.sample(FAULT_KINDS, len(FAULT_KINDS)) if kind == "all" else [kind] for kind in arguments.faults]
    arguments.faults = list(itertools.chain(*groups))
    if arguments.edit_count >= len(arguments.faults):
        parser.error(f"--edits is {arguments.edit_count}; expected fewer than the {len(arguments.faults)} faults")
    arguments.seconds = FIRST_FAULT_DELAY_SECONDS + len(arguments.faults) * arguments.period_seconds
    return arguments


def sleep_until(time_ms: int) -> None:
    time.sleep(max(0, time_ms - get_time_ms()) / 1000)


def wait_for_manifest(arguments: argparse.Namespace) -> None:
    """Returns shortly after a checkpoint or an edit has written one, or after a checkpoint interval."""
    store, deadline = StoreReader(arguments.store), get_time_ms() + arguments.checkpoint_interval_ms
    earlier_keys = store.list_objects("manifests/").keys()
    while store.list_objects("manifests/").keys() <= earlier_keys and get_time_ms() < deadline:
        time.sleep(0.02)
    time.sleep(MAX_FAULT_DELAY_SECONDS * random.random() ** 2)


def inject_faults(arguments: argparse.Namespace, cluster: FaultCluster) -> None:
    settings_path = arguments.directory / "settings.json"
    wait_until(lambda: record.read_lines(settings_path), "the recording to start")
    start_time = record.read_json_lines(settings_path)[0]["start_time"] + FIRST_FAULT_DELAY_SECONDS * 1000
    edit_numbers = {  # By the index of the fault.
        number * len(arguments.faults) // (arguments.edit_count + 1): number
        for number in range(1, arguments.edit_count + 1)
    }
    faults, edits = [], []
    with ThreadPoolExecutor(max_workers=1) as executor:
        for index, kind in enumerate(arguments.faults):
            sleep_until(start_time + index * arguments.period_seconds * 1000 + random.randrange(1000))
            cluster.refresh_members()
            if index in edit_numbers:
                edits.append(executor.submit(recording.submit_edit, arguments, edit_numbers[index]))
            if arguments.after_manifest:
                wait_for_manifest(arguments)
            with cluster.inject_fault(kind) as fault:
                sleep_until(fault.time + arguments.fault_seconds * 1000)
            faults.append(fault)
            record.write_json_lines(arguments.directory / "faults.jsonl", faults)
    record.write_json_lines(arguments.directory / "edits.jsonl", (edit.result() for edit in edits))


def record_output(arguments: argparse.Namespace) -> None:
    """Like `record_run`, without the two consumers that only the checks need."""
    settings = recording.create_record_directory(arguments)
    recording.write_job(arguments, settings)
    recording.create_topics(arguments.kafka, arguments.topic_prefix, settings)
    with recording.record_sinks(arguments):
        recording.run_job(arguments, settings)


def print_delays(arguments: argparse.Namespace) -> None:
    """`gap` is the longest time between commits, and `delay` the greatest age of a due row, until the next fault."""
    run = record.load_run(arguments.directory)
    commit_times = CommitTimes(run)
    for name in WORKLOADS[arguments.workload].list_sinks(arguments.edit_count):
        rows = [record.parse_row(line) for line in record.read_lines(arguments.directory / f"received/{name}.rows")]
        commit_times.add_sink(record.SinkRecord(name, rows, [], [], Counter()))
    commits = list(zip(commit_times.times, (checkpoint.watermark for _, checkpoint in run.get_saves()), strict=True))
    print(f"seed {arguments.seed}; seconds\n{'fault':22} restart    save    rows     gap   delay attempts")
    for fault in run.faults:
        recovery = commit_times.measure_recovery(fault)
        period = range(fault.time, fault.time + (arguments.period_seconds - 1) * 1000)
        pairs = [(*first, second[0]) for first, second in itertools.pairwise(commits) if second[0] in period]
        gap_ms = max((end - begin for begin, _, end in pairs), default=0)
        delay_ms = max((end - watermark - record.WATERMARK_DELAY_MS for _, watermark, end in pairs), default=0)
        attempt_ids = {entry.attempt_id for entry in run.log if entry.seen_time in period and entry.attempt_id}
        times = (recovery.restart_ms, recovery.save_ms, recovery.output_ms, gap_ms, delay_ms)
        print(f"{fault.kind:22}" + "".join(f"{value / 1000:8.1f}" for value in times) + f"{len(attempt_ids) - 1:9}")


def main() -> int:
    arguments = parse_arguments()
    arguments.binary = arguments.binary.resolve()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    arguments.directory = directory / "record"
    with ExitStack() as cleanup:
        cluster = FaultCluster(arguments, directory, cleanup)
        injection = cleanup.enter_context(ThreadPoolExecutor()).submit(inject_faults, arguments, cluster)
        (recording.record_run if arguments.check else record_output)(arguments)
        injection.result()
    check = [sys.executable, "-m", "tools.promise_check", "check", arguments.directory, f"--binary={arguments.binary}"]
    exit_status = subprocess.call(check) if arguments.check else 0
    print_delays(arguments)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
