"""Measures memory per group, bursts, spilling and skew. Every run's output is checked. See docs/memory.md."""

import argparse
import datetime
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from scale_inputs import PROJECT_DIRECTORY, Traffic, write_aggregate_job, write_events, write_vireo_job
from scale_runs import JobRunner, Report

MEBIBYTE = 1 << 20
# The most keys that the 40 queries hold at once in 90 s at scale 1, each counted once for each query that holds it.
VIREO_GROUP_COUNT = 9_700_000
MAX_REFERENCE_EVENT_COUNT = 20_000_000
NOON_MS = int(datetime.datetime(2027, 1, 6, 12, tzinfo=datetime.UTC).timestamp()) * 1000


def format_memory(report: Report, group_count: float) -> str:
    return ", ".join(
        f"{name} {report[key] / MEBIBYTE:.0f} MiB = {report[key] / group_count:.1f} B per group"
        for name, key in [("state", "peak_state_bytes"), ("RSS", "peak_rss_bytes")]
    )


def format_figures(reports: list[Report], key: str, unit: float = 1) -> str:
    return " ".join(f"{value / unit:.2f}" for value in sorted(report[key] for report in reports))


def compute_ratio(reports: list[Report], baseline_reports: list[Report], key: str) -> float:
    medians = [statistics.median(float(report[key]) for report in runs) for runs in (reports, baseline_reports)]
    return medians[0] / medians[1]


def check_vireo_output(runner: JobRunner, report: Report, thread_count: int) -> None:
    """The reference takes a CPU-minute for a million events, so a large run is compared with one that spills."""
    if report["input_events"] <= MAX_REFERENCE_EVENT_COUNT:
        runner.run_reference()
        runner.check_output()
        print(f"  {report['output_rows']} rows equal the reference's")
        return
    (runner.directory / "output").rename(runner.directory / "expected")
    memory_limit = max(report["peak_state_bytes"], 128 * MEBIBYTE)
    other = runner.run_checked_job(f"--parallelism={thread_count + 1}", f"--memory-limit={memory_limit}")
    print(
        f"  {report['output_rows']} rows equal those of a run with a limit of {memory_limit // MEBIBYTE} MiB: "
        f"RSS {other['peak_rss_bytes'] // MEBIBYTE} MiB, {other['spilled_bytes'] // MEBIBYTE} MiB spilled, "
        f"{other['cpu_seconds']:.0f} CPU-s"
    )


def measure_vireo(runner: JobRunner, arguments: argparse.Namespace) -> None:
    write_vireo_job(runner.directory, {"scale": arguments.vireo_scale, "seed": arguments.seed})
    report = runner.run_job(f"--parallelism={arguments.parallelism}")
    print(f"  {report['input_events']} events, {report['cpu_seconds']:.0f} CPU-s, {report['wall_seconds']:.0f} s")
    print(f"  {format_memory(report, VIREO_GROUP_COUNT * arguments.vireo_scale)}")
    check_vireo_output(runner, report, arguments.parallelism)


def measure_hour(runner: JobRunner, arguments: argparse.Namespace) -> None:
    options = {"scale": arguments.hour_scale, "start-time": "2027-01-06 10:58:00", "duration": "65 min"}
    write_vireo_job(runner.directory, options | {"seed": arguments.seed})
    noon_times: dict[str, float] = {}

    def record_noon_times(_: subprocess.Popen[bytes]) -> None:
        if runner.read_complete_watermark("exchange_1s") < NOON_MS - 1:
            return
        for path in (runner.directory / "output").iterdir():
            if path.name not in noon_times and runner.read_complete_watermark(path.name) >= NOON_MS - 1:
                noon_times[path.name] = time.monotonic()

    thread_option = f"--parallelism={arguments.parallelism}"
    report = runner.run_job(thread_option, "--checkpoint-interval=1s", observe=record_noon_times)
    print(f"  {report['input_events']} events, {report['cpu_seconds']:.0f} CPU-s, {report['wall_seconds']:.0f} s")
    print(f"  {report['peak_open_groups']} open groups: {format_memory(report, report['peak_open_groups'])}")
    flush_seconds = max(noon_times.values()) - min(noon_times.values())
    print(f"  all {len(noon_times)} sinks are complete through noon {flush_seconds:.1f} s after the first")
    check_vireo_output(runner, report, arguments.parallelism)


