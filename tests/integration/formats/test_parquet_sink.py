"""Writing Parquet files that Flink, PyArrow and DuckDB read."""

import json
import os
import signal

import duckdb
import pyarrow.parquet
import pytest
from background_process import RunningJob
from flink_job import FlinkJob
from live_job import compute_expected_rows, write_live_job
from lockstep_command import (
    CONNECTOR_CASES_DIRECTORY,
    FAILED_STATUS,
    REFUSED_STATUS,
    prepare_job,
    read_committed_rows,
    run_lockstep,
)

CASE_DIRECTORY = CONNECTOR_CASES_DIRECTORY / "parquet_sink"


def test_files_have_the_schema_and_the_rows_of_flinks(tmp_path):
    run_lockstep(prepare_job(CASE_DIRECTORY, tmp_path), "run", "job.sql", "--parallelism", 2)
    for name in ("int96", "utc_int96", "micros", "millis"):
        (path,) = (tmp_path / "output" / name).glob("*.parquet")
        paths = ([str(path)], sorted(map(str, (CASE_DIRECTORY / "expected" / name).iterdir())))
        table, flink_table = (pyarrow.parquet.read_table(files).combine_chunks() for files in paths)
        assert table.schema == flink_table.schema
        # NaN differs from itself, but its text does not.
        assert table.to_string(preview_cols=99) == flink_table.to_string(preview_cols=99)
        rows, flink_rows = (duckdb.sql(f"SELECT t::VARCHAR FROM read_parquet({files}) t").fetchall() for files in paths)
        assert rows == flink_rows
    run_lockstep(tmp_path, "diff", "job.sql", CASE_DIRECTORY / "expected", "--all-windows")
    run_lockstep(tmp_path, "verify", "job.sql")

    pyarrow.parquet.write_table(table.slice(1), path)
    assert '{"rowId":0,' in run_lockstep(tmp_path, "verify", "job.sql", expected_status=1).stdout
    path.write_bytes(path.read_bytes()[:-1])
    assert path.name in run_lockstep(tmp_path, "verify", "job.sql", expected_status=FAILED_STATUS).stderr


@pytest.mark.usefixtures("require_micromamba")
def test_flink_reads_the_files_as_it_reads_its_own(tmp_path):
    run_lockstep(prepare_job(CASE_DIRECTORY, tmp_path), "reference", "job.sql")
    source_directory = CONNECTOR_CASES_DIRECTORY / "parquet_source"
    sql = (source_directory / "job.sql").read_text().replace("'output/", f"'{tmp_path}/flink/")
    (tmp_path / "flink.sql").write_text(sql.replace("'input/", f"'{tmp_path}/output/"))
    with FlinkJob(tmp_path / "flink.sql", parallelism=1) as job:
        job.wait_until_finished()
    assert read_committed_rows(tmp_path / "flink") == read_committed_rows(source_directory / "expected")


@pytest.mark.parametrize(
    "options", ["", ", 'sink.rolling-policy.rollover-interval' = '1 s', 'parquet.block.size' = '9999'"]
)
def test_partitioned_and_plain_files_are_exactly_once_through_kills(tmp_path, options):
    def write_job(is_real_time):
        write_live_job(tmp_path / "job.sql", is_real_time=is_real_time)
        sql = (tmp_path / "job.sql").read_text().replace("'json'", f"'parquet'{options}")
        (tmp_path / "job.sql").write_text(
            sql.replace("total_score DOUBLE)", "total_score DOUBLE) PARTITIONED BY (bidder_id)")
        )

    def wait_for_more_files(job):
        file_count = len(list(tmp_path.glob("output/scores/b*/*.parquet")))
        job.wait_until(lambda: len(list(tmp_path.glob("output/scores/b*/*.parquet"))) > file_count, "another file")

    write_job(is_real_time=True)
    with RunningJob(tmp_path, "--nodes", 3) as job:
        wait_for_more_files(job)
        os.kill(job.list_child_ids()[0], signal.SIGKILL)
        wait_for_more_files(job)
        job.wait_for_checkpoints(12)
    run_lockstep(tmp_path, "verify", "job.sql")
    write_job(is_real_time=False)
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 2, "--parallelism", 2)
    run_lockstep(tmp_path, "verify", "job.sql")
    expected_rows = compute_expected_rows()
    for name, pattern, columns in (("scores", "b*/*", "bidder_id, total_score"), ("users", "*", "user_id, bid_count")):
        rows = duckdb.sql(f"SELECT window_end::VARCHAR, {columns} FROM '{tmp_path}/output/{name}/{pattern}.parquet'")
        assert sorted(rows.fetchall()) == sorted(tuple(json.loads(line).values()) for line in expected_rows[name])


@pytest.mark.parametrize(
    ("column_type", "expression", "expected_status", "expected_error"),
    [
        ("MAP<INT, STRING>", "MAP[1, note]", REFUSED_STATUS, "only STRING as the key of a MAP"),
        ("MAP<STRING, INT>", "MAP[NULLIF(note, '9999-01-01'), 1]", FAILED_STATUS, "has a NULL key"),
        ("TIMESTAMP(9)", "CAST(note AS TIMESTAMP(9))", FAILED_STATUS, "9 fraction digits cannot hold 9999-01-01"),
    ],
)
def test_value_that_no_file_can_hold_is_reported(tmp_path, column_type, expression, expected_status, expected_error):
    (tmp_path / "notes.csv").write_text("9999-01-01\n")
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE notes (note STRING) WITH ('connector' = 'filesystem', 'path' = 'notes.csv', 'format' = 'csv');
        CREATE TABLE copied (item {column_type})
        WITH ('connector' = 'filesystem', 'path' = 'output', 'format' = 'parquet');
        INSERT INTO copied SELECT {expression} FROM notes;""")
    assert expected_error in run_lockstep(tmp_path, "run", "job.sql", expected_status=expected_status).stderr


def test_diff_compares_the_sinks_with_the_output_directory_of_the_reference(tmp_path):
    run_lockstep(prepare_job(CASE_DIRECTORY, tmp_path), "run", "job.sql", "--parallelism", 2)
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "reference")
    assert "equal: " in run_lockstep(tmp_path, "diff", "job.sql", "reference", "--all-windows").stdout
    assert "equal: " in run_lockstep(tmp_path, "diff", "reference", "output").stdout
    (tmp_path / "empty").mkdir()
    refusal = run_lockstep(tmp_path, "diff", "empty", "output", expected_status=REFUSED_STATUS).stderr
    assert "lockstep diff JOB.sql DIRECTORY" in refusal

    path = tmp_path / "reference/micros/part-reference"
    path.write_bytes(path.read_bytes().split(b"\n", 1)[1])
    result = run_lockstep(tmp_path, "diff", "job.sql", "reference", "--all-windows", expected_status=1)
    assert " 1 differences" in result.stdout
