"""A column of a file that the job does not read has no effect, as in unmodified Flink."""

import pytest
from flink_job import FlinkJob
from kafka_jobs import FILE_SINK, format_options, read_file_ids, run_job, write_job
from lockstep_command import read_committed_rows, run_lockstep

pytestmark = pytest.mark.xdist_group("unused_columns")

COLUMNS = "a INT, b INT, c ARRAY<INT>"
MISPLACED_CONTAINERS = ['{"b":{"os":"x"},"a":2}', '{"b":{"a":7},"a":3}', '{"b":[],"a":4}', '{"c":{"a":8},"a":5}']
REPEATED_FIELDS = ['{"a":1,"a":2,"b":3}', '{"b":1,"b":2,"b":3,"a":4}']
# By name: the format's options, the lines of the file, and the selected value.
CASES = {
    "ignored_errors": ({"format": "json", "json.ignore-parse-errors": "true"}, MISPLACED_CONTAINERS, "a"),
    "missing_field": ({"format": "json", "json.fail-on-missing-field": "true"}, ['{"a":1}', '{"a":2,"b":1}'], "a"),
    "repeated_fields": ({"format": "json"}, REPEATED_FIELDS * 300, "a"),
    "no_column": ({"format": "json"}, ['{"a":1}', "{}"] * 300, "7"),
    "short_line": ({"format": "csv"}, ["1,2,3", "4,5", "6"], "a"),
    "short_line_without_the_column": ({"format": "csv"}, ["1,2,3", "4"], "b"),
    "blank_line_without_the_column": ({"format": "csv"}, ["1,2,3", "", "  ", "4,5,6"], "b"),
    "blank_line_as_null_literal": ({"format": "csv", "csv.null-literal": ""}, ["1,2,3", ""], "a"),
    "blank_line_without_a_column": ({"format": "csv", "csv.null-literal": ""}, ["1,2,3", ""], "7"),
    "avro": ({"format": "avro"}, None, "a"),
    "avro_without_a_column": ({"format": "avro"}, None, "7"),
}


def write_inputs(directory):
    for name, (_, lines, _) in CASES.items():
        (directory / name).mkdir(parents=True)
        if lines is not None:
            (directory / name / "rows").write_text("".join(line + "\n" for line in lines))
            continue
        # The file has another type for b, and lacks c.
        source = {"connector": "filesystem", "path": directory / "repeated_fields", "format": "json"}
        sink = {"connector": "filesystem", "path": directory / name, "format": "avro"}
        run_job(write_job(directory / f"{name}-writer", source, sink, "a INT, b BIGINT", "a INT, b BIGINT"))


def write_case_job(directory, input_directory):
    statements = []
    for name, (options, lines, value) in CASES.items():
        source = {"connector": "filesystem", "path": input_directory / name} | options
        sink = FILE_SINK | {"path": directory / "output" / name}
        statements += [
            f"CREATE TABLE {name} ({COLUMNS}{'' if lines else ' NOT NULL'}) WITH ({format_options(source)});",
            f"CREATE TABLE {name}_result (number INT) WITH ({format_options(sink)});",
            f"INSERT INTO {name}_result SELECT {value} FROM {name};",
        ]
    directory.mkdir()
    (directory / "job.sql").write_text("\n".join(statements))
    return directory


def test_rows_equal_those_of_flink(require_micromamba, tmp_path):
    write_inputs(tmp_path / "input")
    with FlinkJob(write_case_job(tmp_path / "flink", tmp_path / "input") / "job.sql", parallelism=1) as job:
        job.wait_until_finished()
    run_job(write_case_job(tmp_path / "lockstep", tmp_path / "input"))

    expected_rows = read_committed_rows(tmp_path / "flink" / "output")
    assert expected_rows.keys() == CASES.keys()
    assert read_committed_rows(tmp_path / "lockstep" / "output") == expected_rows
    run_lockstep(tmp_path / "lockstep", "verify", "job.sql")


def test_engines_agree_if_queries_read_different_columns(tmp_path):
    """The reference decodes only the columns of one thread's queries, and the engine those of all."""
    (tmp_path / "events.json").write_text("\n".join(MISPLACED_CONTAINERS + REPEATED_FIELDS))
    source = {"connector": "filesystem", "path": "events.json", "format": "json", "json.ignore-parse-errors": "true"}
    path = write_job(tmp_path, source, source_columns=COLUMNS, query="SELECT a FROM events") / "job.sql"
    other_sink = format_options(FILE_SINK | {"path": "output/others"})
    other_query = f"CREATE TABLE others (b INT) WITH ({other_sink}); INSERT INTO others SELECT b FROM events;"
    path.write_text(path.read_text() + other_query)
    run_job(tmp_path)
    run_lockstep(tmp_path, "verify", "job.sql", "--parallelism", 2)


def test_blank_csv_line_is_a_row_if_the_job_reads_one_column(require_micromamba, tmp_path):
    (tmp_path / "events.csv").write_text("x,1\n\ny,2\n")
    source = {"connector": "filesystem", "path": tmp_path / "events.csv", "format": "csv"}
    for engine in ("flink", "lockstep"):
        sink = FILE_SINK | {"path": tmp_path / engine / "output" / "results"}
        write_job(tmp_path / engine, source, sink, "a STRING, b INT", "a STRING", query="SELECT a FROM events")
    with FlinkJob(tmp_path / "flink" / "job.sql", parallelism=1) as job:
        job.wait_until_finished()
    run_job(tmp_path / "lockstep")
    assert read_committed_rows(tmp_path / "lockstep/output") == read_committed_rows(tmp_path / "flink/output")


@pytest.mark.parametrize(("value", "expected_ids"), [("a", [1, 3]), ("7", [7, 7]), ("a + b", [3, 7])])
def test_blank_csv_line_that_fails_flink_is_skipped(value, expected_ids, tmp_path):
    (tmp_path / "events.csv").write_text("1,2\n\n3,4\n \n")
    source = {"connector": "filesystem", "path": "events.csv", "format": "csv"}
    run_job(write_job(tmp_path, source, source_columns="a INT, b INT", query=f"SELECT {value} FROM events"))
    assert read_file_ids(tmp_path) == expected_ids
    run_lockstep(tmp_path, "verify", "job.sql")
