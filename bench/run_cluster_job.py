#!/usr/bin/env python3
"""Runs the main job live on a cluster and brokers that exist already, and records it while you cause faults.

It takes the cluster's token and the store's credentials from the environment. Run it with PYTHONPATH=tools/servers.
DIRECTORY/status.jsonl gets the job's progress twice a second. If one machine cannot send the whole stream, give
--start-at, and run `cluster/cluster_benchmark.py produce` on each broker.
"""

import argparse
import contextlib
import json
import shlex
import subprocess
import time
from pathlib import Path
from typing import Any

from kafka_output import SINK_NAMES, ClosingTimes, Output, check_output, digest_output, print_commit_delays
from run_kafka_job import add_stream_arguments, build_stream, create_topics, start_process, write_kafka_job

STARTUP_SECONDS = 8
DRAIN_SECONDS = 25
# The first placement weighs partitions by their records, as in a topic that is already in use.
SUBMIT_DELAY_SECONDS = 3
JOB_NAME = "vireo"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="for the record")
    parser.add_argument("--kafka", required=True, help="the brokers, as HOST:PORT")
    parser.add_argument("--store", required=True, help="the cluster's store")
    parser.add_argument(
        "--start-at", type=int, help="the Unix time at which producers that you start send the first bid"
    )
    parser.add_argument("--check-only", action="store_true", help="check the record of a run with --no-check")
    add_stream_arguments(parser)
    return parser.parse_args()


def record_status(arguments: argparse.Namespace, end_time: float) -> dict[str, int]:
    """Returns the sinks' last completeness markers."""
    watermarks: dict[str, int] = {}
    command = [arguments.binary, "status", "--json", f"--store={arguments.store}"]
    with (arguments.directory / "status.jsonl").open("w") as file:
        while time.time() < end_time:
            time.sleep(0.5)
            try:
                status: Any = json.loads(subprocess.check_output(command, timeout=2, stderr=subprocess.DEVNULL))
            except subprocess.SubprocessError:
                continue
            (job,) = status["jobs"]
            for query in job.pop("queries", []):
                watermarks[query["sink"]] = query.get("complete_watermark") or watermarks.get(query["sink"], 0)
            print(json.dumps({"time": time.time(), "nodes": status["nodes"], **job}), file=file, flush=True)
    return watermarks


def run_job(arguments: argparse.Namespace) -> None:
    directory, binary, store = arguments.directory.resolve(), arguments.binary.resolve(), f"--store={arguments.store}"
    directory.mkdir(parents=True)
    stream = build_stream(arguments)
    create_topics(arguments.kafka, stream.partition_count, arguments.retention_seconds)
    write_kafka_job(directory, arguments.kafka, f"'scan.watermark.idle-timeout' = '{arguments.idle_timeout_ms} ms'")
    with digest_output(directory / "actual", stream, "kafka", arguments.kafka, "", *SINK_NAMES):
        if arguments.start_at:
            time.sleep(max(arguments.start_at + SUBMIT_DELAY_SECONDS - time.time(), 0))
        subprocess.run([binary, "submit", directory / "kafka.sql", f"--name={JOB_NAME}", store], check=True)
        start_time = arguments.start_at or time.time() + STARTUP_SECONDS
        clock_offset_ms = stream.compute_clock_offset_ms(start_time)
        produce = stream.build_produce_command(binary, arguments.kafka, arguments.compression, clock_offset_ms)
        print(shlex.join(produce), flush=True)
        with contextlib.nullcontext() if arguments.start_at else start_process(produce, directory):
            watermarks = record_status(arguments, start_time + stream.seconds + DRAIN_SECONDS)
        subprocess.run([binary, "stop", JOB_NAME, store], check=False)
    (directory / "end.json").write_text(json.dumps({"watermarks": watermarks, "clock_offset_ms": clock_offset_ms}))
    overrides = subprocess.check_output([binary, "audit", directory / "kafka.sql", "--overrides", store], text=True)
    (directory / "overrides.jsonl").write_text(overrides)


def main() -> None:
    arguments = parse_arguments()
    if not arguments.check_only:
        run_job(arguments)
    directory, stream = arguments.directory.resolve(), build_stream(arguments)
    output, end = Output(directory / "actual"), json.loads((directory / "end.json").read_text())
    print_commit_delays(output, ClosingTimes(stream, output, end["clock_offset_ms"], arguments.idle_timeout_ms))
    if not arguments.no_check:
        overrides = (directory / "overrides.jsonl").read_text().splitlines()
        check_output(arguments.binary.resolve(), directory, stream, output, overrides=overrides, **end)


if __name__ == "__main__":
    main()
