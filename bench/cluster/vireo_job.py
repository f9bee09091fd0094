"""Runs the Vireo job from the generator source: on a cluster, or in one process for its expected output."""

import argparse
import json
import re
import subprocess
import time
from pathlib import Path

from machine_records import Record, RecordWriter
from sink_digests import SinkDigests
from store_machine import BUCKET

JOB_PATH = Path(__file__).resolve().parents[2] / "workloads/vireo/job.sql"
FILE_SOURCE = "'connector' = 'filesystem', 'path' = 'input/bid', 'format' = 'json'"
STATUS_PERIOD_SECONDS = 2


def write_job(arguments: argparse.Namespace, output_location: str, is_real_time: bool) -> Path:
    options = {
        "connector": "vireo-generator",
        "scale": arguments.scale,
        "seed": arguments.seed,
        "partitions": arguments.partitions,
        "duration": f"{arguments.seconds} s",
        "real-time": str(is_real_time).lower(),
    }
    source = ", ".join(f"'{name}' = '{value}'" for name, value in options.items())
    path: Path = arguments.records / "job.sql"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(JOB_PATH.read_text().replace(FILE_SOURCE, source).replace("'output/", f"'{output_location}/"))
    return path


def read_status(binary: Path, store: str) -> Record:
    """Returns a cluster without nodes while there is no leader."""
    command = [str(binary), "status", "--json", "--store", store]
    result = subprocess.run(command, capture_output=True, check=False)
    status: Record = json.loads(result.stdout) if result.stdout else {"nodes": [], "jobs": []}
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
    is_submitted = False
    while True:
        status = read_status(arguments.binary, store)
        record_status(records, status)
        if any(job["state"] in {"finished", "failed", "stopped"} for job in status["jobs"]):
            return
        if not is_submitted and len(status["nodes"]) >= arguments.node_count:
            command = [arguments.binary, "submit", job_path, "--store", store]
            is_submitted = subprocess.run(command, check=False).returncode == 0
            records.write("submit", scale=arguments.scale, seconds=arguments.seconds)
        time.sleep(STATUS_PERIOD_SECONDS)


def digest_files(directory: Path, digests: SinkDigests) -> None:
    """Deletes the files that it has read, because the output of a large run does not fit on a disk."""
    for path in directory.glob("*/part-*"):
        digests.add_file(path.parent.name, path.read_bytes())
        path.unlink()


def run_and_digest(command: list[str | Path], directory: Path, digests: SinkDigests) -> None:
    with subprocess.Popen(command, cwd=directory) as process:
        while process.poll() is None:
            time.sleep(1)
            digest_files(directory / "output", digests)
    if process.returncode != 0:
        raise SystemExit(f"lockstep exited with status {process.returncode}")
    digest_files(directory / "output", digests)


def compute_sample_digests(arguments: argparse.Namespace) -> dict[str, list[int]]:
    binary = arguments.binary.resolve()
    options = [f"--{name}={getattr(arguments, name)}" for name in ["scale", "seed", "seconds", "partitions", "sample"]]
    subprocess.run([binary, "generate", "--directory", arguments.directory, *options], check=True)
    sinks = re.findall(r"CREATE TABLE (\w+) \(window_start.*(?:user_id|bidder_id)", JOB_PATH.read_text())
    command = [binary, "reference", JOB_PATH, *(f"--sink={sink}" for sink in sinks), *arguments.run_options]
    digests = SinkDigests(arguments.sample)
    run_and_digest(command, arguments.directory, digests)
    print(f"the sample has {len(digests.sampled_keys)} keys")
    return {sink: digest for sink, digest in digests.sinks.items() if sink.endswith(" sample")}


def compute_expected_digests(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True)
    job_path = write_job(arguments, "output", is_real_time=False).resolve()
    if arguments.sample:
        name, sinks = "sample", compute_sample_digests(arguments)
    else:
        name = "reference" if arguments.reference else "run"
        digests = SinkDigests()
        command = [arguments.binary.resolve(), name, job_path, *arguments.run_options]
        run_and_digest(command, arguments.directory, digests)
        sinks = digests.sinks
    (arguments.records / f"expected-{name}.json").write_text(json.dumps(sinks))
