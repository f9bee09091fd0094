#!/usr/bin/env python3
"""Edits the main job twice while it runs on a cluster, prints the pauses, and checks the output of its 40 sinks.

The first edit adds a query, and replaces two by equivalent ones with other state. The second removes the added query
with its sink, for which the job drains. A pause is the longest time
between two commits that advance every sink's marker, less the checkpoint interval.
Run it with PYTHONPATH=tools/servers.
"""

import argparse
import itertools
import json
import re
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_output import SINK_NAMES, Output, check_output, digest_output
from run_kafka_job import (
    BROKER_SETTINGS,
    SINK_PARTITION_COUNT,
    STARTUP_SECONDS,
    add_stream_arguments,
    build_stream,
    create_topics,
    read_status,
    start_process,
    write_kafka_job,
)
from server_process import wait_until

POLL_INTERVAL_SECONDS = 0.025
ADDED_QUERY = """
CREATE TABLE added WITH ('topic' = 'added') LIKE bidder_count_10s;
INSERT INTO added SELECT window_start, window_end, bidder_id, MAX(item_id)
FROM TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '2' SECOND) GROUP BY window_start, window_end, bidder_id;
"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_stream_arguments(parser)
    parser.set_defaults(idle_timeout_ms=400, compression="lz4")
    parser.add_argument("--nodes", type=int, default=5, help="the number of Lockstep nodes")
    parser.add_argument("--parallelism", type=int, default=2, help="threads per node")
    parser.add_argument("--checkpoint-seconds", type=int, default=1, help="the time between checkpoints")
    parser.add_argument("--log-level", default="warning", help="of the nodes")
    parser.add_argument("--directory", type=Path, help="the parent of the temporary directory")
    return parser.parse_args()


def record_commits(job_url: str, watermarks: dict[str, int], stop_event: threading.Event) -> list[float]:
    """Returns each time at which all sinks had advanced, and keeps their latest markers in `watermarks`."""
    commit_times = []
    previous_watermarks = dict(watermarks)
    while not stop_event.wait(POLL_INTERVAL_SECONDS):
        with urllib.request.urlopen(job_url) as response:
            queries = json.load(response).get("queries", [])
        for query in queries:
            if query["sink"] in watermarks:
                watermarks[query["sink"]] = max(watermarks[query["sink"]], query.get("complete_watermark") or 0)
        if all(watermarks[sink] > previous for sink, previous in previous_watermarks.items()):
            commit_times.append(time.monotonic())
            previous_watermarks = dict(watermarks)
    return commit_times


def print_pauses(commit_times: list[float], phase_times: dict[str, float], interval_seconds: int) -> None:
    """A gap belongs to the phase in which it ends. The last entry of `phase_times` only ends the previous phase."""
    for (name, start_time), (_, end_time) in itertools.pairwise(phase_times.items()):
        gaps = [end - start for start, end in itertools.pairwise(commit_times) if start_time < end <= end_time]
        print(f"pause {name}: {max(gaps, default=end_time - start_time) - interval_seconds:.2f} s", flush=True)


def run_job(arguments: argparse.Namespace, directory: Path, servers: str, watermarks: dict[str, int]) -> int:
    """Returns the producer's clock offset."""
    binary, stream = arguments.binary, build_stream(arguments)
    write_kafka_job(directory, servers, f"'scan.watermark.idle-timeout' = '{arguments.idle_timeout_ms} ms'")
    sql = (directory / "kafka.sql").read_text()

    replaced_sql = re.sub(r"(INSERT INTO bidder_count_(?:10s|1h)\nSELECT .*?)COUNT\(\*\)", r"\1COUNT(bid_id)", sql)

    def submit_job(text: str) -> None:
        (directory / "kafka.sql").write_text(text)
        options = ["--allow-changes", f"--checkpoint-interval={arguments.checkpoint_seconds}s"]
        report = subprocess.check_output([binary, "submit", "kafka.sql", *options], cwd=directory, text=True)
        print(re.sub(r".* is (unchanged|running).*\n|:.*", "", report), end="", flush=True)

    options = f"--nodes={arguments.nodes} --parallelism={arguments.parallelism} --log-level={arguments.log_level}"
    stop_event = threading.Event()
    with (
        start_process([binary, "cluster", "start", *options.split()], directory) as nodes,
        ThreadPoolExecutor() as pool,
    ):
        wait_until(lambda: len(read_status(binary, directory)["nodes"]) == arguments.nodes, "the nodes")
        submit_job(sql)
        job_url = f"{read_status(binary, directory)['nodes'][0]['api_url']}/api/v1/jobs/kafka"
        commit_times = pool.submit(record_commits, job_url, watermarks, stop_event)
        clock_offset_ms = stream.compute_clock_offset_ms(time.time() + STARTUP_SECONDS)
        start_time = time.monotonic() + STARTUP_SECONDS
        phases = {
            "without an edit": None,
            "of the first edit": replaced_sql + ADDED_QUERY,
            "of the second edit": replaced_sql,
            "": None,
        }
        phase_times = {}
        produce_command = stream.build_produce_command(binary, servers, arguments.compression, clock_offset_ms)
        try:
            with start_process(produce_command, directory):
                # The hourly flush comes after them.
                for index, (name, edited_sql) in enumerate(phases.items(), start=1):
                    time.sleep(max(0, start_time + arguments.seconds * index / 6 + 3 - time.monotonic()))
                    phase_times[name] = time.monotonic()
                    if edited_sql:
                        submit_job(edited_sql)
            time.sleep(arguments.checkpoint_seconds + 4)
        finally:
            stop_event.set()
        print_pauses(commit_times.result(), phase_times, arguments.checkpoint_seconds)
        subprocess.run([binary, "stop", "kafka"], cwd=directory, check=True)
        nodes.terminate()
    return clock_offset_ms


def main() -> None:
    arguments = parse_arguments()
    arguments.binary = arguments.binary.resolve()
    stream = build_stream(arguments)
    watermarks = dict.fromkeys(SINK_NAMES, 0)
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-", dir=arguments.directory) as temporary_directory:
        directory = Path(temporary_directory).resolve()
        with KafkaCluster(directory / "kafka", settings=BROKER_SETTINGS, java_options=("-Xmx2g",)) as cluster:
            servers = cluster.get_bootstrap_servers()
            create_topics(servers, arguments.partitions, arguments.retention_seconds)
            with KafkaDriver(servers) as driver:
                driver.create_topic("added", SINK_PARTITION_COUNT)
            with digest_output(directory / "actual", stream, "kafka", servers, "", *SINK_NAMES):
                clock_offset_ms = run_job(arguments, directory, servers, watermarks)
        if arguments.no_check:
            return
        command = [arguments.binary, "audit", "kafka.sql", "--overrides"]
        overrides = subprocess.check_output(command, cwd=directory, text=True).splitlines()
        output = Output(directory / "actual")
        check_output(arguments.binary, directory, stream, output, watermarks, overrides, clock_offset_ms)


if __name__ == "__main__":
    main()
