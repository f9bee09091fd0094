"""Stores of release 0.1.0 whose queries are hard to recognize, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_first_release_identity.py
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
from recorded_savepoints import (
    OPTIONS_CONFIRMATION,
    SAVEPOINT_DIRECTORY,
    START_MS,
    confirm_options,
    get_file_sink,
    run_until_event,
)

EVENT_COUNT = 150_000
STOP_EVENT_COUNT = 300
COLUMNS = (
    "`user.id` STRING, `user` ROW<id STRING>, price DOUBLE, ms BIGINT, "
    "t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t"
)
SUMS = "COUNT(*), SUM(price)"
# For each sink: a view with the event time t, the key by which it is grouped, and the aggregates.
QUERIES_BY_JOB = {
    "zero-filter": {"totals": ("SELECT `user.id`, -price AS price, t FROM events WHERE price = 0", "`user.id`", SUMS)},
    "uncertain-zero": {"totals": ("SELECT * FROM events WHERE price = 0 AND price < 5", "`user.id`", SUMS)},
    "similar-keys": {
        "flat": ("SELECT * FROM events", "`user.id`", "COUNT(*), 0"),
        "nested": ("SELECT events.`user`.id AS k, t FROM events", "k", "COUNT(*), 0"),
    },
    "plain": {"totals": ("SELECT * FROM events", "`user.id`", SUMS)},
}


def write_job(directory, job_name):
    events = (
        {"user.id": "flat", "user": {"id": f"nested-{index % 2}"}, "price": index % 3, "ms": START_MS + index}
        for index in range(EVENT_COUNT)
    )
    write_partitions(directory / "input", [map(json.dumps, events)])
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))
    statements = [f"CREATE TABLE events ({COLUMNS}) WITH ({format_options(FILE_SOURCE)})"]
    for name, (view, key, aggregates) in QUERIES_BY_JOB[job_name].items():
        options = format_options(get_file_sink(name))
        statements += [
            f"CREATE TABLE {name} (k STRING, row_count BIGINT, total DOUBLE) WITH ({options})",
            f"CREATE VIEW {name}_input AS {view}",
            f"INSERT INTO {name} SELECT {key}, {aggregates} FROM TABLE(TUMBLE(TABLE {name}_input, "
            f"DESCRIPTOR(t), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, {key}",
        ]
    (directory / "job.sql").write_text(";\n".join(statements))


def get_archive_path(job_name):
    return SAVEPOINT_DIRECTORY / f"identity-0.1.0-{job_name}.tar.xz"


def restore_job(directory, job_name):
    subprocess.run(["tar", "--extract", "--file", get_archive_path(job_name)], cwd=directory, check=True)
    write_job(directory, job_name)
    confirm_options(directory)


@pytest.mark.parametrize("job_name", ["plain", "zero-filter", "uncertain-zero"])
def test_unchanged_job_resumes(job_name, tmp_path):
    restore_job(tmp_path, job_name)
    run_lockstep(tmp_path, "run", "job.sql")
    [row] = read_committed_rows(tmp_path / "output")["totals"]
    assert int(row.split(b",")[1]) == (EVENT_COUNT if job_name == "plain" else EVENT_COUNT // 3)


def test_successor_inherits_the_state(tmp_path):
    restore_job(tmp_path, "plain")
    run_lockstep(tmp_path, "run", "job.sql", "--store", "successor", "--predecessor", ".lockstep")
    [row] = read_committed_rows(tmp_path / "output")["totals"]
    assert int(row.split(b",")[1]) == EVENT_COUNT
    assert "is retired" in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr


def test_query_does_not_adopt_the_state_of_another_key(tmp_path):
    restore_job(tmp_path, "similar-keys")
    refusal = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert "grouped the query of 'nested' by another field" in refusal
    assert not read_committed_rows(tmp_path / "output").get("nested")
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")
    rows = read_committed_rows(tmp_path / "output")
    assert (int(rows["flat"][0].split(b",")[1]), rows.get("nested", [])) == (EVENT_COUNT, [])


def test_unsaved_options_are_confirmed_once(tmp_path):
    restore_job(tmp_path, "plain")
    job_path = tmp_path / "job.sql"
    sql = job_path.read_text().removeprefix(OPTIONS_CONFIRMATION)
    edited_sql = sql.replace("'csv'", "'csv', 'csv.field-delimiter' = '|'")
    job_path.write_text(edited_sql)
    for flags in [[], ["--allow-changes"], ["--dry-run"]]:
        refusal = run_lockstep(tmp_path, "run", "job.sql", *flags, expected_status=REFUSED_STATUS).stderr
        assert OPTIONS_CONFIRMATION.rstrip(";") in refusal
    job_path.write_text(sql)
    confirm_options(tmp_path)
    run_until_event(tmp_path, 10 * STOP_EVENT_COUNT)

    job_path.write_text(edited_sql)
    confirm_options(tmp_path)
    refusal = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert "'csv.field-delimiter' of table 'totals' has changed" in refusal
    job_path.write_text(sql)
    run_lockstep(tmp_path, "run", "job.sql")
    [row] = read_committed_rows(tmp_path / "output")["totals"]
    assert int(row.split(b",")[1]) == EVENT_COUNT


def record_archive(job_name, directory):
    write_job(directory, job_name)
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(get_archive_path(job_name), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    for recorded_job_name in QUERIES_BY_JOB:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(recorded_job_name, Path(temporary_directory))
