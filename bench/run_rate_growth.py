#!/usr/bin/env python3
"""Measures Vireo's CPU per event on a local cluster at several event rates, with the same keys.

It reads the generator source, whose CPU time it subtracts. Run it with PYTHONPATH=tools/servers.
"""

import argparse
import json
import random
import re
import tempfile
from pathlib import Path

from engines import measure_process
from kafka_output import SINK_NAMES, Output, Stream, check_output, digest_output
from run_kafka_job import MAX_WATERMARK, PARTITION_COUNT
from workload_definitions import PROJECT_DIRECTORY


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--rate", type=int, default=2_000_000, help="events per second, which sets the number of keys")
    parser.add_argument("--factors", type=int, nargs="+", default=[1, 10], help="the multiples of the rate to run")
    parser.add_argument("--seconds", type=int, default=45, help="the length of the stream")
    parser.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    parser.add_argument("--nodes", type=int, default=8, help="the number of Lockstep nodes")
    parser.add_argument("--parallelism", type=int, default=4, help="threads per node")
    parser.add_argument("--no-check", action="store_true", help="do not check the output")
    return parser.parse_args()


def measure_stream(arguments: argparse.Namespace, directory: Path, stream: Stream) -> None:
    binary = arguments.binary.resolve()
    (directory / "job.sql").write_text(stream.build_generator_job("append"))
    options = f"--nodes={arguments.nodes} --parallelism={arguments.parallelism} --report=report.json --log-level=info"
    with digest_output(directory, stream, "directory", str(directory / "output")):
        _, log = measure_process([str(binary), "run", "job.sql", *options.split()], directory)
    report = json.loads((directory / "report.json").read_text())
    generator_seconds = sum(map(float, re.findall(r"used ([\d.]+) CPU-seconds", log)))
    million_events = report["input_events"] / 1e6
    print(
        f"seed {stream.seed}, {stream.rate * stream.rate_factor} events per second of event time: "
        f"{(report['cpu_seconds'] - generator_seconds) / million_events:.3f} CPU-s per million events, "
        f"and {generator_seconds / million_events:.3f} for the generator; {report['peak_open_groups']} groups; "
        f"{million_events / report['wall_seconds']:.1f} million events per second of wall time",
        flush=True,
    )
    if not arguments.no_check:
        check_output(binary, directory, stream, Output(directory), dict.fromkeys(SINK_NAMES, MAX_WATERMARK), [], 0)


def main() -> None:
    arguments = parse_arguments()
    for factor in arguments.factors:
        with tempfile.TemporaryDirectory(prefix="lockstep-bench-") as directory:
            stream = Stream(arguments.rate, arguments.seconds, arguments.seed, PARTITION_COUNT, factor)
            measure_stream(arguments, Path(directory), stream)


if __name__ == "__main__":
    main()
