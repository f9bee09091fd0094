"""Stores of releases 0.1.0 and 0.2.0 that are hard to upgrade, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
.venv/bin/python tests/integration/upgrades/test_upgrade_limits.py X.Y.Z
"""

import contextlib
import json
import sys
import tarfile
import tempfile
import threading
from pathlib import Path
from urllib.parse import quote

import pytest
import recorded_savepoints
from background_process import BackgroundProcess, RunningJob
from delayed_requests import delete_object
from event_jobs import FILE_SOURCE
from fault_proxies import run_s3_proxy
from kafka_jobs import FILE_SINK, format_options, read_file_ids
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from minio_server import MinioServer
from recorded_savepoints import START_MS, TUMBLE, confirm_options, run_until_event
from recorded_upgrades import (
    SESSION_NAMES,
    SINK_PREFIX,
    download_object,
    extract_archive,
    get_archive_path,
    write_input,
    write_nested_sink_job,
    write_time_cast_job,
)
from refusable_jobs import run_for_status, run_unless_refused
from s3_jobs import list_keys
from server_process import wait_until
from sink_file_jobs import upload_object

pytestmark = pytest.mark.xdist_group("upgrade_limits")

EVENT_COUNT = 150_000
FIRST_FILE_EVENT_COUNT = 1000
CAST_MAP = "CAST(MAP['y', height, 'x', width] AS MAP<STRING, BIGINT>)"
# Each has the event time t and one value of the key k.
VIEWS_BY_JOB = {
    "two-files": "SELECT t, MAP['y', height, 'x', width] AS k FROM events",
    "cast-map-key": f"SELECT t, {CAST_MAP} AS k FROM events",
    "map-timestamp": "SELECT t, CAST(times['sent'] AS TIMESTAMP(6)) AS k FROM events",
    "united-map-keys": f"SELECT t, {CAST_MAP} AS k FROM events UNION ALL "
    "SELECT t, MAP['a', ms] FROM events WHERE height = 0",
}
MEMORY_LIMITS_BY_JOB = {"resident-time-cast": "1GiB", "spilled-time-cast": "64KiB", "spilled-session-cast": "64KiB"}


