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

from engines import Measurement, check_output, run_duckdb, run_lockstep, run_reference, run_tuned_flink
from result_chart import COLORS, draw_chart
from result_table import BASELINE, DUCKDB, FLINK, LOCKSTEP, REFERENCE, WorkloadResult, format_results
from workload_definitions import PROJECT_DIRECTORY, WORKLOADS, InputOptions, InputWriter

# The parallelism of tuned Flink and DuckDB, and of the runs in the chart.
COMPARISON_THREAD_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--workload", nargs="+", choices=[*WORKLOADS, "all"], default=["vireo"], help="queries and input")
    add("--scale", type=float, default=0.1, help="for Vireo, 1 is 2 million events per second")
    add("--seconds", type=int, default=90, help="length of the input in event time")
    add("--seed", type=int, default=secrets.randbelow(10**6) + 2, help="new for each invocation")
    add("--generator-source", action="store_true", help="run Vireo without files, and subtract the generator's CPU")
    add("--parallelism", nargs="+", type=int, default=[COMPARISON_THREAD_COUNT], help="thread counts of Lockstep")
    add("--repeats", type=int, choices=range(1, 11), default=3, help="timed runs of each binary")
    add("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="binary to measure")
    add("--baseline-binary", type=Path, help="another build to run alternately, at the first thread count")
    add("--flink", action="store_true", help="also run tuned Flink once; needs 26 GB of memory")
    add("--duckdb", action="store_true", help="also run DuckDB once; needs the interpreter in .venv")
    add("--jobs", type=int, default=1, help="concurrent runs of the other engines; Lockstep always runs alone")
    add("--no-check", action="store_true", help="skip the reference engine, which takes the longest")
    add("--chart", type=Path, help="write an SVG chart to this file")
    add("--scratch-directory", type=Path, help="needs 10 GB for Vireo and 30 GB for all; default: the temporary one")
    arguments = parser.parse_args()
    if "all" in arguments.workload:
        arguments.workload = list(WORKLOADS)
    if arguments.generator_source and (arguments.workload != ["vireo"] or arguments.flink or arguments.duckdb):
        parser.error("--generator-source needs --workload vireo, without --flink and --duckdb")
    arguments.binary = arguments.binary.resolve()
    return arguments


def prepare_workloads(root: Path, arguments: argparse.Namespace) -> None:
    """Writes job.sql and input/ to root/WORKLOAD, and to root/WORKLOAD/flink if Flink is to run."""
    options = InputOptions(arguments.binary, arguments.scale, arguments.seconds, arguments.seed)
    input_directories: dict[InputWriter, Path] = {}

    def prepare_job(directory: Path, job_sql: str, write_input: InputWriter) -> None:
        directory.mkdir()
        if arguments.generator_source:
            source = f"'scale' = '{options.scale}', 'seed' = '{options.seed}', 'duration' = '{options.seconds} s'"
            file_source = "'filesystem', 'path' = 'input/bid', 'format' = 'json'"
            job_sql = job_sql.replace(file_source, f"'vireo-generator', {source}")
        elif write_input in input_directories:
            (directory / "input").symlink_to(input_directories[write_input])
        else:
            write_input(directory, options)
            input_directories[write_input] = directory / "input"
        (directory / "job.sql").write_text(job_sql)

    for name in arguments.workload:
        workload = WORKLOADS[name]
        prepare_job(root / name, workload.job_sql, workload.write_input)
        if arguments.flink:
            prepare_job(root / name / "flink", workload.job_sql, workload.write_flink_input or workload.write_input)


def run_other_engines(root: Path, arguments: argparse.Namespace, results: dict[str, WorkloadResult]) -> None:
    """Runs the reference, Flink and DuckDB once on each workload. A failure of the last two is only reported."""
    tasks: dict[tuple[str, str], Callable[[], Measurement]] = {}
    for name in arguments.workload:
        workload = WORKLOADS[name]
        if not arguments.no_check:
            tasks[name, REFERENCE] = partial(run_reference, arguments.binary, root / name)
        if arguments.flink:
            tasks[name, FLINK] = partial(run_tuned_flink, root / name / "flink", workload.flink_heap_gib)
        if arguments.duckdb and workload.supports_duckdb:
            tasks[name, DUCKDB] = partial(run_duckdb, root / name, COMPARISON_THREAD_COUNT)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for (name, engine), future in {key: executor.submit(task) for key, task in tasks.items()}.items():
            try:
                results[name].add_run(engine, 0 if engine == REFERENCE else COMPARISON_THREAD_COUNT, future.result())
                print(f"{engine} has run {name} in {future.result().wall_seconds:.0f} s", flush=True)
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
    for name in ("output", "expected", ".lockstep"):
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
    """Runs the benchmark in a temporary directory. After a failure, it still reports the completed runs."""
    arguments = parse_arguments()
    results = {name: WorkloadResult() for name in arguments.workload}
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-", dir=arguments.scratch_directory) as directory:
        root = Path(directory).resolve()
        try:
            prepare_workloads(root, arguments)
            run_other_engines(root, arguments, results)
            for name, result in results.items():
                measure_lockstep(root / name, arguments, result)
        except subprocess.CalledProcessError as error:
            sys.exit(f"The benchmark failed with seed {arguments.seed}: {error}\n{error.stderr or ''}")
        finally:
            report_results({name: result for name, result in results.items() if result.runs}, arguments)


if __name__ == "__main__":
    main()
