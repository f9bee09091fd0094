#!/usr/bin/env python3
"""Measures Lockstep's CPU time and memory on freshly generated workloads, and checks every output row."""

import argparse
import os
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from engines import (
    Measurement,
    check_output,
    run_duckdb,
    run_flink,
    run_jet,
    run_lockstep,
    run_reference,
)
from result_chart import COLORS, draw_chart
from result_table import BASELINE, DUCKDB, FLINK, JET, LOCKSTEP, REFERENCE, WorkloadResult, format_results
from workload_definitions import PROJECT_DIRECTORY, WORKLOADS, InputOptions, InputWriter

# A JVM engine also runs on this share of the input, and that run's cost is subtracted.
WARM_UP_SHARE = 1 / 3
# The parallelism of the other engines, and of the runs in the chart.
COMPARISON_THREAD_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--workload", nargs="+", choices=[*WORKLOADS, "all"], default=["vireo"], help="queries and input")
    add("--scale", type=float, default=0.1, help="for Vireo, 1 is 2 million events per second")
    add("--seconds", type=int, default=90, help="length of the input in event time; doubled for light jobs")
    add("--seed", type=int, default=secrets.randbelow(10**6) + 2, help="new for each invocation")
    add("--parallelism", nargs="+", type=int, default=[COMPARISON_THREAD_COUNT], help="thread counts of Lockstep")
    add("--repeats", type=int, choices=range(11), default=3, help="timed runs of each binary")
    add("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="binary to measure")
    add("--baseline-binary", type=Path, help="another build to run alternately, at the first thread count")
    add("--flink", action="store_true", help="also run tuned Flink; needs 26 GB of memory")
    add("--jet", action="store_true", help="also run Hazelcast Jet on the workloads that it has pipelines for")
    add("--duckdb", action="store_true", help="also run DuckDB once; needs the interpreter in .venv")
    add("--jobs", type=int, default=1, help="concurrent runs of the other engines; Lockstep always runs alone")
    add("--no-check", action="store_true", help="skip the reference engine, which takes the longest")
    add("--chart", type=Path, help="write an SVG chart to this file")
    add("--directory", type=Path, help="keep input and expected rows here, for later calls with the same seed")
    arguments = parser.parse_args()
    if "all" in arguments.workload:
        arguments.workload = list(WORKLOADS)
    arguments.binary = arguments.binary.resolve()
    return arguments


def prepare_job(root: Path, name: str, arguments: argparse.Namespace, engine: str = LOCKSTEP, share: float = 1) -> Path:
    """Returns a directory with the workload's job.sql and input/, which has `share` of the full length."""
    workload = WORKLOADS[name]
    write_input = (engine == FLINK and workload.write_flink_input) or workload.write_input
    seconds = round(arguments.seconds * workload.duration_factor * share)
    options = InputOptions(arguments.binary, arguments.scale, seconds, arguments.seed)
    directory = root / f"{name}-{engine}-{options.scale}-{seconds}s-{options.seed}"
    if (directory / "job.sql").exists():
        return directory
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    (directory / "input").symlink_to(prepare_input(root, write_input, options))
    (directory / "job.sql").write_text(workload.job_sql)
    return directory


def prepare_input(root: Path, write_input: InputWriter, options: InputOptions) -> Path:
    """Returns the input directory, which it writes unless another workload or an earlier call has."""
    name = getattr(write_input, "generate_events", write_input).__name__
    directory = root / f"{name}-{options.scale}-{options.seconds}s-{options.seed}"
    if not directory.exists():
        partial_directory = Path(tempfile.mkdtemp(dir=root))
        write_input(partial_directory, options)
        partial_directory.rename(directory)
    return directory / "input"


def plan_jvm_runs(root: Path, name: str, arguments: argparse.Namespace, engine: str) -> Callable[[], Measurement]:
    """Prepares a short and a full input, and returns a function that measures the difference between their runs."""
    short_directory = prepare_job(root, name, arguments, engine, WARM_UP_SHARE)
    directory = prepare_job(root, name, arguments, engine)

    def run_engine(job_directory: Path) -> Measurement:
        if engine == FLINK:
            return run_flink(job_directory, "tuned", WORKLOADS[name].flink_heap_gib)
        return run_jet(job_directory, name, COMPARISON_THREAD_COUNT)

    return lambda: run_engine(directory).subtract_warm_up(run_engine(short_directory))


def run_other_engines(root: Path, arguments: argparse.Namespace, results: dict[str, WorkloadResult]) -> None:
    """Measures the reference and the compared engines on each workload. A failure of the latter is only reported."""
    tasks: dict[tuple[str, str], Callable[[], Measurement]] = {}
    for name in arguments.workload:
        workload = WORKLOADS[name]
        directory = prepare_job(root, name, arguments)
        if not arguments.no_check:
            tasks[name, REFERENCE] = partial(run_reference, arguments.binary, directory)
        if arguments.flink:
            tasks[name, FLINK] = plan_jvm_runs(root, name, arguments, FLINK)
        if arguments.jet and workload.supports_jet:
            tasks[name, JET] = plan_jvm_runs(root, name, arguments, JET)
        if arguments.duckdb and workload.supports_duckdb:
            tasks[name, DUCKDB] = partial(run_duckdb, directory, COMPARISON_THREAD_COUNT)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for (name, engine), future in {key: executor.submit(task) for key, task in tasks.items()}.items():
            try:
                results[name].add_run(engine, 0 if engine == REFERENCE else COMPARISON_THREAD_COUNT, future.result())
                print(f"{engine} has run {name}", flush=True)
            except subprocess.CalledProcessError as error:
                if engine == REFERENCE:
                    raise
                print(f"{engine} failed on {name}: {error}\n{error.stderr or ''}", file=sys.stderr)


def measure_lockstep(directory: Path, arguments: argparse.Namespace, result: WorkloadResult) -> None:
    """Alternates between the binaries and the thread counts, and checks the output of every run."""
    runs = [(LOCKSTEP, arguments.binary, thread_count) for thread_count in arguments.parallelism]
    if arguments.baseline_binary:
        runs.insert(0, (BASELINE, arguments.baseline_binary.resolve(), arguments.parallelism[0]))
    for engine, binary, thread_count in runs * arguments.repeats:
        measurement = run_lockstep(binary, directory, thread_count)
        if not arguments.no_check:
            check_output(arguments.binary, directory)
        result.add_run(engine, thread_count, measurement)
    for name in ("output", ".lockstep"):
        shutil.rmtree(directory / name, ignore_errors=True)


def report_results(results: dict[str, WorkloadResult], arguments: argparse.Namespace) -> None:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    print(f"\nScale {arguments.scale}, {arguments.seconds} s, seed {arguments.seed}", end=", ")
    print(f"{len(os.sched_getaffinity(0))} cores of {model[1] if model else 'an unknown CPU'}")
    print(format_results(results))
    print("The output was not checked." if arguments.no_check else "Every listed Lockstep run equals the reference.")
    if arguments.chart:
        costs = {
            name: {engine: result.compute_costs(engine, COMPARISON_THREAD_COUNT) for engine in COLORS}
            for name, result in results.items()
        }
        arguments.chart.write_text(draw_chart(costs))


def main() -> None:
    """Runs the benchmark. After a failure, it still reports the completed runs."""
    arguments = parse_arguments()
    results = {name: WorkloadResult() for name in arguments.workload}
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-") as temporary_directory:
        root = Path(arguments.directory or temporary_directory).resolve()
        root.mkdir(exist_ok=True)
        try:
            run_other_engines(root, arguments, results)
            for name, result in results.items():
                measure_lockstep(prepare_job(root, name, arguments), arguments, result)
        except subprocess.CalledProcessError as error:
            sys.exit(f"The benchmark failed with seed {arguments.seed}: {error}\n{error.stderr or ''}")
        finally:
            report_results({name: result for name, result in results.items() if result.runs}, arguments)


if __name__ == "__main__":
    main()
