#!/usr/bin/env python3
"""Measures the billing chain on one node, from a backlog, with its state expiring.

Up to 20 million bids, every row is compared with the reference's. A larger run prints a digest of its rows, which must
be the same for every binary, parallelism and memory limit. With --flink both engines read files instead. Flink has no
TTL for one deduplication, so that job has none, and only the row counts of the two are compared.
"""

import argparse
import json
import random
import re
import subprocess
import tempfile
from pathlib import Path

from billing_job import BIDS_PER_SECOND_AT_SCALE_ONE, BillingJob
from engines import check_output, compute_output_digest, run_flink, run_lockstep, run_reference
from workload_definitions import PROJECT_DIRECTORY

MAX_REFERENCE_BID_COUNT = 20_000_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()), help="for the store and files")
    parser.add_argument("--rate", type=int, default=BIDS_PER_SECOND_AT_SCALE_ONE, help="bids per second of event time")
    parser.add_argument("--seconds", type=int, default=40, help="of event time")
    parser.add_argument("--ttl-seconds", type=int, default=20, help="stands for the workload's hour")
    parser.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    parser.add_argument("--parallelism", type=int, default=8, help="threads")
    parser.add_argument("--memory-limit", default="16GiB", help="of the node")
    parser.add_argument("--flink", action="store_true", help="also run Flink with RocksDB")
    return parser.parse_args()


def write_file_job(binary: Path, job: BillingJob, directory: Path) -> None:
    options = [f"--scale={job.rate / BIDS_PER_SECOND_AT_SCALE_ONE}", f"--seconds={job.seconds}", f"--seed={job.seed}"]
    options += [f"--partitions={job.partition_count}", f"--directory={directory}"]
    subprocess.check_output([binary, "generate", "--billing", *options])
    (directory / "job.sql").write_text(re.sub(r"/\*\+ STATE_TTL.*?\*/", "", job.format_file_sql()))


def main() -> None:
    arguments = parse_arguments()
    binary = arguments.binary.resolve()
    job = BillingJob(arguments.rate, arguments.seconds, arguments.ttl_seconds, arguments.seed)
    million_bids = job.rate * job.seconds / 1e6
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = Path(name)
        if arguments.flink:
            write_file_job(binary, job, directory)
        else:
            (directory / "job.sql").write_text(job.format_generator_sql())
        run = run_lockstep(binary, directory, arguments.parallelism, f"--memory-limit={arguments.memory_limit}")
        spilled_bytes = json.loads((directory / "report.json").read_text())["spilled_bytes"]
        print(
            f"seed {job.seed}: {million_bids / run.wall_seconds:.2f} million bids per second; "
            f"{run.cpu_seconds / million_bids:.2f} CPU-s per million bids, and "
            f"{run.excluded_cpu_seconds / million_bids:.2f} in the generator\n"
            f"peak: {run.peak_open_groups / 1e6:.0f} million keys, {run.peak_state_bytes / 1e9:.1f} GB of state, "
            f"{run.peak_rss_bytes / 1e9:.2f} GB of RSS; {spilled_bytes / 1e9:.1f} GB spilled\n"
            f"{compute_output_digest(directory)}",
            flush=True,
        )
        if job.rate * job.seconds <= MAX_REFERENCE_BID_COUNT:
            run_reference(binary, directory)
            check_output(binary, directory)
        if arguments.flink:
            flink = run_flink(directory, "rocksdb", heap_gib=8)
            queries = json.loads((directory / "report.json").read_text())["queries"]
            print(
                f"Flink: {flink.cpu_seconds / million_bids:.1f} CPU-s per million, "
                f"{flink.cpu_seconds / run.cpu_seconds:.1f} times as much; its row counts {flink.sink_row_counts}, "
                f"Lockstep's { ({query['sink']: query['output_rows'] for query in queries}) }"
            )


if __name__ == "__main__":
    main()
