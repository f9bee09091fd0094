"""Entries of 'scan.skip.records' for a CSV file that no checkpoint has read.

The store "failed-csv" is that of release 0.2.0 after it failed on the job of write_quote_job without entries, and then
with "input.csv:1".
"""

import pytest
from kafka_jobs import read_file_ids, run_job, write_job
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS
from refusable_jobs import run_for_status
from test_csv_skip_numbering import read_suggested_entry
from test_file_input_edge_cases import CSV_SOURCE
from test_upgrade_limits import extract_archive


def write_quote_job(directory, entries):
    """To release 0.2.0, the second and third lines are two malformed records."""
    (directory / "input.csv").write_text('1,a,b\n0,"a"x,"b\nc"\n2,a,b\n3,a,b\n')
    source = CSV_SOURCE | {"scan.skip.records": entries}
    query = "SELECT id FROM events WHERE a <> b"
    return write_job(directory, source, source_columns="id INT, a STRING, b STRING", query=query)


@mark_known_bug(382)
def test_entries_that_the_second_release_suggested_skip_no_valid_record(tmp_path):
    extract_archive(tmp_path, "0.2.0", "failed-csv")
    run_job(write_quote_job(tmp_path, "input.csv:1;input.csv:2"))
    assert read_file_ids(tmp_path) == [1, 2, 3]


@pytest.mark.parametrize("ignores_parse_errors", ["false", pytest.param("true", marks=mark_known_bug(383))])
def test_a_suggested_entry_skips_no_valid_record_after_a_change_of_ignore_parse_errors(ignores_parse_errors, tmp_path):
    (tmp_path / "input.csv").write_text("1,1\n\n2,1\n9,0\n3,1\n")

    def write_version(option_value, entries=()):
        source = CSV_SOURCE | {"csv.ignore-parse-errors": option_value, "scan.skip.records": ";".join(entries)}
        return write_job(tmp_path, source, source_columns="a INT, b INT", query="SELECT a / b FROM events WHERE a > 0")

    entries = [read_suggested_entry(write_version("false"))]
    run_job(write_version(ignores_parse_errors), FAILED_STATUS)
    if run_for_status(write_version(ignores_parse_errors, entries), "run", "job.sql") == FAILED_STATUS:
        run_job(write_version(ignores_parse_errors, [*entries, read_suggested_entry(tmp_path)]))
    assert read_file_ids(tmp_path) == [1, 2, 3]
