"""Computes the rows that a record must contain, from the stream's seed and the job's overrides."""

import dataclasses
import json
import os
import random
import shutil
import subprocess
import zlib
from datetime import UTC, datetime
from pathlib import Path

from kafka_output import MAX_REFERENCE_EVENT_COUNT, SINK_NAMES, build_archive_job

from .record import Override, Settings, read_lines

SAMPLED_SINK_COUNT = 8


def build_generate_command(binary: Path, settings: Settings) -> list[str]:
    start_time = datetime.fromtimestamp(settings.start_time // 1000, UTC)
    options = f"--rate={settings.rate} --seconds={settings.seconds} --seed={settings.seed}"
    options += f" --partitions={settings.partition_count}"
    return [str(binary), "generate", *options.split(), f"--start-time={start_time:%Y-%m-%d %H:%M:%S}"]


def write_input_files(binary: Path, directory: Path, settings: Settings) -> None:
    """Writes the stream to directory/input, unless an earlier call has."""
    checksums_path = directory / "input_checksums.json"
    if not checksums_path.exists():
        generate = [*build_generate_command(binary, settings), f"--directory={directory}"]
        subprocess.run(generate, check=True, stdout=subprocess.DEVNULL)
        checksums = [zlib.crc32(path.read_bytes()) for path in sorted((directory / "input/bid").iterdir())]
        checksums_path.write_text(json.dumps(checksums))


def write_archive(directory: Path) -> None:
    """Copies directory/input/bid to directory/archive, with the timestamps that the broker assigned."""
    (directory / "archive").mkdir(exist_ok=True)
    for index, path in enumerate(sorted((directory / "input/bid").iterdir())):
        # The recorder writes a timestamp only where it changes.
        timestamps = dict(line.split() for line in read_lines(directory / f"sent/timestamps-{index}"))
        timestamp = "null"
        with path.open() as bids, (directory / "archive" / path.name).open("w") as archive:
            for offset, bid in enumerate(bids):
                timestamp = timestamps.get(str(offset), timestamp)
                archive.write(f'{{"append_time":{timestamp},{bid[1:]}')


def select_reference_sinks(settings: Settings) -> list[str]:
    """Returns all sinks for a stream of up to MAX_REFERENCE_EVENT_COUNT events, and otherwise a seeded sample."""
    if settings.rate * settings.seconds <= MAX_REFERENCE_EVENT_COUNT:
        return SINK_NAMES
    return sorted(random.Random(settings.seed).sample(SINK_NAMES, SAMPLED_SINK_COUNT))


def write_expected_output(binary: Path, directory: Path, overrides: list[Override], reference_sinks: list[str]) -> None:
    """Writes directory/expected, unless an earlier call has.

    The rows of the sinks outside `reference_sinks` are those of a run on one node without faults.
    """
    if (directory / "reference.json").exists():
        return
    write_archive(directory)
    (directory / "job.sql").write_text(build_archive_job("archive"))
    replayed_overrides = [{"table": "bid", **dataclasses.asdict(override)} for override in overrides]
    (directory / "replay.jsonl").write_text("".join(json.dumps(override) + "\n" for override in replayed_overrides))
    options = ["job.sql", "--overrides=replay.jsonl", f"--parallelism={len(os.sched_getaffinity(0))}"]
    if native_sinks := set(SINK_NAMES) - set(reference_sinks):
        subprocess.run([binary, "run", *options], cwd=directory, check=True, stdout=subprocess.DEVNULL)
        for sink in native_sinks:
            shutil.copytree(directory / "output" / sink, directory / "expected" / sink, dirs_exist_ok=True)
    options += [
        "--output-directory=expected",
        "--report=reference.json",
        *(f"--sink={name}" for name in reference_sinks),
    ]
    subprocess.run([binary, "reference", *options], cwd=directory, check=True)
