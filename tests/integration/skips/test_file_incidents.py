"""Records of a file source that do not take effect in full are counted, listed, or named by an error."""

import re

import pytest
from background_process import RunningJob
from csv_skip_jobs import add_content_hashes, read_suggested_entry
from file_incident_jobs import append_lines, format_grouping, read_audit_kinds
from kafka_jobs import FILE_SINK, read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, run_lockstep

SOURCE = {"connector": "filesystem", "path": "input", "format": "json"}


def test_run_reports_ignored_records(tmp_path):
    lines = ['{"id":1}', '{"id":2}{"id":3}', '"text"', "[]", '{"id":4}', '[{"id":5},7]', "  ", '{"id":6} ']
    append_lines(tmp_path, "a", lines)
    write_job(tmp_path, SOURCE | {"json.ignore-parse-errors": "true", "scan.skip.records": "a:4"})
    result = run_job(tmp_path)
    assert "1 malformed, 2 skipped, 2 partial and 0 outlier records" in result.stdout + result.stderr
    assert read_file_ids(tmp_path) == [1, 2, 5, 6]
    assert read_audit_kinds(tmp_path) == {1: "partial", 2: "malformed", 3: "skipped", 4: "skipped", 5: "partial"}
    run_lockstep(tmp_path, "verify", "job.sql")


@pytest.mark.parametrize(
    ("file_format", "lines"),
    [("csv", ["1,", "2,text"]), ("json", ['{"fee":{"id":9},"id":1}', '{"id":2,"fee":"text"}'])],
)
def test_unused_columns_are_not_converted(tmp_path, file_format, lines):
    append_lines(tmp_path, "a", lines)
    source = SOURCE | {"format": file_format, "path": tmp_path / "input"}
    run_job(write_job(tmp_path, source, FILE_SINK, "id INT, fee DOUBLE", query="SELECT id FROM events"))
    assert read_file_ids(tmp_path) == [1, 2]
    run_lockstep(tmp_path, "verify", "job.sql")
    write_job(tmp_path / "used", source, FILE_SINK, "id INT, fee DOUBLE", query="SELECT id FROM events WHERE fee > 0")
    assert "field 'fee'" in run_job(tmp_path / "used", FAILED_STATUS).stderr


def test_records_appended_to_a_finished_file_fail_the_job(tmp_path):
    event_count = 300_000
    append_lines(tmp_path, "short", range(10))
    append_lines(tmp_path, "long", range(10, event_count))
    source = SOURCE | {"format": "csv"}
    columns = "ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts"
    query = """SELECT CAST(COUNT(*) AS INT) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
        GROUP BY window_start, window_end"""
    with RunningJob(write_job(tmp_path, source, FILE_SINK, columns, query=query), "--batch-size", 1) as job:
        job.wait_until(lambda: read_file_ids(tmp_path), "the first window")
        job.stop()
    append_lines(tmp_path, "short", [event_count] * 3)
    entry, content_hash = read_suggested_entry(tmp_path).split("@")
    assert entry == "short/blank-lines-from-0:10-12"
    write_job(tmp_path, source | {"scan.skip.records": "short:10-12"}, FILE_SINK, columns, query=query)
    assert f"'short:10-12@{content_hash}'" in add_content_hashes(tmp_path)
    run_job(tmp_path)
    assert sum(read_file_ids(tmp_path)) == event_count
    run_lockstep(tmp_path, "verify", "job.sql")


@pytest.mark.parametrize("options", [["--nodes=2"], ["--operators=reference"]])
@pytest.mark.parametrize(
    ("line", "query", "expected_id"),
    [
        ('{"id":1}', f"SELECT SUM(id) {format_grouping('TUMBLE')}", 4),
        ('{"id":1}', f"SELECT FIRST_VALUE(id) {format_grouping('TUMBLE')}", 2),
        ('{"id":1}', f"SELECT SUM(id) {format_grouping('SESSION')}", 4),
        ('{"id":0,"ms":0}', f"SELECT SUM(6 / id) {format_grouping('TUMBLE')}", 6),
        ('{"id":0,"ms":0}', "SELECT 6 / id FROM events WHERE ms = '0'", 3),
        ('{"id":1,"ms":"text"}', f"SELECT SUM(id) {format_grouping('TUMBLE')}", 4),
    ],
)
def test_failing_row_is_located_and_skipped(tmp_path, options, line, query, expected_id):
    append_lines(tmp_path, "a", [])
    append_lines(tmp_path, "b", ['{"id":2,"ms":0}', line, '{"id":2,"ms":1}'])
    columns = "id INT, ms STRING, ts AS TO_TIMESTAMP_LTZ(CAST(ms AS BIGINT), 3), WATERMARK FOR ts AS ts"
    write_job(tmp_path, SOURCE, FILE_SINK, columns, query=query)
    arguments = ["run", "job.sql", "--parallelism=2", *options]
    error = run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr
    assert "table 'events', partition 1, offset 1 (b)" in error
    entry = re.search(r"add '(b:1@\w+)' to the option 'scan.skip.records'", error)[1]
    reference_options = ["job.sql", "--output-directory=expected"]
    assert (
        "offset 1 (b)" in run_lockstep(tmp_path, "reference", *reference_options, expected_status=FAILED_STATUS).stderr
    )
    write_job(tmp_path, SOURCE | {"scan.skip.records": entry}, FILE_SINK, columns, query=query)
    run_lockstep(tmp_path, *arguments)
    assert read_file_ids(tmp_path) == [expected_id]
