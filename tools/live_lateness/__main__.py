"""Compares the records that two live stock Flink jobs and several Lockstep jobs drop as late from the same topics.

Each run has its own broker. The exit status is 1 if `lockstep verify` fails, or if in a punctual run the records that
only the live Lockstep job drops exceed both 0.01% of the input and the records on which the Flink jobs disagree.
"""

import argparse
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor

from .comparison import LOCKSTEP_JOBS, VARIANTS, Run, RunResult, compare_run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.live_lateness", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="each has a punctual run")
    parser.add_argument(
        "--variants", nargs="*", choices=VARIANTS, default=VARIANTS, help="further runs of the first seed"
    )
    parser.add_argument("--seconds", type=int, default=150, help="the duration of the input")
    parser.add_argument("--workers", type=int, default=1, help="simultaneous runs; each needs 4 cores and 6 GB")
    return parser.parse_args()


def print_results(results: dict[Run, RunResult]) -> None:
    print("Records that a job drops and both Flink jobs keep / the reverse; * exceeds the limit")
    print(f"{'run':17}{'scenario':18}{'Flink':>5} {'differ':>6} {' '.join(LOCKSTEP_JOBS)}")
    for run, result in results.items():
        labels = [f"{run.seed} {run.variant}", f" latency {result.max_latency_seconds:.1f} s"]
        labels += [
            " verified" if result.is_verified else " VERIFY FAILED",
            f" {result.scenarios[0].record_count} records",
        ]
        for label, scenario in zip(labels, result.scenarios, strict=True):
            cells = [f"{dropped_count}/{kept_count}" for dropped_count, kept_count in scenario.differences.values()]
            cells[0] += "" if scenario.is_within_limit else "*"
            counts = f"{scenario.flink_dropped_count:5} {scenario.disagreement_count:6}"
            print(f"{label:17}{scenario.name:18}{counts} {' '.join(cells)}")
    punctual_results = [result for run, result in results.items() if run.variant == "punctual"]
    for name in punctual_results[0].costs:
        costs = [result.costs[name] for result in punctual_results]
        cpu_seconds, peak_rss_bytes, delay_seconds = map(statistics.median, zip(*costs, strict=True))
        print(f"{name}: {cpu_seconds:.1f} CPU-s, peak RSS {peak_rss_bytes / 1e6:.0f} MB, delay {delay_seconds:.2f} s")


def main() -> int:
    arguments = parse_arguments()
    runs = [Run(seed, "punctual", arguments.seconds) for seed in arguments.seeds]
    runs += [Run(arguments.seeds[0], variant, arguments.seconds) for variant in arguments.variants]
    with ProcessPoolExecutor(arguments.workers) as executor:
        results = dict(zip(runs, executor.map(compare_run, runs), strict=True))
    print_results(results)
    scenarios = [scenario for run in runs if run.variant == "punctual" for scenario in results[run].scenarios]
    is_verified = all(result.is_verified for result in results.values())
    return 0 if is_verified and all(scenario.is_within_limit for scenario in scenarios) else 1


if __name__ == "__main__":
    sys.exit(main())