def measure_groups(runner: JobRunner, arguments: argparse.Namespace) -> None:
    write_events(runner.directory, "unique", arguments.events, arguments.seed)
    write_aggregate_job(runner.directory, "k", "SUM(price)", "'1' HOUR")
    runner.run_reference()
    thread_option = f"--parallelism={arguments.parallelism}"
    for _ in range(arguments.repeats):
        report = runner.run_checked_job(thread_option, "--checkpoint-interval=500ms")
        print(f"  {report['output_rows']} groups: {format_memory(report, report['output_rows'])}")

    def kill_after_first_output(process: subprocess.Popen[bytes]) -> None:
        if any(runner.directory.glob("output/results/part-*")):
            process.kill()

    burst_options = (thread_option, "--checkpoint-interval=20ms")
    for _ in range(arguments.repeats):
        report = runner.run_checked_job(*burst_options)
        delays_ms = sorted(runner.read_firing_delays_ms("results"))
        print(
            f"  delay of {len(delays_ms)} checkpoints while firing: median {statistics.median(delays_ms):.0f} ms, "
            f"longest {delays_ms[-1]:.0f} ms; longest of the whole run {report['max_barrier_delay_ms']:.0f} ms"
        )
    runner.remove_output()
    runner.run_job(*burst_options, observe=kill_after_first_output)
    row_count = sum(path.read_bytes().count(b"\n") for path in runner.directory.glob("output/results/part-*"))
    runner.run_job(*burst_options)
    runner.check_output()
    print(f"  killed with {row_count} rows committed, and resumed to the reference's rows")


def measure_spill(runner: JobRunner, arguments: argparse.Namespace) -> None:
    write_events(runner.directory, "unique", arguments.events, arguments.seed)
    write_aggregate_job(runner.directory, "CONCAT(REPEAT('user-', 12), CAST(k AS STRING))", "SUM(score)", "'1' HOUR")
    runner.run_reference()
    resident_reports: list[Report] = []
    spilled_reports: list[Report] = []
    for _ in range(arguments.repeats):
        resident_reports.append(runner.run_checked_job("--parallelism=2"))
        memory_limit = resident_reports[0]["peak_state_bytes"] // 5
        spilled_reports.append(runner.run_checked_job("--parallelism=2", f"--memory-limit={memory_limit}"))
    for name, reports in [("no limit", resident_reports), (f"{memory_limit // MEBIBYTE} MiB", spilled_reports)]:
        print(
            f"  {name}: CPU-s {format_figures(reports, 'cpu_seconds')}; "
            f"RSS MiB {format_figures(reports, 'peak_rss_bytes', MEBIBYTE)}; "
            f"spilled MiB {format_figures(reports, 'spilled_bytes', MEBIBYTE)}"
        )
    print(f"  state of 5 times the limit: {compute_ratio(spilled_reports, resident_reports, 'cpu_seconds'):.2f} x CPU")


def measure_skew(runner: JobRunner, arguments: argparse.Namespace) -> None:
    traffics: list[Traffic] = ["uniform", "hot_key", "hot_partition"]
    runners = {traffic: JobRunner(runner.binary, runner.directory / traffic) for traffic in traffics}
    for traffic, job in runners.items():
        write_events(job.directory, traffic, arguments.events, arguments.seed)
        write_aggregate_job(job.directory, "k", "SUM(score)", "'5' MINUTE")
        job.run_reference()
    reports: dict[Traffic, list[Report]] = {traffic: [] for traffic in traffics}
    for _ in range(arguments.repeats):
        for traffic, job in runners.items():
            reports[traffic].append(job.run_checked_job("--parallelism=8"))
    for traffic, runs in reports.items():
        print(
            f"  {traffic}: CPU-s {format_figures(runs, 'cpu_seconds')}; s {format_figures(runs, 'wall_seconds')}; "
            f"{compute_ratio(reports['uniform'], runs, 'wall_seconds'):.2f} x the uniform throughput"
        )


BENCHMARKS = {
    "groups": measure_groups,
    "spill": measure_spill,
    "skew": measure_skew,
    "vireo": measure_vireo,
    "hour": measure_hour,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--only", action="append", choices=BENCHMARKS, help="run only this benchmark; repeatable")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="what to measure")
    parser.add_argument("--events", type=int, default=6_000_000, help="input size of groups, spill and skew")
    parser.add_argument("--vireo-scale", type=float, default=1, help="scale of the 90 s run")
    parser.add_argument("--hour-scale", type=float, default=0.02, help="scale of the run from 10:58 to 12:03")
    parser.add_argument("--parallelism", type=int, default=6, help="threads of groups, vireo and hour")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each variant of groups, spill and skew")
    parser.add_argument("--seed", type=int, default=11, help="of all input")
    arguments = parser.parse_args()
    for name in arguments.only or BENCHMARKS:
        print(name, flush=True)
        with tempfile.TemporaryDirectory(prefix="lockstep-scale-") as directory:
            BENCHMARKS[name](JobRunner(arguments.binary.resolve(), Path(directory) / name), arguments)


if __name__ == "__main__":
    main()
