"""Entries of 'scan.skip.records' for a CSV file that no checkpoint has read.

The store "failed-csv" is that of release 0.2.0 after it failed on the job of write_quote_job without entries, and then
with "input.csv:1".
"""

import json

import pytest
from csv_skip_jobs import add_content_hashes, read_suggested_entry
from file_input_jobs import CSV_SOURCE
from kafka_jobs import read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from recorded_upgrades import extract_archive

IGNORE_ERRORS = {"csv.ignore-parse-errors": "true"}


def write_quote_job(directory, entries):
    """To release 0.2.0, the second and third lines are two malformed records."""
    (directory / "input.csv").write_text('1,a,b\n0,"a"x,"b\nc"\n2,a,b\n3,a,b\n')
    source = CSV_SOURCE | {"scan.skip.records": entries}
    query = "SELECT id FROM events WHERE a <> b"
    return write_job(directory, source, source_columns="id INT, a STRING, b STRING", query=query)


def write_division_job(directory, options, entries=(), query="SELECT a / b FROM events WHERE a > 0"):
    source = CSV_SOURCE | options | {"scan.skip.records": ";".join(entries)}
    return write_job(directory, source, source_columns="a INT, b INT", query=query)


@pytest.mark.parametrize("failure_count", [0, 2])
def test_entries_that_the_second_release_suggested_skip_no_valid_record(failure_count, tmp_path):
    extract_archive(tmp_path, "0.2.0", "failed-csv")
    for _ in range(failure_count):
        run_job(write_quote_job(tmp_path, ""), FAILED_STATUS)
    assert "lists the record '2,a,b'" in add_content_hashes(write_quote_job(tmp_path, "input.csv:1;input.csv:2"))
    run_job(write_quote_job(tmp_path, read_suggested_entry(write_quote_job(tmp_path, ""))))
    assert read_file_ids(tmp_path) == [1, 2, 3]
    run_lockstep(tmp_path, "verify", "job.sql")


@pytest.mark.parametrize("last_options", [{}, IGNORE_ERRORS])
@pytest.mark.parametrize("first_options", [{}, IGNORE_ERRORS])
def test_a_suggested_entry_skips_no_valid_record_after_a_change_of_ignore_parse_errors(
    first_options, last_options, tmp_path
):
    (tmp_path / "input.csv").write_text("1,1\n\n2,1\n9,0\n3,1\n")
    entry = read_suggested_entry(write_division_job(tmp_path, first_options))
    for _ in range(2):
        run_job(write_division_job(tmp_path, last_options), FAILED_STATUS)
    if last_options and not first_options:
        assert "does not match" in run_job(write_division_job(tmp_path, last_options, [entry]), FAILED_STATUS).stderr
        entry = read_suggested_entry(write_division_job(tmp_path, last_options))
    run_job(write_division_job(tmp_path, last_options, [entry]))
    assert read_file_ids(tmp_path) == [1, 2, 3]
    run_lockstep(tmp_path, "verify", "job.sql")


def test_the_entry_of_a_comment_skips_no_valid_record_once_comments_are_allowed(tmp_path):
    (tmp_path / "input.csv").write_text("# comment\n1,1\n# comment\n2,1\n")
    entry = read_suggested_entry(write_division_job(tmp_path, {}))
    options = {"csv.allow-comments": "true"}
    assert "does not match" in run_job(write_division_job(tmp_path, options, [entry]), FAILED_STATUS).stderr
    run_job(write_division_job(tmp_path, options))
    assert read_file_ids(tmp_path) == [1, 2]


@pytest.mark.parametrize("options", [{}, IGNORE_ERRORS])
def test_the_name_and_the_offset_in_the_audit_form_an_entry(options, tmp_path):
    entry = "input.csv/blank-lines-from-0:2"
    for directory in [tmp_path / "first", tmp_path / "second"]:
        directory.mkdir()
        (directory / "input.csv").write_text("1,1\n\n1,9\n1,2\n")
        add_content_hashes(write_division_job(directory, options, [entry], "SELECT COALESCE(b, 0) FROM events"))
        run_job(directory)
        assert sorted(read_file_ids(directory)) == [0, 1, 2]
        totals, record = (
            json.loads(run_lockstep(directory, "audit", "job.sql", option).stdout) for option in ["--json", "--records"]
        )
        entry = f"{totals['partition_name']}:{record['offset']}"


def test_an_entry_that_is_added_after_a_run_with_comments_skips_no_valid_record(tmp_path):
    (tmp_path / "input.csv").write_text("# comment\n1,1\n2,1\n9,x\n")
    entries = [read_suggested_entry(write_division_job(tmp_path, {}))]
    options = {"csv.allow-comments": "true"}
    entries.append(read_suggested_entry(write_division_job(tmp_path, options)))
    error = run_job(write_division_job(tmp_path, options, entries), FAILED_STATUS).stderr
    assert f"the entry '{entries[0]}'" in error
    run_job(write_division_job(tmp_path, options, entries[1:]))
    assert read_file_ids(tmp_path) == [1, 2]


def test_a_suggested_skip_with_an_edit_hides_no_valid_record_before_any_checkpoint(tmp_path):
    (tmp_path / "input.csv").write_text("1,1\n\n1,2\n1,x\n1,3\n")
    write_job(tmp_path, CSV_SOURCE, source_columns="a INT, b INT", query="SELECT a * b FROM events")
    entry = read_suggested_entry(tmp_path)
    assert entry.startswith("input.csv:2@")
    source = CSV_SOURCE | {"scan.skip.records": entry}
    write_job(tmp_path, source, source_columns="a INT, b INT", query="SELECT COALESCE(b, 0) FROM events")
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")
    assert sorted(read_file_ids(tmp_path)) == [0, 1, 2, 3]
