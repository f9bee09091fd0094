"""Stores of release 0.2.0 with DECIMAL sums whose values no fix has changed, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_second_release_decimal_sums.py
"""

import json
import os
import subprocess
import tarfile
import tempfile
from decimal import Decimal
from pathlib import Path

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import format_options
from lockstep_command import read_committed_rows, run_lockstep
from recorded_savepoints import SAVEPOINT_DIRECTORY, START_MS, get_file_sink, run_until_event

EVENT_COUNT = 150_000
STOP_EVENT_COUNT = 300


def format_hourly_sum(argument):
    return (
        f"SELECT account, window_time AS t, SUM({argument}) AS charge "
        "FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' HOUR)) "
        "GROUP BY window_start, window_end, window_time, account"
    )


# For each job: the input of a daily sum, which charges 1.00 for each event.
CHARGES_BY_JOB = {
    "case": format_hourly_sum("CASE WHEN region = 'EU' THEN price ELSE 0 END"),
    "if": format_hourly_sum("IF(region = 'EU', price, 0)"),
    "wide-if": format_hourly_sum("IF(region = 'EU', price * price, 0)"),
    "truncate": format_hourly_sum("TRUNCATE(price * quantity, 2)"),
    "over": "SELECT account, t, price * LEAST(quantity, SUM(quantity) OVER (PARTITION BY account ORDER BY t)) "
    "AS charge FROM events",
}


def write_job(directory, job_name):
    events = (
        {"account": 1, "region": "EU", "price": 1, "quantity": 1, "ms": START_MS + index}
        for index in range(EVENT_COUNT)
    )
    write_partitions(directory / "input", [map(json.dumps, events)])
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))
    (directory / "job.sql").write_text(
        "CREATE TABLE events (account BIGINT, region STRING, price DECIMAL(19, 4) NOT NULL, quantity INT NOT NULL, "
        "rate DECIMAL(10, 6), ms BIGINT, t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t) "
        f"WITH ({format_options(FILE_SOURCE)});\n"
        f"CREATE TABLE totals (total DECIMAL(38, 2)) WITH ({format_options(get_file_sink('totals'))});\n"
        f"CREATE VIEW charges AS {CHARGES_BY_JOB[job_name]};\n"
        "INSERT INTO totals SELECT SUM(charge) FROM TABLE(TUMBLE(TABLE charges, DESCRIPTOR(t), INTERVAL '1' DAY)) "
        "GROUP BY window_start, window_end, account"
    )


def get_archive_path(job_name):
    return SAVEPOINT_DIRECTORY / f"identity-0.2.0-decimal-sum-{job_name}.tar.xz"


@pytest.mark.parametrize("job_name", CHARGES_BY_JOB)
def test_unchanged_decimal_sum_resumes(job_name, tmp_path):
    subprocess.run(["tar", "--extract", "--file", get_archive_path(job_name)], cwd=tmp_path, check=True)
    write_job(tmp_path, job_name)
    run_lockstep(tmp_path, "run", "job.sql")
    assert [Decimal(row.decode()) for row in read_committed_rows(tmp_path / "output")["totals"]] == [EVENT_COUNT]


def record_archive(job_name, directory):
    write_job(directory, job_name)
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(get_archive_path(job_name), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    for recorded_job_name in CHARGES_BY_JOB:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(recorded_job_name, Path(temporary_directory))
