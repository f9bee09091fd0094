"""Runs each kind of state without a memory limit and with state of several times the limit, and compares the rows."""

import argparse
import contextlib
import os
import statistics
import subprocess
import time
from pathlib import Path

from large_state_jobs import format_large_state_job
from scale_runs import MEBIBYTE, JobRunner
from vireo_benchmarks import create_stream

SECOND_PROBE_STATE_BYTES = 256 * MEBIBYTE
NO_LIMIT_OPTION = "--memory-limit=16GiB"
KEY_SIZES = (10, 250)
FIRST_PROBE_EVENT_COUNT = 500_000
JOB_NAMES = (
    "tumble",
    "double_sum",
    "session",
    "distinct_without_key",
    "top_n",
    "window_join",
    "hot_join_key",
    "deduplication",
    "interval_join",
    "hot_session",
    "list_aggregate",
    "vireo",
)


class PageCacheEvictor:
    """Writes a job's spill file to the disk and drops it from the page cache, so that the job must read the disk."""

    def __init__(self) -> None:
        self.cpu_seconds = 0.0
        self.read_bytes = 0

    def evict_spill_file(self, process: subprocess.Popen[bytes]) -> None:
        start_seconds = time.thread_time()
        with contextlib.suppress(OSError):  # The process may close a descriptor or exit at any time.
            for path in Path(f"/proc/{process.pid}/fd").iterdir():
                if path.readlink().name.startswith("lockstep-spill-"):
                    with path.open("rb") as file:
                        os.fdatasync(file)
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            counters = dict(line.split(": ") for line in Path(f"/proc/{process.pid}/io").read_text().splitlines())
            self.read_bytes = int(counters["read_bytes"])
        self.cpu_seconds += time.thread_time() - start_seconds


def write_calibrated_job(runner: JobRunner, name: str, key_size: int, target_bytes: int) -> None:
    """Finds the number of events for the target size of state from two smaller runs."""
    event_count = FIRST_PROBE_EVENT_COUNT
    for state_bytes in (SECOND_PROBE_STATE_BYTES, target_bytes):
        runner.write_job(format_large_state_job(name, event_count, key_size))
        report = runner.run_job("--parallelism=2", NO_LIMIT_OPTION)
        event_count = round(event_count * state_bytes // report["peak_state_bytes"], -4)
    runner.write_job(format_large_state_job(name, event_count, key_size))


def measure_job(runner: JobRunner, label: str, thread_count: int, arguments: argparse.Namespace) -> None:
    memory_limit = arguments.spill_limit * MEBIBYTE
    thread_option = f"--parallelism={thread_count}"
    limited_options = (thread_option, f"--memory-limit={memory_limit}")
    cached_ratios, disk_ratios, resident_sizes = [], [], []
    for _ in range(arguments.repeats):
        runner.remove_output()
        unlimited = runner.run_job(thread_option, NO_LIMIT_OPTION)
        runner.keep_output_as_expected()
        cached = runner.run_checked_job(*limited_options)
        evictor = PageCacheEvictor()
        uncached = runner.run_checked_job(*limited_options, observe=evictor.evict_spill_file)
        cached_ratios.append(cached["cpu_seconds"] / unlimited["cpu_seconds"])
        disk_ratios.append((uncached["cpu_seconds"] + evictor.cpu_seconds) / unlimited["cpu_seconds"])
        resident_sizes += [cached["peak_rss_bytes"], uncached["peak_rss_bytes"]]
    print(
        f"  {label}: {unlimited['peak_state_bytes'] / memory_limit:.1f};",
        *(f"{statistics.median(ratios):.2f} ({max(ratios):.2f});" for ratios in (cached_ratios, disk_ratios)),
        f"{uncached['spilled_bytes'] // MEBIBYTE} {evictor.read_bytes // MEBIBYTE} {max(resident_sizes) // MEBIBYTE}",
    )


def measure_spill(runner: JobRunner, arguments: argparse.Namespace) -> None:
    print("  job/key bytes: state/limit; CPU ratio cached (worst); from disk (worst); MiB spilled, read and of RSS")
    for name in arguments.spill_job or JOB_NAMES:
        if name == "vireo":
            runner.write_job(create_stream(arguments.vireo_scale, arguments.seed).build_generator_job())
            measure_job(runner, name, arguments.parallelism, arguments)
            continue
        for key_size in arguments.spill_key_size or KEY_SIZES:
            write_calibrated_job(runner, name, key_size, arguments.spill_ratio * arguments.spill_limit * MEBIBYTE)
            measure_job(runner, f"{name}/{key_size}", 2, arguments)
