"""Stores of release 0.2.0 with an aggregate of a key in a reference subtree, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_second_release_key_averages.py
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
from lockstep_command import read_committed_rows, run_lockstep
from recorded_map_casts import get_archive_path
from recorded_savepoints import START_MS, get_file_sink, run_until_event

EVENT_COUNT = 30_000
STOP_EVENT_COUNT = 300
FUNCTIONS_BY_JOB = {"maximum-of-key": "MAX", "average-of-key": "AVG"}


def write_job(directory, job_name):
    events = ({"id": index, "ms": START_MS + index} for index in range(EVENT_COUNT))
    write_partitions(directory / "input", [map(json.dumps, events)])
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))
    windows = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND))"
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (
          id BIGINT, ms BIGINT, t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t
        ) WITH ({format_options(FILE_SOURCE)});
        CREATE TABLE versions (PRIMARY KEY (id) NOT ENFORCED) LIKE events;
        CREATE TABLE results (id BIGINT) WITH ({format_options(get_file_sink("results"))});
        CREATE VIEW totals AS
        SELECT id, {FUNCTIONS_BY_JOB[job_name]}(id) AS statistic, COUNT(id) AS n, window_start, window_end, window_time
        FROM {windows} GROUP BY id, window_start, window_end, window_time;
        CREATE VIEW joined AS SELECT l.id, statistic, n, l.window_time AS t
        FROM totals l JOIN (SELECT * FROM {windows}) r
        ON l.window_start = r.window_start AND l.window_end = r.window_end AND l.id = r.id;
        INSERT INTO results SELECT statistic FROM joined l JOIN versions FOR SYSTEM_TIME AS OF l.t r ON l.id = r.id""")


@pytest.mark.parametrize("job_name", FUNCTIONS_BY_JOB)
def test_an_unchanged_reference_subtree_resumes(job_name, tmp_path):
    subprocess.run(["tar", "--extract", "--file", get_archive_path(job_name)], cwd=tmp_path, check=True)
    write_job(tmp_path, job_name)
    run_until_event(tmp_path, 10 * STOP_EVENT_COUNT)
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1, "--nodes", 2)
    run_lockstep(tmp_path, "verify", "job.sql")
    assert sorted(map(int, read_committed_rows(tmp_path / "output")["results"])) == list(range(EVENT_COUNT))


def record_archive(job_name, directory):
    write_job(directory, job_name)
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(get_archive_path(job_name), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    for recorded_job_name in FUNCTIONS_BY_JOB:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(recorded_job_name, Path(temporary_directory))
