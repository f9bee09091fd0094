#!/usr/bin/env python3
"""Measures Lockstep's CPU time and memory on a freshly generated workload, and checks every output row."""

import argparse
import os
import re
import secrets
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from engines import Measurement, check_output, run_lockstep, run_reference, run_tuned_flink
from workload_definitions import PROJECT_DIRECTORY, WORKLOADS, InputOptions

ROW_FORMAT = "{:<12}{:>16}{:>14}{:>13}{:>15}{:>13}{:>8}"


def parse_arguments() -> argparse.Namespace:
    """Returns the command-line options."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workload", choices=WORKLOADS, default="vireo", help="queries and input")
    parser.add_argument("--scale", type=float, default=0.1, help="1 is 2 million events per second")
    parser.add_argument("--seconds", type=int, default=90, help="length of the input in event time")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6) + 2, help="new for each invocation")
    parser.add_argument("--parallelism", type=int, default=4, help="threads of Lockstep")
    parser.add_argument("--repeats", type=int, choices=range(1, 11), default=3, help="timed runs of each binary")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="binary to measure")
    parser.add_argument("--baseline-binary", type=Path, help="another build of Lockstep to run alternately")
    parser.add_argument("--flink", action="store_true", help="also run tuned Flink once; needs 26 GB of memory")
    parser.add_argument("--no-check", action="store_true", help="skip the reference engine, which takes the longest")
    parser.add_argument("--scratch-directory", type=Path, help="needs 10 GB at scale 0.1; default: the temporary one")
    return parser.parse_args()


def format_measurement(name: str, measurement: Measurement) -> str:
    """Returns one row of the result table. A figure that the engine does not report is a dash."""
    group_count = measurement.peak_open_groups
    return ROW_FORMAT.format(
        name,
        f"{measurement.cpu_seconds_per_million_events:.3f}",
        f"{measurement.peak_rss_bytes / 1e6:.0f}",
        group_count or "-",
        f"{(measurement.peak_state_bytes or 0) / group_count:.1f}" if group_count else "-",
        f"{measurement.peak_rss_bytes / group_count:.1f}" if group_count else "-",
        f"{measurement.wall_seconds:.1f}",
    )


def print_results(results: dict[str, list[Measurement]], arguments: argparse.Namespace) -> None:
    """Prints every run, and each other engine's median CPU time as a multiple of Lockstep's."""
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    print(f"\n{arguments.workload}: scale {arguments.scale}, {arguments.seconds} s, seed {arguments.seed}")
    print(f"{arguments.parallelism} threads on {model[1] if model else 'an unknown CPU'} with {os.cpu_count()} cores")
    print(
        ROW_FORMAT.format("", "CPU-s/M events", "peak RSS, MB", "open groups", "state B/group", "RSS B/group", "wall s")
    )
    medians = {}
    for name, measurements in results.items():
        medians[name] = statistics.median(run.cpu_seconds_per_million_events for run in measurements)
        for measurement in measurements:
            print(format_measurement(name, measurement))
    for name in sorted(medians.keys() - {"lockstep"}):
        print(f"{name} uses {medians[name] / medians['lockstep']:.2f} times the median CPU time of lockstep")
    print(
        "The output was not checked." if arguments.no_check else "Every Lockstep run equals the reference row for row."
    )


def measure_workload(directory: Path, arguments: argparse.Namespace) -> dict[str, list[Measurement]]:
    """Prepares the workload in directory and returns the runs of each engine."""
    binary = arguments.binary.resolve()
    WORKLOADS[arguments.workload](directory, InputOptions(binary, arguments.scale, arguments.seconds, arguments.seed))
    if not arguments.no_check:
        print("Running the reference engine", flush=True)
        run_reference(binary, directory)
    binaries = {"lockstep": binary}
    if arguments.baseline_binary:
        binaries["baseline"] = arguments.baseline_binary.resolve()
    run_arguments = [f"--parallelism={arguments.parallelism}", "--checkpoint-interval=10s"]
    results: dict[str, list[Measurement]] = {name: [] for name in binaries}
    for _ in range(arguments.repeats):
        for name, measured_binary in binaries.items():
            results[name].append(run_lockstep(measured_binary, directory, run_arguments))
            if not arguments.no_check:
                check_output(binary, directory)
    if arguments.flink:
        print("Running Flink", flush=True)
        results["tuned Flink"] = [run_tuned_flink(directory)]
    return results


def main() -> None:
    """Runs the benchmark in a temporary directory."""
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-", dir=arguments.scratch_directory) as directory:
        try:
            results = measure_workload(Path(directory), arguments)
        except subprocess.CalledProcessError as error:
            sys.exit(f"The benchmark failed with seed {arguments.seed}: {error}")
    print_results(results, arguments)


if __name__ == "__main__":
    main()
