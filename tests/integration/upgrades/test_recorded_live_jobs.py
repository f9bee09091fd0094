"""Stores with keyed sinks and with overrides resume to the right rows. recorded_live_jobs.py describes the archives."""

import json
import tarfile

import duckdb
import pytest
from event_jobs import ObservedJob, verify_job
from lockstep_command import read_committed_rows, run_lockstep
from recorded_live_jobs import DATABASE_VARIABLE, LIVE_QUERIES, produce_live_events, start_broker
from recorded_savepoints import (
    EVENT_COUNT,
    SAVEPOINT_DIRECTORY,
    SERVERS_VARIABLE,
    STOP_EVENT_COUNT,
    produce_events,
    write_input,
)

STORE_OPTIONS = {"checkpoint": [], "savepoint": ["--store", "new-store"]}


@pytest.fixture(params=STORE_OPTIONS)
def origin(request, require_micromamba, monkeypatch):
    monkeypatch.setenv(SERVERS_VARIABLE, "")  # Undoes what start_broker sets.
    return request.param


def extract_archive(kind, directory):
    with tarfile.open(SAVEPOINT_DIRECTORY / f"release-0.4.0-{kind}.tar.xz") as archive:
        archive.extractall(directory)


def get_restore_options(origin):
    return [*STORE_OPTIONS[origin], *(["--from-savepoint", "savepoint"] if origin == "savepoint" else []), "--nodes", 2]


def test_every_sink_gets_each_row_once(origin, database, tmp_path, monkeypatch):
    extract_archive("sinks", tmp_path)
    write_input(tmp_path)
    dump_lines = (tmp_path / "database.sql").read_text().splitlines(keepends=True)
    # Only recent versions of psql have these two commands.
    database.execute_sql("".join(line for line in dump_lines if not line.startswith(("\\restrict", "\\unrestrict"))))
    monkeypatch.setenv(DATABASE_VARIABLE, database.get_url())
    with start_broker(tmp_path) as (_, driver):
        run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1, *get_restore_options(origin))
        values = [json.loads(message.value) for message in driver.consume("topic_totals")]

    ids = list(range(EVENT_COUNT))
    totals = {key: sum(ids[100 * key : 100 * key + 100]) for key in range(EVENT_COUNT // 100)}
    assert {value["k"]: value["total"] for value in values} == totals
    assert database.dump_table("database_totals") == sorted(f"{key}\t{total}" for key, total in totals.items())
    assert database.dump_table("database_rows") == sorted(map(str, ids))
    parquet_rows = duckdb.sql(f"SELECT id FROM read_parquet('{tmp_path}/output/parquet_rows/part-*') ORDER BY id")
    assert [id_ for (id_,) in parquet_rows.fetchall()] == ids


def test_stored_overrides_replay_as_they_did(origin, tmp_path):
    extract_archive("overrides", tmp_path)
    with start_broker(tmp_path) as (_, driver):
        assert verify_job(tmp_path).count(" equal ") == len(LIVE_QUERIES)
        with ObservedJob(tmp_path, *get_restore_options(origin)) as job:

            def has_new_matches():
                produce_live_events(driver, range(1000, 1005))
                return any(b",1004,1004," in row for row in read_committed_rows(tmp_path / "output")["matches"])

            job.wait_until(has_new_matches, "matches of the new records")
            job.stop()
        assert verify_job(tmp_path, *STORE_OPTIONS[origin]).count(" equal ") == len(LIVE_QUERIES)


def test_a_stateless_query_with_watermarks_continues_in_append_order(origin, tmp_path):
    def read_ids():
        paths = tmp_path.glob("output/archive/dt=*/part-*")
        return sorted(int(line) for path in paths for line in path.read_text().splitlines())

    extract_archive("partition-time", tmp_path)
    with start_broker(tmp_path) as (_, driver):
        produce_events(driver, range(STOP_EVENT_COUNT, 2 * STOP_EVENT_COUNT))
        with ObservedJob(tmp_path, *get_restore_options(origin)) as job:
            job.wait_until(lambda: len(read_ids()) >= 2 * STOP_EVENT_COUNT, "all rows")
            job.stop()
        assert read_ids() == list(range(2 * STOP_EVENT_COUNT))
        verify_job(tmp_path, *STORE_OPTIONS[origin])