def write_grouping_job(directory, job_name):
    key = "MAP_KEYS(k)[1]" if job_name == "united-map-keys" else "k"
    fields = {"height": 1, "width": 2, "times": {"sent": "2024-01-01 00:00:00.123456"}}
    lines = [json.dumps(fields | {"ms": START_MS + index}) for index in range(EVENT_COUNT)]
    padded_lines = [line + " " * 4000 for line in lines[:FIRST_FILE_EVENT_COUNT]]  # The file takes several reads.
    write_input(directory, [padded_lines, lines[FIRST_FILE_EVENT_COUNT:]])
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (height INT, width INT, times MAP<STRING, TIMESTAMP(3)>, ms BIGINT,
          t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t)
        WITH ({format_options(FILE_SOURCE)});
        CREATE TABLE results (id BIGINT) WITH ({format_options(FILE_SINK)});
        CREATE VIEW keyed AS {VIEWS_BY_JOB[job_name]};
        INSERT INTO results SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE keyed, DESCRIPTOR(t), INTERVAL '1' HOUR))
        GROUP BY window_start, window_end, {key};""")


@pytest.mark.parametrize(
    ("release", "job_name"),
    [
        ("0.1.0", "two-files"),
        ("0.2.0", "two-files"),
        ("0.2.0", "map-timestamp"),
        ("0.1.0", "cast-map-key"),
        ("0.1.0", "map-timestamp"),
        ("0.2.0", "united-map-keys"),
    ],
)
def test_the_upgrade_splits_no_group(release, job_name, tmp_path):
    extract_archive(tmp_path, release, job_name)
    write_grouping_job(tmp_path, job_name)
    if release == "0.1.0":
        confirm_options(tmp_path)
    if run_unless_refused(tmp_path) or job_name == "two-files":
        assert read_file_ids(tmp_path) == [EVENT_COUNT]


@pytest.mark.parametrize("job_name", ["resident-time-cast", "spilled-time-cast", "reloaded-session-cast"])
def test_a_query_that_the_upgrade_replaces_does_not_block_the_others(job_name, tmp_path):
    extract_archive(tmp_path, "0.2.0", job_name)
    write_time_cast_job(tmp_path, recorded_savepoints.SESSION if "session" in job_name else TUMBLE)
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", "--parallelism", 2)
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected", "--parallelism", 2)
    rows, expected_rows = read_committed_rows(tmp_path / "output"), read_committed_rows(tmp_path / "expected")
    assert all(rows[name] == expected_rows[name] for name in SESSION_NAMES)


def test_an_edit_of_a_finished_file_fails_a_later_resume(tmp_path):
    extract_archive(tmp_path, "0.2.0", "two-files")
    write_grouping_job(tmp_path, "two-files")
    first_path, last_path = sorted((tmp_path / "input").iterdir())
    last_text = last_path.read_text()
    last_path.write_text(last_text + "malformed\n")  # Ends the run before the end of the input.
    options = ["--parallelism", 2, "--batch-size", 2, "--checkpoint-interval", "10ms"]
    run_lockstep(tmp_path, "run", "job.sql", *options, expected_status=FAILED_STATUS)
    last_path.write_text(last_text)
    first_path.write_text(first_path.read_text().replace(str(START_MS + 5), str(START_MS + 6)))
    assert "was changed" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr


@pytest.mark.parametrize("published_id", [None, 1, -1])
def test_nested_sinks_lose_no_file_that_the_second_release_began_to_publish(published_id, minio, tmp_path):
    """With `published_id`, that release has also written the file with this row."""
    for key in list_keys(minio, SINK_PREFIX):
        delete_object(minio, quote(key))
    extract_archive(tmp_path, "0.2.0", "nested-sinks")
    write_nested_sink_job(tmp_path)
    for key, content in json.loads((tmp_path / "objects.json").read_text()).items():
        upload_object(minio, key, content)
    prefix = f"{SINK_PREFIX}/dt=monday/part-"
    if published_id:
        job_id = download_object(minio, f"{SINK_PREFIX}/_lockstep/job")
        upload_object(minio, f"{prefix}{job_id}-{1:012}-0-0.json", f'{{"id":{published_id}}}\n')
    barrier = threading.Barrier(2, timeout=10)

    def synchronize_part_files(method, request_path):
        if method == "PUT" and "/part-" in request_path and not published_id:
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait()

    with run_s3_proxy(minio.port, synchronize_part_files) as proxy:
        assert run_for_status(tmp_path, "run", "job.sql", environment=minio.get_environment(proxy.server_port)) == 0
    assert sorted(json.loads(download_object(minio, key))["id"] for key in list_keys(minio, prefix)) == [-1, 1]


def record_nested_sinks(directory):
    """Kills the job while both sinks upload their first part file, and saves the sinks' objects."""
    write_nested_sink_job(directory)
    upload_paths = []

    def block_part_files(method, request_path):
        if method != "PUT" or "/part-" not in request_path:
            return None
        upload_paths.append(request_path)
        return "hang"

    with MinioServer(directory / "minio") as minio, run_s3_proxy(minio.port, block_part_files) as proxy:
        with BackgroundProcess(directory, "run", "job.sql", environment=minio.get_environment(proxy.server_port)):
            wait_until(lambda: len(upload_paths) >= 2, "the uploads of both sinks")
        objects = {key: download_object(minio, key) for key in list_keys(minio, SINK_PREFIX)}
    (directory / "objects.json").write_text(json.dumps(objects))


def record_archive(release, job_name, directory):
    if job_name in VIEWS_BY_JOB:
        write_grouping_job(directory, job_name)
        run_until_event(directory, 2 * FIRST_FILE_EVENT_COUNT)
    elif job_name in MEMORY_LIMITS_BY_JOB:
        write_time_cast_job(directory, recorded_savepoints.SESSION if "session" in job_name else TUMBLE)
        run_until_event(directory, 1000, "--memory-limit", MEMORY_LIMITS_BY_JOB[job_name])
    elif job_name == "reloaded-session-cast":
        extract_archive(directory, release, "spilled-session-cast")
        write_time_cast_job(directory, recorded_savepoints.SESSION)
        options = ["--memory-limit", "1GiB", "--batch-size", 1, "--checkpoint-interval", "10ms"]
        with RunningJob(directory, *options) as job:
            job.wait_for_checkpoints(1)
            assert "Stopped" in job.stop()
    else:
        record_nested_sinks(directory)
    with tarfile.open(get_archive_path(release, job_name), "x:xz") as archive:
        for name in [".lockstep", "output", "objects.json"]:
            if (directory / name).exists():
                archive.add(directory / name, name)


JOB_NAMES_BY_RELEASE = {
    "0.1.0": ["two-files", "cast-map-key", "map-timestamp"],
    "0.2.0": [
        "two-files",
        "map-timestamp",
        "united-map-keys",
        *MEMORY_LIMITS_BY_JOB,
        "reloaded-session-cast",
        "nested-sinks",
    ],
}

if __name__ == "__main__":
    for recorded_job_name in sys.argv[2:] or JOB_NAMES_BY_RELEASE[sys.argv[1]]:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(sys.argv[1], recorded_job_name, Path(temporary_directory))
