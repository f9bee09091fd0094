"""Measures memory per group, bursts, spilling, skew and growth. Every run's output is checked. See docs/memory.md."""

import argparse
import contextlib
import io
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import spill_benchmark
import vireo_benchmarks
from kafka_output import HOUR_BOUNDARY_MS
from scale_inputs import PROJECT_DIRECTORY, Traffic, create_burst_job, write_aggregate_job, write_events
from scale_runs import JobRunner, Report, format_memory


def format_figures(reports: list[Report], key: str) -> str:
    return " ".join(f"{value:.2f}" for value in sorted(report[key] for report in reports))


def compute_ratio(reports: list[Report], baseline_reports: list[Report], key: str) -> float:
    medians = [statistics.median(float(report[key]) for report in runs) for runs in (reports, baseline_reports)]
    return medians[0] / medians[1]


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


def measure_burst(runner: JobRunner, arguments: argparse.Namespace) -> None:
    runner.write_job(create_burst_job(arguments.events, arguments.seed, is_real_time=False))
    runner.run_reference()
    for _ in range(arguments.repeats):
        runner.write_job(create_burst_job(arguments.events, arguments.seed, is_real_time=True))
        samples = sample_small_query_lag(runner, f"--parallelism={arguments.parallelism}", "--checkpoint-interval=1s")
        runner.check_output()
        least_lag = min(lag for _, lag in samples)
        lags_before = [lag - least_lag for watermark, lag in samples if watermark < HOUR_BOUNDARY_MS - 1500]
        lags_during = [lag - least_lag for watermark, lag in samples if watermark >= HOUR_BOUNDARY_MS - 1500]
        print(
            f"  the small query's longest commit delay exceeds its shortest by {max(lags_before):.2f} s before the "
            f"burst and by {max(lags_during):.2f} s from then on; "
            f"longest checkpoint delay while firing {max(runner.read_firing_delays_ms('large')[:-1]):.0f} ms"
        )


def sample_small_query_lag(runner: JobRunner, *options: str) -> list[tuple[int, float]]:
    """Runs the burst job. Returns committed watermarks, each with the seconds since it, plus an unknown constant."""
    samples = []

    def record_lag(_: subprocess.Popen[bytes]) -> None:
        watermark = runner.read_complete_watermark("small")
        if -20_000 < watermark - HOUR_BOUNDARY_MS < 9000:  # Neither the start nor the end of the input.
            samples.append((watermark, time.monotonic() - watermark / 1000))

    runner.run_job(*options, observe=record_lag)
    return samples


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
    "burst": measure_burst,
    "spill": spill_benchmark.measure_spill,
    "skew": measure_skew,
    "vireo": vireo_benchmarks.measure_vireo,
    "hour": vireo_benchmarks.measure_hour,
    "group-growth": vireo_benchmarks.measure_group_growth,
    "query-growth": vireo_benchmarks.measure_query_growth,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--only", action="append", choices=BENCHMARKS, help="run only this benchmark; repeatable")
    parser.add_argument("--spill-job", action="append", choices=spill_benchmark.JOB_NAMES, help="likewise, for spill")
    parser.add_argument(
        "--spill-key-size", action="append", type=int, help="key bytes for spill, instead of 10 and 250"
    )
    parser.add_argument("--spill-limit", type=int, default=128, help="memory limit for spill, in MiB")
    parser.add_argument("--spill-ratio", type=int, default=5, help="size of the state for spill, in memory limits")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="what to measure")
    parser.add_argument("--events", type=int, default=6_000_000, help="size of groups, burst, skew and group-growth")
    parser.add_argument("--vireo-scale", type=float, default=1, help="scale of the 90 s run")
    parser.add_argument("--hour-scale", type=float, default=0.02, help="scale of the run from 10:58 to 12:03")
    parser.add_argument(
        "--hour-checkpoint-interval", default="2s", help="the resolution of the hourly flush's duration"
    )
    parser.add_argument("--query-scale", type=float, default=0.1, help="scale of query-growth")
    parser.add_argument(
        "--parallelism", type=int, default=4, help="threads of all but skew and the single queries of spill"
    )
    parser.add_argument("--repeats", type=int, default=3, help="runs of each variant of groups, burst, spill and skew")
    parser.add_argument("--seed", type=int, default=23, help="of all input; with another, vireo runs the reference")
    arguments = parser.parse_args()
    figures = io.StringIO()
    try:
        for name in arguments.only or BENCHMARKS:
            print(f"running {name}", file=sys.stderr)
            with (
                tempfile.TemporaryDirectory(prefix="lockstep-scale-") as directory,
                contextlib.redirect_stdout(figures),
            ):
                print(name)
                BENCHMARKS[name](JobRunner(arguments.binary.resolve(), Path(directory) / name), arguments)
    finally:
        print(figures.getvalue(), end="")


if __name__ == "__main__":
    main()
