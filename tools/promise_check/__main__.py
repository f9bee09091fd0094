"""Checks Lockstep's promises from outside while nodes fail. See docs/promises.md."""

import argparse
import dataclasses
import json
import random
import sys
from pathlib import Path

from workload_definitions import PROJECT_DIRECTORY

from .expected_output import select_reference_sinks, write_expected_output, write_input_files
from .record import load_run, load_settings
from .recording import record_run
from .report import check_record
from .sink_loading import load_sink
from .workload import WORKLOADS


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.promise_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    formatter = argparse.ArgumentDefaultsHelpFormatter
    record = commands.add_parser("record", help="run the job on a cluster and record it", formatter_class=formatter)
    check = commands.add_parser("check", help="check a record; exit status 1 on a violation", formatter_class=formatter)
    for command in (record, check):
        command.add_argument("directory", type=parse_path, help="the record's directory")
        command.add_argument("--binary", type=parse_path, default=PROJECT_DIRECTORY / "build/lockstep", help="lockstep")
    record.add_argument("--kafka", required=True, help="the brokers, as HOST:PORT")
    record.add_argument("--store", required=True, help="s3://BUCKET/PREFIX of a running cluster without jobs")
    record.add_argument("--postgres", default="", help="HOST:PORT/DATABASE for some sinks; needs PGUSER and PGPASSWORD")
    record.add_argument("--workload", choices=WORKLOADS, default="vireo", help="the job")
    record.set_defaults(edit_count=0)
    record.add_argument("--topic-prefix", default="check.", help="the start of the names of the topics to create")
    record.add_argument("--rate", type=int, default=200_000, help="events per second")
    record.add_argument("--seconds", type=int, default=100, help="the length of the stream")
    record.add_argument("--partitions", dest="partition_count", type=int, default=256, help="every 64th is sparse")
    record.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    record.add_argument("--preparation-seconds", type=int, default=25, help="the time until the first bid")
    record.add_argument("--checkpoint-interval-ms", type=int, default=10_000, help="the time between checkpoints")
    record.add_argument("--idle-timeout-ms", type=int, default=0, help="the source's idle timeout; 0: a bounded job")
    check.add_argument(
        "--reference-sinks",
        nargs="+",
        metavar="SINK",
        help="the sinks that the reference computes, instead of all or, above 20 million events, a sample",
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "record":
        record_run(arguments)
        return 0
    write_input_files(arguments.binary, arguments.directory, load_settings(arguments.directory))
    run = load_run(arguments.directory)
    reference_sinks = arguments.reference_sinks or select_reference_sinks(run.settings)
    write_expected_output(arguments.binary, arguments.directory, run, reference_sinks)
    sink_names = WORKLOADS[run.settings.workload].list_sinks(run.settings.edit_count)
    report = check_record(run, (load_sink(arguments.directory, run, name) for name in sink_names))
    settings = dataclasses.asdict(run.settings) | {"reference_sinks": reference_sinks}
    print(json.dumps(settings | dataclasses.asdict(report), indent=2))
    return 1 if report.get_failed_checks() else 0


if __name__ == "__main__":
    sys.exit(main())
