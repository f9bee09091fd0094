#!/usr/bin/env python3
"""Measures Vireo from the generator source, at sizes whose input fits neither on a disk nor in the reference engine.

Sampled keys are compared with the reference, and every row with the first run in the same directory.
Run it with PYTHONPATH=tools/servers, as `make bench-full-scale` does.
"""

import argparse
import secrets
import shutil
import tempfile
from pathlib import Path

from engines import run_lockstep
from kafka_output import Output, Stream, compare_digests, compute_watermark_order_sample_output, digest_output
from workload_definitions import PROJECT_DIRECTORY

END_OF_TIME_MS = 2**63


def measure_run(binary: Path, root: Path, stream: Stream, thread_count: int) -> None:
    directory = root / "run"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    (directory / "job.sql").write_text(stream.build_generator_job())
    run = run_lockstep(binary, directory, thread_count)
    with digest_output(directory, stream, "directory", str(directory / "output")):
        pass
    actual = Output(directory)
    sample = Output(root / "sample")
    sampled_count = compare_digests(
        actual, sample, {sink: END_OF_TIME_MS for sink, _ in sample.digests}, is_sample=True
    )
    if not (root / "first-run").exists():
        directory.rename(root / "first-run")
    first = Output(root / "first-run")
    row_count = compare_digests(actual, first, {sink: END_OF_TIME_MS for sink, _ in first.digests | actual.digests})
    print(
        f"{run.event_count} events: {run.cpu_seconds * 1e6 / run.event_count:.3f} CPU-s per million, less "
        f"{run.excluded_cpu_seconds:.0f} s of the generator; {run.peak_rss_bytes / 1e6:.0f} MB; {row_count} rows equal "
        f"the first run's, and {sampled_count} rows of {actual.sampled_key_count} keys the reference's"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep")
    parser.add_argument("--scale", type=float, default=1, help="1 is 2 million events per second")
    parser.add_argument("--seconds", type=int, default=90, help="length of the input in event time")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6) + 2)
    parser.add_argument("--parallelism", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--directory", type=Path, help="keep the expected digests here, for later calls with the same seed"
    )
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    stream = Stream(round(arguments.scale * 2e6), arguments.seconds, arguments.seed, partition_count=256)
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-") as temporary_directory:
        root = (
            Path(arguments.directory or temporary_directory).resolve()
            / f"{stream.rate}-{stream.seconds}s-{stream.seed}"
        )
        if not root.exists():
            root.mkdir(parents=True)
            compute_watermark_order_sample_output(binary, root / "sample", stream)
        for _ in range(arguments.repeats):
            measure_run(binary, root, stream, arguments.parallelism)


if __name__ == "__main__":
    main()
