"""A resume notices a change of a source's layout or files that changes its records."""

import pytest
from background_process import RunningJob
from csv_skip_jobs import add_content_hashes
from event_jobs import FILE_SOURCE
from file_incident_jobs import append_lines, format_grouping, read_audit_kinds
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from refusable_jobs import run_unless_refused, run_until_unless_refused

SHORT_COUNT = 20_000
EVENT_COUNT = 300_000
PADDING = "x" * 200  # Makes a file larger than the parts that a checkpoint's fingerprints cover.


def write_count_job(directory, options=None):
    columns = "ms BIGINT, padding STRING, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts"
    query = f"SELECT CAST(COUNT(*) AS INT) {format_grouping('TUMBLE')}"
    return write_job(directory, FILE_SOURCE | {"format": "csv"} | (options or {}), FILE_SINK, columns, query=query)


def stop_within_long_file(directory):
    """Stops a job that has read the file `short`, and on any but a stalled machine only a part of `long`."""
    append_lines(directory, "short", (f"{ms},{PADDING}" for ms in range(SHORT_COUNT)))
    append_lines(directory, "long", (f"{ms},x" for ms in range(SHORT_COUNT, EVENT_COUNT)))
    with RunningJob(write_count_job(directory), "--batch-size", 1) as job:
        job.wait_until(lambda: sum(read_file_ids(directory)) > SHORT_COUNT, "a window of the long file")
        job.stop()


@pytest.mark.xdist_group("source_changes")
@pytest.mark.parametrize(("message_format", "value"), [("csv", "4,1"), ("avro", "\2\x08\2\2")], ids=["csv", "avro"])
def test_swapping_columns_of_a_positional_format_needs_the_flag(message_format, value, kafka, driver, tmp_path):
    topic = create_topic(driver)
    source = get_table_options(kafka, topic) | {"format": message_format}
    driver.produce(topic, [Message(value)])
    write_job(tmp_path, source, source_columns="id INT, fee INT", query="SELECT id FROM events")
    assert run_until_unless_refused(tmp_path, lambda: read_file_ids(tmp_path))
    driver.produce(topic, [Message(value)])
    write_job(tmp_path, source, source_columns="fee INT, id INT", query="SELECT id FROM events")
    run_until_unless_refused(tmp_path, lambda: len(read_file_ids(tmp_path)) == 2)
    assert read_file_ids(tmp_path) == [4]


@pytest.mark.xdist_group("source_changes")
@pytest.mark.parametrize(
    ("message_format", "value"),
    [("csv", "1,2;4"), ("avro", "\2\2\2\2\4\2\x08"), ("json", '{"r": {"id": 4}}')],
    ids=["csv", "avro", "json"],
)
def test_only_a_used_field_at_another_position_is_a_change(message_format, value, kafka, driver, tmp_path):
    topic = create_topic(driver)
    source = get_table_options(kafka, topic) | {"format": message_format}
    driver.produce(topic, [Message(value)])
    query = "SELECT r.id FROM events"
    write_job(tmp_path, source, source_columns="n INT, r ROW<fee INT, id INT>", query=query)
    assert run_until_unless_refused(tmp_path, lambda: read_file_ids(tmp_path) == [4])
    affected_formats_by_columns = {
        "renamed INT, r ROW<fee INT, id INT>, appended INT": [],
        "n INT, r ROW<id INT, fee INT>": ["csv", "avro"],
        "inserted INT, n INT, r ROW<fee INT, id INT>": ["csv", "avro"],
        "n STRING, r ROW<fee INT, id INT>": ["avro"],
        "n INT, r ROW<fee INT NOT NULL, id INT>": ["avro"],
    }
    for columns, affected_formats in affected_formats_by_columns.items():
        write_job(tmp_path, source, source_columns=columns, query=query)
        report = run_lockstep(tmp_path, "run", "job.sql", "--dry-run").stdout
        assert ("the column layout" if message_format in affected_formats else "No query") in report, columns


def test_ignoring_parse_errors_does_not_renumber_the_records_of_a_file(tmp_path):
    """The option makes each blank line a record. The digest slows the job, so that it stops within the file."""
    append_lines(tmp_path, "a", (f"{index},a\n" for index in range(EVENT_COUNT)))
    source = FILE_SOURCE | {"format": "csv"}
    query = "SELECT id FROM events WHERE MD5(REPEAT(name, 2000)) <> ''"
    statement = {"source_columns": "id INT, name STRING", "query": query}
    with RunningJob(write_job(tmp_path, source, **statement), "--batch-size", 1000, "--parallelism", 1) as job:
        job.wait_until(lambda: read_file_ids(tmp_path), "the first rows")
        job.stop()
    write_job(tmp_path, source | {"csv.ignore-parse-errors": "true"}, **statement)
    assert not run_unless_refused(tmp_path) or read_file_ids(tmp_path) == list(range(EVENT_COUNT))


def test_an_edit_of_equal_length_in_a_file_fails_the_resume(tmp_path):
    stop_within_long_file(tmp_path)
    path = tmp_path / "input/short"
    path.write_text(path.read_text().replace("\n5000,", "\n6000,"))
    run_job(tmp_path, FAILED_STATUS)


def test_a_skipped_appended_record_is_in_the_audit_trail(tmp_path):
    stop_within_long_file(tmp_path)
    append_lines(tmp_path, "short", [f"{EVENT_COUNT},x"])
    add_content_hashes(write_count_job(tmp_path, {"scan.skip.records": f"short:{SHORT_COUNT}"}))
    run_job(tmp_path)
    assert read_audit_kinds(tmp_path) == {SHORT_COUNT: "skipped"}
