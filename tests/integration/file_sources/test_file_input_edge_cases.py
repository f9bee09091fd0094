"""Malformed and blank records of input files. Each test has a control case."""

import os
import re

import pytest
from csv_skip_jobs import add_content_hashes
from file_input_jobs import CSV_SOURCE, commit_file_prefix, write_two_column_job
from kafka_jobs import read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep


@pytest.mark.parametrize("option", [{"csv.ignore-parse-errors": "true"}, {"scan.skip.records": "input.csv:0"}])
@pytest.mark.parametrize("field", ['"size "XL"', '"size "L"'])
def test_one_unescaped_quote_does_not_block_a_large_csv_file(field, option, tmp_path):
    row_count = 700
    (tmp_path / "input.csv").write_text(f"1,{field}\n" + f"2,{'x' * 100_000}\n" * row_count)
    write_job(tmp_path, CSV_SOURCE | option, source_columns="id INT, s STRING", query="SELECT id FROM events")
    if "scan.skip.records" in option:
        add_content_hashes(tmp_path)
    run_job(tmp_path)
    assert read_file_ids(tmp_path) == [2] * row_count


@pytest.mark.parametrize("file_name", ["a b.csv", " a.csv"])
def test_the_suggested_skip_entry_matches_a_name_with_a_space(file_name, tmp_path):
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / file_name).write_text("1\nx\n2\n")
    source = CSV_SOURCE | {"path": "input"}
    error = run_lockstep(write_job(tmp_path, source), "run", "job.sql", expected_status=FAILED_STATUS).stderr
    entry = re.search(r"add '(.+?)' to the option", error)[1]
    run_job(write_job(tmp_path, source | {"scan.skip.records": entry}))
    assert read_file_ids(tmp_path) == [1, 2]


@pytest.mark.parametrize("first_type", ["STRING", "INT"])
def test_a_blank_csv_line_is_a_row_if_the_job_reads_only_metadata(first_type, tmp_path):
    """The expected rows are those of unmodified Flink 2.2.0."""
    (tmp_path / "input.csv").write_text("1,3\n\n2,5\n")
    columns = f"a {first_type}, b INT, file_name STRING METADATA FROM 'file.name'"
    run_job(
        write_job(
            tmp_path, CSV_SOURCE, source_columns=columns, sink_columns="id STRING", query="SELECT file_name FROM events"
        )
    )
    assert read_file_ids(tmp_path) == ["input.csv"] * 3


@pytest.mark.parametrize("has_watermark", [False, True])
def test_a_blank_csv_line_is_a_row_if_it_has_a_computed_event_time(has_watermark, tmp_path):
    (tmp_path / "input.csv").write_text("1,3\n\n2,5\n")
    columns = "a INT, b INT, t AS TO_TIMESTAMP_LTZ(COALESCE(b, 0), 3)" + ", WATERMARK FOR t AS t" * has_watermark
    run_job(write_job(tmp_path, CSV_SOURCE, source_columns=columns, query="SELECT COALESCE(b, 0) FROM events"))
    assert read_file_ids(tmp_path) == [0, 3, 5]


@pytest.mark.parametrize(
    ("milliseconds", "expected_ids"),
    [("b", [3, 5]), ("COALESCE(b, CHAR_LENGTH(file_name))", [0, 3, 5]), ("10 / COALESCE(b, 0)", [3, 5])],
)
def test_a_blank_csv_line_needs_a_valid_event_time(milliseconds, expected_ids, tmp_path):
    (tmp_path / "input.csv").write_text("1,3\n\n2,5\n")
    columns = "a INT, b INT, file_name STRING METADATA FROM 'file.name', "
    columns += f"t AS TO_TIMESTAMP_LTZ({milliseconds}, 3), WATERMARK FOR t AS t"
    run_job(write_job(tmp_path, CSV_SOURCE, source_columns=columns, query="SELECT COALESCE(b, 0) FROM events"))
    assert read_file_ids(tmp_path) == expected_ids


@pytest.mark.parametrize("skipped_id", [None, 99_000])
def test_blank_csv_lines_become_rows_once_an_edited_job_reads_one_column(skipped_id, tmp_path):
    """A blank line follows each record."""
    record_count = 100_000
    text = "".join(f"1,{index + 1}\n\n" for index in range(record_count))
    (tmp_path / "input.csv").write_text(text)
    source = CSV_SOURCE | ({"scan.skip.records": f"input.csv:{skipped_id - 1}"} if skipped_id else {})
    write_two_column_job(tmp_path, source, "a")
    if skipped_id:
        add_content_hashes(tmp_path)
    commit_file_prefix(tmp_path, record_count)
    (tmp_path / "input.csv").write_text(text + f"1,{record_count + 1}\n\n")
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(sql.replace("others SELECT a", "others SELECT b"))
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")
    ids = read_file_ids(tmp_path)
    assert [id_ for id_ in ids if id_] == [id_ for id_ in range(1, record_count + 2) if id_ != skipped_id]
    assert 0 < ids.count(0) <= record_count + 1
    run_lockstep(tmp_path, "verify", "job.sql", "--sink", "results")


@pytest.mark.parametrize("comment_count", [0, 1, 700])
def test_an_unescaped_quote_after_a_comment_does_not_block_a_large_csv_file(comment_count, tmp_path):
    comment = f"# {'3,' * 50_000}\n" * comment_count
    row_count = 700
    (tmp_path / "input.csv").write_text(comment + '1,"size "L"\n' + f"2,{'x' * 100_000}\n" * row_count)
    source = CSV_SOURCE | {"csv.ignore-parse-errors": "true", "csv.allow-comments": "true"}
    run_job(write_job(tmp_path, source, source_columns="id INT, s STRING", query="SELECT id FROM events"))
    assert read_file_ids(tmp_path) == [2] * row_count


@pytest.mark.parametrize("option", [{}, {"scan.original-pattern": ".*[[:alpha:]].csv"}])
def test_a_pattern_that_matches_other_files_is_refused(option, tmp_path):
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / "a.csv").write_text("1\n")
    (tmp_path / "input" / "0.csv").write_text("2\n")
    source = CSV_SOURCE | {"path": "input"} | option
    run_job(write_job(tmp_path, source | {"source.path.regex-pattern": ".*[a-zA-Z].csv"}))
    write_job(tmp_path, source | {"source.path.regex-pattern": ".*[0-9].csv"})
    run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS)


@pytest.mark.parametrize(
    "file_name", [b"caf\xe9", b"a\nb", b"${env:UNSET_NAME}"], ids=["latin_1", "line_feed", "variable"]
)
def test_the_suggested_skip_entry_matches_an_unusual_name(file_name, tmp_path):
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / os.fsdecode(file_name)).write_text("1\nx\n2\n")
    source = CSV_SOURCE | {"path": "input"}
    error = run_lockstep(write_job(tmp_path, source), "run", "job.sql", expected_status=FAILED_STATUS).stderr
    entry = re.search(r"add '(.+?)' to the option", error, re.DOTALL)[1]
    run_job(write_job(tmp_path, source | {"scan.skip.records": entry}))
    assert read_file_ids(tmp_path) == [1, 2]
