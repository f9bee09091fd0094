"""A malformed line of a file has no effect on the other lines."""

import json
import random

import pytest
from event_jobs import FILE_SOURCE, format_count_query, format_event, verify_job, write_event_job, write_partitions
from kafka_jobs import read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, read_committed_rows

ARCHIVE_SOURCE = FILE_SOURCE | {"scan.order": "append", "scan.order.timestamp-column": "append_time"}
CHANGED_OFFSET = 20
SKIP_OPTION = {"scan.skip.records": f"part-0000:{CHANGED_OFFSET}"}


def format_archived_event(append_time, seconds):
    return f'{{"append_time":{json.dumps(append_time)},{format_event(seconds)[1:]}'


def write_archive_job(directory, changed_line, options):
    """One record in 10 is 5 s behind, so the rows depend on the append timestamps."""
    generator = random.Random(1)
    partitions = [
        [format_archived_event(index * 50, 10 + index / 20 - 5 * (generator.random() < 0.1)) for index in range(1000)]
        for _ in range(2)
    ]
    partitions[0][CHANGED_OFFSET] = changed_line
    write_partitions(directory / "input", partitions)
    path = write_event_job(directory, ARCHIVE_SOURCE | options, format_count_query(2)) / "job.sql"
    path.write_text(path.read_text().replace("WATERMARK", "append_time BIGINT, WATERMARK"))
    return directory


def run_archive_job(directory, changed_line, options):
    run_job(write_archive_job(directory, changed_line, options))
    verify_job(directory)
    return read_committed_rows(directory / "output")


@pytest.mark.parametrize("line", ['{"append_time":10', format_archived_event("", 11)])
def test_skipped_record_leaves_the_other_timestamps_of_an_archive(line, tmp_path):
    expected_rows = run_archive_job(tmp_path / "expected", format_archived_event(None, 11), SKIP_OPTION)
    assert run_archive_job(tmp_path / "actual", line, SKIP_OPTION) == expected_rows


def test_skipped_record_of_an_archive_keeps_its_timestamp(tmp_path):
    rows_with_timestamp = run_archive_job(tmp_path / "valid", format_archived_event(40_000, 11), SKIP_OPTION)
    assert rows_with_timestamp != run_archive_job(tmp_path / "null", format_archived_event(None, 11), SKIP_OPTION)


def test_invalid_timestamp_of_an_archive_is_a_malformed_record(tmp_path):
    line = format_archived_event("", 11)
    error = run_job(write_archive_job(tmp_path / "strict", line, {}), FAILED_STATUS).stderr
    assert f"malformed record in table 'events', partition 0, offset {CHANGED_OFFSET}" in error
    assert "append_time" in error
    expected_rows = run_archive_job(tmp_path / "expected", format_archived_event(None, 11), {})
    assert run_archive_job(tmp_path / "lenient", line, {"json.ignore-parse-errors": "true"}) == expected_rows


@pytest.mark.parametrize("ignores_parse_errors", ["false", "true"])
@pytest.mark.parametrize(
    ("text", "offset"),
    [
        ('{"id":1,"note":"' + "x" * 300 + '"}\r{"id":2}\r', 0),
        ('{"id":1}\n{"id":2}\r{"id":3}\r', 1),
        ('{"id":1} \r\r {"id":2}', 0),
        ('[]\r[{"id":2}]', 0),
        ('{"id":\r{"id":2}\r{"id":3}', 0),
    ],
    ids=["long-record", "second-line", "whitespace", "arrays", "truncated-record"],
)
def test_json_lines_that_end_in_carriage_returns_are_an_error(text, offset, ignores_parse_errors, tmp_path):
    write_partitions(tmp_path / "input", [[text]])
    write_job(tmp_path, FILE_SOURCE | {"json.ignore-parse-errors": ignores_parse_errors})
    error = run_job(tmp_path, FAILED_STATUS).stderr
    assert f"table 'events', partition 0, offset {offset}" in error
    assert "CR only" in error


def test_carriage_return_within_a_json_record_is_whitespace(tmp_path):
    write_partitions(tmp_path / "input", [['{"id":1,"note":\r{}}\r\r', '{"id":2}']])
    run_job(write_job(tmp_path, FILE_SOURCE))
    assert read_file_ids(tmp_path) == [1, 2]
