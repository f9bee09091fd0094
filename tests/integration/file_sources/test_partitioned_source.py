"""A source with PARTITIONED BY takes those columns from the names of its directories."""

import datetime

import pyarrow
import pyarrow.parquet
import pytest
from kafka_jobs import FILE_SINK, format_options, read_file_rows, run_job
from lockstep_command import CONNECTOR_CASES_DIRECTORY, FAILED_STATUS, prepare_job, read_committed_rows, run_lockstep


def declare_lake(format_name):
    options = format_options({"connector": "filesystem", "path": "lake", "format": format_name})
    return f"CREATE TABLE lake (hr INT, id INT, region STRING) PARTITIONED BY (region, hr) WITH ({options});"


def write_reading_job(directory, format_name, columns="*"):
    query = f"CREATE TABLE results WITH ({format_options(FILE_SINK)}) AS SELECT {columns} FROM lake;"
    (directory / "job.sql").write_text(declare_lake(format_name) + query)
    return directory


@pytest.mark.parametrize("command", [["reference"], ["run", "--nodes", 2, "--parallelism", 2]])
def test_rows_are_those_that_flink_read(tmp_path, command):
    prepare_job(CONNECTOR_CASES_DIRECTORY / "partitioned_source", tmp_path)
    run_lockstep(tmp_path, *command, "job.sql")
    expected_rows = read_committed_rows(CONNECTOR_CASES_DIRECTORY / "partitioned_source/expected")
    assert len(expected_rows) == 2
    assert read_committed_rows(tmp_path / "output") == expected_rows


@pytest.mark.parametrize("columns", [["id", "hr", "region"], ["region"]])
@pytest.mark.parametrize("format_name", ["csv", "avro", "parquet"])
def test_source_reads_a_partitioned_sink(tmp_path, format_name, columns):
    (tmp_path / "rows.csv").write_text("1,1,a/b%\n1,2,a/b%\n,3,é=\n")
    (tmp_path / "write.sql").write_text(f"""{declare_lake(format_name)}
        CREATE TABLE visits (hr INT, id INT, region STRING)
        WITH ('connector' = 'filesystem', 'path' = 'rows.csv', 'format' = 'csv', 'csv.null-literal' = '');
        INSERT INTO lake SELECT * FROM visits;""")
    run_lockstep(tmp_path, "run", "write.sql", "--store", "writer", "--parallelism", 2)
    run_job(write_reading_job(tmp_path, format_name, ", ".join(columns)))
    rows = [
        dict(zip(["hr", "id", "region"], row, strict=True)) for row in [(1, 1, "a/b%"), (1, 2, "a/b%"), (None, 3, "é=")]
    ]
    assert sorted(read_file_rows(tmp_path), key=str) == [{column: row[column] for column in columns} for row in rows]


@pytest.mark.parametrize("directory", ["region=eu", "region=eu/hr=noon"])
def test_missing_or_invalid_partition_value_is_named(tmp_path, directory):
    (tmp_path / "lake" / directory).mkdir(parents=True)
    (tmp_path / "lake" / directory / "part-0").write_text("1\n")
    message = run_job(write_reading_job(tmp_path, "csv"), FAILED_STATUS).stderr
    assert f"{directory}/part-0 of table 'lake' is in no directory 'hr=VALUE' with a valid INT" in message


def test_source_reads_timestamp_partitions_of_pyarrow(tmp_path):
    table = pyarrow.table({"id": [1, 2], "t": [datetime.datetime.fromisoformat("2026-01-02 03:04:05.678"), None]})
    pyarrow.parquet.write_to_dataset(table, tmp_path / "lake", partition_cols=["t"])
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE lake (id INT, t TIMESTAMP(3)) PARTITIONED BY (t) WITH ('connector' = 'filesystem',
          'path' = 'lake', 'format' = 'parquet', 'partition.default-name' = '__HIVE_DEFAULT_PARTITION__');
        CREATE TABLE results WITH ({format_options(FILE_SINK)}) AS SELECT * FROM lake;""")
    run_job(tmp_path)
    assert {row["id"]: row["t"] for row in read_file_rows(tmp_path)} == {1: "2026-01-02 03:04:05.678", 2: None}


@pytest.mark.parametrize(
    ("column", "value", "expected_error"),
    [("_day", "2026-02-28 09:00:00", "rename the column"), ("created", "2026-02-30 09:00:00", "a valid TIMESTAMP")],
)
def test_hidden_or_impossible_partition_fails_the_job(tmp_path, column, value, expected_error):
    (tmp_path / f"lake/{column}={value}").mkdir(parents=True)
    (tmp_path / f"lake/{column}={value}/part-0").write_text("1\n")
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE lake (id INT, {column} TIMESTAMP(3)) PARTITIONED BY ({column})
        WITH ('connector' = 'filesystem', 'path' = 'lake', 'format' = 'csv');
        CREATE TABLE results WITH ({format_options(FILE_SINK)}) AS SELECT * FROM lake;""")
    assert expected_error in run_job(tmp_path, FAILED_STATUS).stderr
