"""Runs the Vireo job from the generator source: on a cluster, or in one process for its expected output."""

import argparse
import functools
import json
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from datetime import datetime
from pathlib import Path

from kafka_output import FILE_SOURCE_OPTIONS, VIREO_JOB, WATERMARK_DELAY_MS, build_shard_job, build_sink_options
from machine_records import Record, RecordWriter
from sink_digests import SinkDigests
from store_machine import BUCKET

STATUS_PERIOD_SECONDS = 0.5
DIGEST_PROCESS_COUNT = 3


def write_job(arguments: argparse.Namespace, output_location: str, is_real_time: bool) -> Path:
    options = {
        "connector": "vireo-generator",
        "scale": arguments.scale,
        "seed": arguments.seed,
        "partitions": arguments.partitions,
        "duration": f"{arguments.seconds} s",
        "real-time": str(is_real_time).lower(),
        "scan.order": "append",
    }
    source = ", ".join(f"'{name}' = '{value}'" for name, value in options.items())
    path: Path = arguments.records / "job.sql"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(VIREO_JOB.replace(FILE_SOURCE_OPTIONS, source).replace("'output/", f"'{output_location}/"))
    return path


def generate_files(arguments: argparse.Namespace, directory: Path, *extra_options: str) -> None:
    options = [f"--{name}={getattr(arguments, name)}" for name in ["scale", "seed", "seconds", "partitions"]]
    subprocess.run([arguments.binary, "generate", f"--directory={directory}", *options, *extra_options], check=True)


def list_watermark_changes(arguments: argparse.Namespace) -> list[tuple[int, int]]:
    """Returns each arrival time at which the nearly idle partitions raise the table's watermark, with the new value."""
    watermarks = dict.fromkeys(range(63, arguments.partitions, 64), 0)
    with tempfile.TemporaryDirectory() as directory:
        generate_files(arguments, Path(directory), "--archive", f"--only-partitions={','.join(map(str, watermarks))}")
        bids = [
            (bid["append_time"], partition, round(datetime.fromisoformat(f"{bid['event_time']}Z").timestamp() * 1000))
            for partition, path in zip(watermarks, sorted(Path(directory).glob("input/bid/*")), strict=True)
            for bid in map(json.loads, path.read_text().splitlines())
        ]
    arrival_times_ms: dict[int, int] = {}
    for arrival_time_ms, partition, event_time_ms in sorted(bids):
        watermarks[partition] = max(watermarks[partition], event_time_ms - WATERMARK_DELAY_MS)
        arrival_times_ms.setdefault(min(watermarks.values()), arrival_time_ms)
    return [(time_ms, watermark) for watermark, time_ms in arrival_times_ms.items() if watermark]


def read_status(binary: Path, store: str) -> Record:
    """Returns a cluster without nodes while no leader responds."""
    command = [str(binary), "status", "--json", "--store", store]
    status: Record = {"nodes": [], "jobs": []}
    with suppress(subprocess.TimeoutExpired, json.JSONDecodeError):
        status = json.loads(subprocess.run(command, capture_output=True, check=False, timeout=3).stdout)
    return status


def record_status(records: RecordWriter, status: Record) -> None:
    job = status["jobs"][0] if status["jobs"] else {}
    attempt = job.get("attempt") or {}
    records.write(
        "status",
        node_count=len(status["nodes"]),
        watermark=min((query.get("complete_watermark") or 0 for query in job.get("queries", [])), default=0),
        open_groups=attempt.get("open_groups", 0),
        **{name: job.get(name) for name in ["state", "error", "input_events", "late_rows"]},
    )


def run_job(arguments: argparse.Namespace) -> None:
    store = f"s3://{BUCKET}/{arguments.name}/store"
    job_path = write_job(arguments, f"s3://{BUCKET}/{arguments.name}/output", not arguments.backlog)
    records = RecordWriter(arguments.records / "job.jsonl")
    is_submitted = arguments.start_at is not None
    records.write(
        "stream",
        **{name: getattr(arguments, name) for name in ["scale", "seconds", "backlog", "start_at"]},
        watermark_changes=[] if arguments.backlog or is_submitted else list_watermark_changes(arguments),
    )
    while True:
        status = read_status(arguments.binary, store)
        record_status(records, status)
        if any(job["state"] in {"finished", "failed", "stopped"} for job in status["jobs"]):
            return
        if not is_submitted and len(status["nodes"]) >= arguments.node_count:
            command = [arguments.binary, "submit", job_path, "--store", store, *arguments.submit_options]
            is_submitted = subprocess.run(command, check=False).returncode == 0
        time.sleep(STATUS_PERIOD_SECONDS)


def digest_file(sample_divisor: int, path: Path) -> SinkDigests:
    """Deletes the file, because the output of a large run does not fit on a disk."""
    digests = SinkDigests(sample_divisor)
    digests.add_file(path.parent.name, path.read_bytes())
    path.unlink()
    return digests


def run_and_digest(command: list[str | Path], directory: Path, sample_divisor: int = 0) -> SinkDigests:
    digests = SinkDigests()
    with ProcessPoolExecutor(DIGEST_PROCESS_COUNT) as executor, subprocess.Popen(command, cwd=directory) as process:
        is_running = True
        while is_running:
            time.sleep(1)
            is_running = process.poll() is None
            paths = directory.glob("output/*/part-*")
            for result in executor.map(functools.partial(digest_file, sample_divisor), paths):
                digests.add_digests(result)
    if process.returncode != 0:
        raise SystemExit(f"lockstep exited with status {process.returncode}")
    return digests


def compute_sample_digests(arguments: argparse.Namespace) -> dict[str, list[int]]:
    generate_files(arguments, arguments.directory, f"--sample={arguments.sample}", "--shards=1")
    digests = SinkDigests()
    for shard_name, key_column in [("users-0", "user_id"), ("bidders-0", "bidder_id")]:
        (arguments.directory / shard_name / "job.sql").write_text(build_shard_job())
        options = [*build_sink_options(key_column), *arguments.run_options]
        command = [arguments.binary.resolve(), "reference", "job.sql", *options]
        digests.add_digests(run_and_digest(command, arguments.directory / shard_name, arguments.sample))
    print(f"the sample has {len(digests.sampled_keys)} keys")
    return {sink: digest for sink, digest in digests.sinks.items() if sink.endswith(" sample")}


def compute_expected_digests(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True)
    job_path = write_job(arguments, "output", is_real_time=False).resolve()
    if arguments.sample:
        name, sinks = "sample", compute_sample_digests(arguments)
    else:
        name = "reference" if arguments.reference else "run"
        command = [arguments.binary.resolve(), name, job_path, *arguments.run_options]
        sinks = run_and_digest(command, arguments.directory).sinks
    (arguments.records / f"expected-{name}.json").write_text(json.dumps(sinks))
