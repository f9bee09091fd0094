"""One run: a broker, the traffic of one seed, and all jobs reading it."""

import json
import statistics
import tempfile
import time
from pathlib import Path
from threading import Timer
from typing import NamedTuple

from flink_job import FlinkJob
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver

from .engines import (
    WATERMARK_DELAY_MS,
    WINDOW_MS,
    read_output_times,
    run_lockstep,
    run_lockstep_with_kills,
    start_lockstep,
    verify_job,
    write_job,
)
from .traffic import PARTITION_COUNT, SCENARIOS, WARM_UP_TOPIC, generate_schedule, produce_schedule

VARIANTS = ("transactions", "outage")
TRANSACTION_MS = 10_000
# The source options, by job name.
LOCKSTEP_JOBS = {
    "live": "",
    "killed": "",
    "backlog": ", 'scan.bounded.mode'='latest-offset'",
    "watermark_order": ", 'scan.order'='watermark'",
}
ALL_JOBS = {"flink1": "", "flink4": ""} | LOCKSTEP_JOBS
FLINK_STARTUP_SECONDS = 60
# Windows that end this close to the end of the input may not have fired.
UNCOMPARED_TAIL_MS = 30_000


class Run(NamedTuple):
    seed: int
    variant: str
    seconds: int


class ScenarioResult(NamedTuple):
    name: str
    record_count: int
    flink_dropped_count: int  # By both jobs.
    disagreement_count: int
    # By job name: the records that it drops and both Flink jobs keep, and those that it keeps and both drop.
    differences: dict[str, tuple[int, int]]

    @property
    def is_within_limit(self) -> bool:
        return self.differences["live"][0] <= max(self.record_count / 10_000, self.disagreement_count)


class JobCost(NamedTuple):
    cpu_seconds: float
    peak_rss_bytes: float
    median_delay_seconds: float  # From a window's end plus the WATERMARK delay, until the broker appends its row.


class RunResult(NamedTuple):
    scenarios: list[ScenarioResult]
    costs: dict[str, JobCost]
    max_latency_seconds: float  # From producing a record until its acknowledgement.
    is_verified: bool


def restart_broker(cluster: KafkaCluster) -> None:
    cluster.brokers[0].stop()
    cluster.brokers[0].start()


def create_topics(servers: str) -> None:
    with KafkaDriver(servers) as driver:
        driver.create_topic(WARM_UP_TOPIC)
        for scenario in SCENARIOS:
            driver.create_topic(scenario, PARTITION_COUNT)
            for name in ALL_JOBS:
                driver.create_topic(f"{scenario}-{name}", 1, {"message.timestamp.type": "LogAppendTime"})


def compare_scenario(servers: str, scenario: str, record_ids: set[int]) -> ScenarioResult:
    dropped_ids = {name: record_ids - set(read_output_times(servers, f"{scenario}-{name}")) for name in ALL_JOBS}
    by_either = dropped_ids["flink1"] | dropped_ids["flink4"]
    by_both = dropped_ids["flink1"] & dropped_ids["flink4"]
    differences = {
        name: (len(dropped_ids[name] - by_either), len(by_both - dropped_ids[name])) for name in LOCKSTEP_JOBS
    }
    return ScenarioResult(scenario, len(record_ids), len(by_both), len(by_either - by_both), differences)


def read_job_cost(servers: str, job_path: Path, window_ends: dict[int, int]) -> JobCost:
    """`window_ends` belongs to the first scenario."""
    report = json.loads(job_path.with_name("report.json").read_text())
    times = read_output_times(servers, f"{SCENARIOS[0]}-{job_path.stem}")
    delays = [times[id_] - window_ends[id_] - WATERMARK_DELAY_MS for id_ in times.keys() & window_ends.keys()]
    return JobCost(report["cpu_seconds"], report["peak_rss_bytes"], statistics.median(delays) / 1000)


def compare_run(run: Run) -> RunResult:
    with tempfile.TemporaryDirectory() as directory, KafkaCluster(Path(directory) / "kafka") as cluster:
        servers = cluster.get_bootstrap_servers()
        create_topics(servers)
        jobs = {name: write_job(Path(directory) / name, servers, options) for name, options in ALL_JOBS.items()}
        schedule = generate_schedule(run.seed, run.seconds * 1000)
        with (
            FlinkJob(jobs["flink1"], parallelism=1),
            FlinkJob(jobs["flink4"], parallelism=4),
            run_lockstep(jobs["live"]),
            run_lockstep(jobs["watermark_order"]),
            run_lockstep_with_kills(jobs["killed"]),
        ):
            time.sleep(FLINK_STARTUP_SECONDS)
            if run.variant == "outage":
                Timer(run.seconds / 4, restart_broker, [cluster]).start()
            transaction_ms = TRANSACTION_MS if run.variant == "transactions" else 0
            start_time, max_latency_seconds = produce_schedule(servers, schedule, transaction_ms)
            time.sleep(8)
        start_lockstep(jobs["backlog"]).wait()

        window_ends: dict[str, dict[int, int]] = {scenario: {} for scenario in SCENARIOS}  # By record id.
        for record_id, record in enumerate(schedule):
            window_end = ((start_time + record.event_time) // WINDOW_MS + 1) * WINDOW_MS
            if 0 < window_end - start_time < run.seconds * 1000 - UNCOMPARED_TAIL_MS:
                window_ends[record.scenario][record_id] = window_end
        return RunResult(
            [compare_scenario(servers, scenario, set(ends)) for scenario, ends in window_ends.items()],
            {
                name: read_job_cost(servers, jobs[name], window_ends[SCENARIOS[0]])
                for name in ("live", "watermark_order")
            },
            max_latency_seconds,
            all(verify_job(jobs[name]) for name in LOCKSTEP_JOBS),
        )
