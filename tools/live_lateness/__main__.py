"""Compares the records that two live stock Flink jobs and several Lockstep jobs drop as late from the same topics.

The exit status is 1 if `lockstep verify` fails, or if in any scenario the records that only the default Lockstep job
drops exceed both 0.01% of the input and the records on which the Flink jobs disagree.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path
from threading import Timer

from flink_job import FlinkJob
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver

from .engines import (
    WINDOW_MS,
    read_kept_ids,
    run_lockstep,
    run_lockstep_with_kills,
    start_lockstep,
    verify_job,
    write_job,
)
from .traffic import PARTITION_COUNT, SCENARIOS, WARM_UP_TOPIC, generate_schedule, produce_schedule

# By job name.
SOURCE_OPTIONS = {
    "flink1": "",
    "flink4": "",
    "default": "",
    "killed": "",
    "backlog": ", 'scan.bounded.mode'='latest-offset'",
    "watermark_order": ", 'scan.order'='watermark'",
}
FLINK_STARTUP_SECONDS = 60
# Windows that end this close to the end of the input may not have fired.
UNCOMPARED_TAIL_MS = 30_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.live_lateness", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=150, help="the duration of the input")
    parser.add_argument("--transaction-seconds", type=int, default=0, help="produce in transactions of this length")
    parser.add_argument("--restart-broker", action="store_true", help="kill and restart the broker during the run")
    return parser.parse_args()


def restart_broker(cluster: KafkaCluster) -> None:
    cluster.brokers[0].stop()
    cluster.brokers[0].start()


def compare_scenario(servers: str, scenario: str, record_ids: set[int]) -> bool:
    """Prints one line, and returns whether the default job is within the limit."""
    dropped_ids = {name: record_ids - read_kept_ids(servers, f"{scenario}-{name}") for name in SOURCE_OPTIONS}
    dropped_by_either = dropped_ids["flink1"] | dropped_ids["flink4"]
    dropped_by_both = dropped_ids["flink1"] & dropped_ids["flink4"]
    disagreement_count = len(dropped_by_either - dropped_by_both)
    cells = ", ".join(
        f"{name} {len(ids)} ({len(ids - dropped_by_either)}/{len(dropped_by_both - ids)})"
        for name, ids in dropped_ids.items()
    )
    print(f"{scenario}: {len(record_ids)} records, Flink jobs disagree on {disagreement_count}; {cells}", flush=True)
    return len(dropped_ids["default"] - dropped_by_either) <= max(len(record_ids) / 10_000, disagreement_count)


def run_comparison(arguments: argparse.Namespace, directory: Path, cluster: KafkaCluster) -> bool:
    servers = cluster.get_bootstrap_servers()
    with KafkaDriver(servers) as driver:
        driver.create_topic(WARM_UP_TOPIC)
        for scenario in SCENARIOS:
            driver.create_topic(scenario, PARTITION_COUNT)
            for name in SOURCE_OPTIONS:
                driver.create_topic(f"{scenario}-{name}", 1)
    jobs = {name: write_job(directory / name, servers, options) for name, options in SOURCE_OPTIONS.items()}
    duration_ms = arguments.seconds * 1000
    schedule = generate_schedule(arguments.seed, duration_ms)
    with (
        FlinkJob(jobs["flink1"], parallelism=1),
        FlinkJob(jobs["flink4"], parallelism=4),
        run_lockstep(jobs["default"]),
        run_lockstep(jobs["watermark_order"]),
        run_lockstep_with_kills(jobs["killed"]),
    ):
        time.sleep(FLINK_STARTUP_SECONDS)
        if arguments.restart_broker:
            Timer(arguments.seconds / 4, restart_broker, [cluster]).start()
        start_time = produce_schedule(servers, schedule, arguments.transaction_seconds * 1000)
        time.sleep(8)
    start_lockstep(jobs["backlog"]).wait()

    record_ids: dict[str, set[int]] = {scenario: set() for scenario in SCENARIOS}
    for record_id, record in enumerate(schedule):
        window_end = ((start_time + record.event_time) // WINDOW_MS + 1) * WINDOW_MS
        if 0 < window_end - start_time < duration_ms - UNCOMPARED_TAIL_MS:
            record_ids[record.scenario].add(record_id)
    print("Each job: records dropped (of which both Flink jobs keep / records kept that both drop)")
    results = [compare_scenario(servers, scenario, ids) for scenario, ids in record_ids.items()]
    results += [verify_job(path) for name, path in jobs.items() if not name.startswith("flink")]
    return all(results)


def main() -> int:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory, KafkaCluster(Path(directory) / "kafka") as cluster:
        return 0 if run_comparison(arguments, Path(directory), cluster) else 1


if __name__ == "__main__":
    sys.exit(main())
