"""Stores of release 0.2.0 with window aggregates whose values no fix has changed, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_second_release_aggregates.py
"""

import json
import os
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import format_options
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_savepoints import SAVEPOINT_DIRECTORY, START_MS, get_file_sink, run_until_event

EVENT_COUNT = 150_000
STOP_EVENT_COUNT = 300
# For each job: a floating-point aggregate, one that counts every event, and the grouping key.
TERMS_BY_JOB = {
    "variance-and-case": ("STDDEV_SAMP(latency)", "SUM(CASE WHEN status >= 500 THEN 1 ELSE 0 END)", "host"),
    "variance-and-if": ("STDDEV_SAMP(latency)", "SUM(IF(status >= 500, 1, 0))", "host"),
    "variance-and-count": ("STDDEV_SAMP(latency)", "COUNT(UPPER(url))", "host"),
    "varchar-rollup": ("MAX(latency)", "COUNT(*)", "ROLLUP (host)"),
}
# Release 0.2.0 truncated a key that exceeds its declared length for the sink, and Flink does not.
OPTIONS_BY_JOB = {"varchar-rollup": ["--allow-changes"]}


def write_job(directory, job_name):
    events = (
        {"host": "a", "url": "/", "status": 500, "latency": index % 7, "ms": START_MS + index}
        for index in range(EVENT_COUNT)
    )
    write_partitions(directory / "input", [map(json.dumps, events)])
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))
    statistic, count, key = TERMS_BY_JOB[job_name]
    (directory / "job.sql").write_text(
        "CREATE TABLE events (host VARCHAR(20), url STRING NOT NULL, status INT, latency DOUBLE, ms BIGINT, "
        "t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t) "
        f"WITH ({format_options(FILE_SOURCE)});\n"
        "CREATE TABLE totals (row_count BIGINT, host VARCHAR(20), statistic DOUBLE) "
        f"WITH ({format_options(get_file_sink('totals'))});\n"
        f"INSERT INTO totals SELECT {count}, host, {statistic} "
        f"FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, {key}"
    )


def get_archive_path(job_name):
    return SAVEPOINT_DIRECTORY / f"identity-0.2.0-{job_name}.tar.xz"


@pytest.mark.parametrize("job_name", TERMS_BY_JOB)
def test_unchanged_aggregate_resumes(job_name, tmp_path):
    subprocess.run(["tar", "--extract", "--file", get_archive_path(job_name)], cwd=tmp_path, check=True)
    write_job(tmp_path, job_name)
    if job_name in OPTIONS_BY_JOB:
        assert "--allow-changes" in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    run_lockstep(tmp_path, "run", "job.sql", *OPTIONS_BY_JOB.get(job_name, []))
    assert {int(row.split(b",")[0]) for row in read_committed_rows(tmp_path / "output")["totals"]} == {EVENT_COUNT}


def record_archive(job_name, directory):
    write_job(directory, job_name)
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(get_archive_path(job_name), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    for recorded_job_name in TERMS_BY_JOB:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(recorded_job_name, Path(temporary_directory))
