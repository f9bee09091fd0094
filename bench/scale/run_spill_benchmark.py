"""Runs each kind of state without a memory limit and at 128 MiB, and compares the rows. See docs/memory.md."""

import argparse
import tempfile
from pathlib import Path

from large_state_jobs import format_large_state_job
from scale_inputs import PROJECT_DIRECTORY, write_vireo_job
from scale_runs import JobRunner

MEMORY_LIMIT = 128 << 20
KEY_SIZE = 250
# Each count gives state of about 5 times the limit.
EVENT_COUNTS = {
    "tumble": 4_200_000,
    "double_sum": 4_200_000,
    "session": 3_800_000,
    "distinct_without_key": 4_200_000,
    "top_n": 1_600_000,
    "window_join": 1_600_000,
    "list_aggregate": 1_900_000,
    "hot_join_key": 2_200_000,
    "hot_session": 3_400_000,
    "interval_join": 1_300_000,
}


def write_job(directory: Path, name: str) -> int:
    """Returns the number of threads to use."""
    if name == "vireo":
        write_vireo_job(directory, {"scale": 1, "seed": 11, "duration": "30 s"})
        return 4
    directory.mkdir()
    (directory / "job.sql").write_text(format_large_state_job(name, EVENT_COUNTS[name], KEY_SIZE))
    return 2


def measure_job(runner: JobRunner, name: str, thread_count: int) -> None:
    resident = runner.run_job(f"--parallelism={thread_count}", "--memory-limit=16GiB")
    (runner.directory / "output").rename(runner.directory / "expected")
    spilled = runner.run_checked_job(f"--parallelism={thread_count}", f"--memory-limit={MEMORY_LIMIT}")
    print(
        f"{name}: state {resident['peak_state_bytes'] / MEMORY_LIMIT:.1f} x the limit; "
        f"{resident['cpu_seconds']:.1f} and {spilled['cpu_seconds']:.1f} CPU-s = "
        f"{spilled['cpu_seconds'] / resident['cpu_seconds']:.1f} x; RSS {spilled['peak_rss_bytes'] >> 20} MiB",
        flush=True,
    )


def main() -> None:
    names = [*EVENT_COUNTS, "vireo"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--only", action="append", choices=names, help="run only this job; repeatable")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="what to measure")
    parser.add_argument("--repeats", type=int, default=3, help="pairs of runs of each job")
    arguments = parser.parse_args()
    for name in arguments.only or names:
        for _ in range(arguments.repeats):
            with tempfile.TemporaryDirectory(prefix="lockstep-spill-") as directory:
                runner = JobRunner(arguments.binary.resolve(), Path(directory) / name)
                measure_job(runner, name, write_job(runner.directory, name))


if __name__ == "__main__":
    main()
