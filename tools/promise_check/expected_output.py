"""Computes the rows that a record must contain, from the stream's seed and the job's overrides."""

import dataclasses
import json
import os
import random
import re
import shutil
import subprocess
import zlib
from datetime import UTC, datetime
from pathlib import Path

from kafka_output import MAX_REFERENCE_EVENT_COUNT, build_archive_job

from .record import RunRecord, Settings, read_lines
from .workload import WORKLOADS

SAMPLED_SINK_COUNT = 8


def build_generate_command(binary: Path, settings: Settings) -> list[str]:
    start_time = datetime.fromtimestamp(settings.start_time // 1000, UTC)
    options = f"--rate={settings.rate} --seconds={settings.seconds} --seed={settings.seed}"
    options += f" --partitions={settings.partition_count}" + (" --billing" if settings.workload == "billing" else "")
    return [str(binary), "generate", *options.split(), f"--start-time={start_time:%Y-%m-%d %H:%M:%S}"]


def list_input_files(directory: Path, settings: Settings) -> list[Path]:
    """Returns one for each partition of the record."""
    table_names = WORKLOADS[settings.workload].table_names
    return [path for name in table_names for path in sorted((directory / "input" / name).iterdir())]


def write_input_files(binary: Path, directory: Path, settings: Settings) -> None:
    """Writes the stream to directory/input, unless an earlier call has."""
    checksums_path = directory / "input_checksums.json"
    if not checksums_path.exists():
        generate = [*build_generate_command(binary, settings), f"--directory={directory}"]
        subprocess.run(generate, check=True, stdout=subprocess.DEVNULL)
        checksums = [zlib.crc32(path.read_bytes()) for path in list_input_files(directory, settings)]
        checksums_path.write_text(json.dumps(checksums))


def write_archive(directory: Path, settings: Settings) -> None:
    """Copies directory/input to directory/archive, with the timestamps that the broker assigned."""
    for index, path in enumerate(list_input_files(directory, settings)):
        # The recorder writes a timestamp only where it changes.
        timestamps = dict(line.split() for line in read_lines(directory / f"sent/timestamps-{index}"))
        timestamp = "null"
        archive_path = directory / "archive" / path.parent.name / path.name
        archive_path.parent.mkdir(parents=True, exist_ok=True)
        with path.open() as bids, archive_path.open("w") as archive:
            for offset, bid in enumerate(bids):
                timestamp = timestamps.get(str(offset), timestamp)
                archive.write(f'{{"append_time":{timestamp},{bid[1:]}')


def build_reference_job(settings: Settings) -> str:
    return build_archive_job("archive", WORKLOADS[settings.workload].build_reference_sql(settings.edit_count))


def list_expected_sinks(settings: Settings) -> list[str]:
    return re.findall(r"'output/(\w+)'", build_reference_job(settings))


def select_reference_sinks(settings: Settings) -> list[str]:
    """Returns all sinks for a stream of up to MAX_REFERENCE_EVENT_COUNT events, and otherwise a seeded sample."""
    if settings.rate * settings.seconds <= MAX_REFERENCE_EVENT_COUNT:
        return list_expected_sinks(settings)
    return sorted(random.Random(settings.seed).sample(list_expected_sinks(settings), SAMPLED_SINK_COUNT))


def write_expected_output(binary: Path, directory: Path, run: RunRecord, reference_sinks: list[str]) -> None:
    """Writes directory/expected, unless an earlier call has.

    The rows of the sinks outside `reference_sinks` are those of a run on one node without faults.
    """
    if (directory / "reference.json").exists():
        return
    write_archive(directory, run.settings)
    (directory / "job.sql").write_text(build_reference_job(run.settings))
    with (directory / "replay.jsonl").open("w") as file:
        for name, table in zip(WORKLOADS[run.settings.workload].table_names, run.split_tables(), strict=True):
            for override in table.overrides:
                print(json.dumps({"table": name, **dataclasses.asdict(override)}), file=file)
    options = ["job.sql", "--overrides=replay.jsonl", f"--parallelism={len(os.sched_getaffinity(0))}"]
    if native_sinks := set(list_expected_sinks(run.settings)) - set(reference_sinks):
        subprocess.run([binary, "run", *options], cwd=directory, check=True, stdout=subprocess.DEVNULL)
        for sink in native_sinks:
            shutil.copytree(directory / "output" / sink, directory / "expected" / sink, dirs_exist_ok=True)
    options += [
        "--output-directory=expected",
        "--report=reference.json",
        *(f"--sink={name}" for name in reference_sinks),
    ]
    subprocess.run([binary, "reference", *options], cwd=directory, check=True)
