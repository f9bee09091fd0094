"""`reconcile`, `diff` and `reference --store` agree with the committed rows. Each test has a control case."""

import dataclasses
import json

import pytest
from background_process import RunningJob
from cutover_jobs import (
    COLUMNS,
    DIFFERENT_STATUS,
    SESSIONS,
    WINDOWS,
    add_settings,
    format_time,
    make_row,
    reconcile,
    run_file_job,
)
from cutover_verdicts import FIRED_SESSION
from event_jobs import EVENT_COLUMNS, FILE_SOURCE, format_event, verify_job, write_event_job, write_partitions
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, run_job, write_job
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from refusable_jobs import run_for_status
from replay_jobs import produce_events, run_until_watermark
from session_cutovers import list_event_counts, run_reconcile

pytestmark = pytest.mark.xdist_group("handover_verdicts")


@pytest.mark.parametrize("late_seconds", [33, 31])
def test_an_overlapping_session_of_both_engines_is_not_repeated(tmp_path, late_seconds):
    flink_rows = [make_row(late_seconds, 39, 1, 2), make_row(38, 42, 2, 1)]
    run_file_job(tmp_path, [*FIRED_SESSION, (35, 1), (late_seconds, 1)], flink_rows, until=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(27, 36, 1, 3))]
    assert reconcile(tmp_path, 60, "--publish")[0] == []


@pytest.mark.parametrize("late_seconds", [33, 31])
def test_an_overlapping_session_that_only_flink_has_loses_no_record(tmp_path, late_seconds):
    """Flink's periodic watermark is still 37 at the last two records. The job's is 40, so it drops them."""
    flink_rows = [make_row(late_seconds, 39, 1, 2), make_row(38, 45, 2, 2)]
    run_file_job(tmp_path, [*FIRED_SESSION, (41, 2), (35, 1), (late_seconds, 1)], flink_rows, until=30)
    for _ in range(2):
        assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [3])


def test_an_enclosing_session_without_the_fired_one_loses_no_record(tmp_path):
    """In Flink the record at 29 extends the first session before the rollback. The last two records form another."""
    events = [(32, 1), (32, 1), (50, 2), (29, 1), (33, 1), (32, 1)]
    run_file_job(tmp_path, events, [make_row(32, 37, 1, 2)], until=30)
    for _ in range(2):
        assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [2])


def test_an_enclosed_session_of_a_record_that_the_job_drops_is_not_repeated(tmp_path):
    run_file_job(tmp_path, [(30, 1), (25, 1), (28, 1), (25, 1)], [make_row(25, 29, 1, 1)], after=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == []


def test_an_overlapping_session_with_a_record_of_the_fired_one_repeats_none(tmp_path):
    """Flink has dropped the records at 27 and 29, so its session has the one at 32."""
    flink_rows = [make_row(31, 39, 1, 3), make_row(38, 45, 2, 2)]
    run_file_job(tmp_path, [*FIRED_SESSION, (41, 2), (35, 1), (31, 1)], flink_rows, until=30)
    for _ in range(2):
        assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [2])


def test_an_overlapping_session_that_only_flink_has_loses_no_record_at_a_cutover(tmp_path):
    """The late record at 38 makes the maximal session span the cutover. Flink's output lacks the first session."""
    events = [*FIRED_SESSION, (50, 2), (35, 1), (31, 1), (38, 1)]
    run_file_job(tmp_path, events, [make_row(31, 39, 1, 2)], after=40)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(27, 36, 1, 3))]
    assert reconcile(tmp_path, 60, "--publish")[0] == []


@pytest.mark.parametrize(("start", "event_count", "is_repeated"), [(27, 3, False), (23, 4, False), (23, 5, True)])
def test_an_overlap_at_a_cutover_is_repeated_only_with_a_shared_record(tmp_path, start, event_count, is_repeated):
    """The job drops the record at 23. Only with five records does Flink's session have the one at 31."""
    events = [(29, 3), (23, 1), *FIRED_SESSION, (35, 1), (31, 1)]
    run_file_job(tmp_path, events, [make_row(29, 33, 3, 1), make_row(start, 36, 1, event_count)], after=37)
    rows, _ = reconcile(tmp_path, 60, "--publish", expected_status=DIFFERENT_STATUS if is_repeated else 0)
    # Consumers discard Flink's row if it is repeated, and it also has the records of the first session.
    assert rows == [("published", make_row(27, 36, 1, 3)), ("repeated", make_row(31, 39, 1, 2))] * is_repeated


@pytest.mark.parametrize("flink", ["output", "link", "flink.sql"])
def test_a_published_row_in_a_shared_directory_is_not_repeated(tmp_path, flink):
    row = make_row(28, 32, 1, 1)
    run_file_job(tmp_path, [(28, 1)], [], until=30)
    (tmp_path / "link").symlink_to("output")
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "flink.sql").write_text(sql.replace("output/results", f"file://{tmp_path}/link/results/"))
    assert reconcile(tmp_path, 60, "--publish", flink=flink)[0] == [("published", row)]
    assert reconcile(tmp_path, 60, "--publish", flink=flink)[0] == []
    (tmp_path / "output/results/part-0000").write_text(json.dumps(row, separators=(",", ":")) + "\n")
    assert reconcile(tmp_path, 60, flink=flink, expected_status=DIFFERENT_STATUS)[0] == [("repeated", row)]


@pytest.mark.parametrize(("key", "expected_status"), [(1, 0), (2, DIFFERENT_STATUS)])
def test_verify_compares_the_key_of_a_published_row(kafka, driver, tmp_path, key, expected_status):
    topic = create_topic(driver)
    write_partitions(tmp_path / "input", [[format_event(28, 1)]])
    sink = get_table_options(kafka, topic) | {"key.format": "json", "key.fields": "k"}
    write_job(tmp_path, FILE_SOURCE, sink, EVENT_COLUMNS, COLUMNS, SESSIONS)
    add_settings(tmp_path / "job.sql", until=30)
    run_job(tmp_path)
    reconcile(tmp_path, 60, "--publish", flink="job.sql")
    (message,) = driver.consume(topic)
    (offset,) = driver.produce(topic, [dataclasses.replace(message, key=f'{{"k":{key}}}')])
    driver.delete_records(topic, 0, offset)
    verify_job(tmp_path, expected_status=expected_status)


@pytest.mark.parametrize("flink_host", ["127.0.0.1", "localhost"])
def test_a_published_row_in_a_shared_topic_is_not_repeated(kafka, driver, tmp_path, flink_host):
    topic = create_topic(driver)
    write_partitions(tmp_path / "input", [[format_event(28, 1)]])
    write_job(tmp_path, FILE_SOURCE, get_table_options(kafka, topic), EVENT_COLUMNS, COLUMNS, SESSIONS)
    (tmp_path / "flink.sql").write_text((tmp_path / "job.sql").read_text().replace("127.0.0.1", flink_host))
    add_settings(tmp_path / "job.sql", until=30)
    run_job(tmp_path)
    assert reconcile(tmp_path, 60, "--publish", flink="flink.sql")[0] == [("published", make_row(28, 32, 1, 1))]
    assert len(driver.consume(topic)) == 1
    assert reconcile(tmp_path, 60, "--publish", flink="flink.sql")[0] == []


@pytest.mark.parametrize("has_published_row", [False, True])
def test_a_published_row_in_a_dump_of_a_shared_topic_is_not_repeated(kafka, driver, tmp_path, has_published_row):
    topic = create_topic(driver)
    write_partitions(tmp_path / "input", [[format_event(28, 1)]])
    write_job(tmp_path, FILE_SOURCE, get_table_options(kafka, topic), EVENT_COLUMNS, COLUMNS, SESSIONS)
    add_settings(tmp_path / "job.sql", until=30)
    run_job(tmp_path)
    write_partitions(tmp_path / "flink/results", [[]])
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(28, 32, 1, 1))]
    (message,) = driver.consume(topic)
    if has_published_row:
        (tmp_path / "flink/results/part-0000").write_text(message.value + "\n")
        rows, verdict = reconcile(tmp_path, 60, "--publish", expected_status=DIFFERENT_STATUS)
        assert (rows, verdict.split(":")[0]) == ([], "undetermined")
        rows, _ = reconcile(tmp_path, 60, "--dumped-topic", "separate", expected_status=DIFFERENT_STATUS)
        assert rows == [("repeated", make_row(28, 32, 1, 1))]
    options = ["--dumped-topic", "shared"] * has_published_row
    assert reconcile(tmp_path, 60, "--publish", *options)[0] == []


@pytest.mark.parametrize("value_fields", ["ALL", "EXCEPT_KEY"])
def test_diff_explains_late_records_although_two_keys_have_equal_values(kafka, driver, tmp_path, value_fields):
    """Flink keeps the records at 19, so its count of key 1 is the job's count of key 2."""
    topic, flink_topic = create_topic(driver), create_topic(driver)
    events = [(1, 3), (11, 1), (12, 2), (12, 2), (22, 3), (19, 1), (19, 2), (35, 3), (45, 3)]
    write_partitions(tmp_path / "input", [[format_event(*event) for event in events]])
    key_options = {"key.format": "json", "key.fields": "k", "value.fields-include": value_fields}
    sink = get_table_options(kafka, topic) | key_options
    run_job(write_job(tmp_path, FILE_SOURCE, sink, EVENT_COLUMNS, COLUMNS, WINDOWS))
    for message in driver.consume(topic):
        row = json.loads(message.value)
        row["event_count"] += events.count((19, json.loads(message.key)["k"]))
        driver.produce(flink_topic, [Message(json.dumps(row, separators=(",", ":")), key=message.key)])
    (tmp_path / "flink.sql").write_text((tmp_path / "job.sql").read_text().replace(topic, flink_topic))
    assert "late record" in run_lockstep(tmp_path, "diff", "job.sql", "flink.sql").stdout


@pytest.mark.parametrize("has_logged_row", [False, True])
def test_a_session_that_is_archived_after_a_pending_command_is_not_repeated(tmp_path, has_logged_row):
    """Flink has committed the sessions of all keys, and only that of key 4 is not archived."""
    events = [(27, 1), (29, 2), (32, 2), (35, 2), (40, 3), (50, 4)]
    run_file_job(tmp_path, events, [make_row(27, 31, 1, 1)], until=30)
    if has_logged_row:
        assert reconcile(tmp_path, 32, "--publish", expected_status=DIFFERENT_STATUS)[1].startswith("pending")
    (tmp_path / "flink/results/part-0000").unlink()
    (tmp_path / "flink/results/part-0002").write_text(json.dumps(make_row(50, 54, 4, 1)) + "\n")
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (REFUSED_STATUS, [])


@pytest.mark.parametrize("location", ["{}/flink/results", "flink/results", "./flink/"])
def test_a_discarded_location_is_not_ignored(tmp_path, location):
    run_file_job(tmp_path, [(28, 1)], [make_row(28, 32, 1, 1)], until=30)
    reconcile(tmp_path, 60, "--publish")
    (tmp_path / "flink/results/part-0000").unlink()
    command = [
        "reconcile",
        "job.sql",
        "flink",
        "--flink-until",
        format_time(60),
        "--publish",
        "--trust-flink-files",
        "--discard-flink-output",
    ]
    assert (run_for_status(tmp_path, *command, "flink/unknown"), list_event_counts(tmp_path)) == (REFUSED_STATUS, [])
    assert (run_for_status(tmp_path, *command, location.format(tmp_path)), list_event_counts(tmp_path)) == (0, [1])


@pytest.mark.parametrize("skipped_offset", [2, 1])
def test_reference_reproduces_a_stateless_query_after_a_skip(kafka, driver, tmp_path, skipped_offset):
    """The empty partition holds the window query back, while the stateless one writes the offsets 0 and 1."""
    topic = create_topic(driver, 2, settings={"retention.ms": -1})
    source = get_table_options(kafka, topic) | {"scan.order": "watermark", "scan.watermark.idle-timeout": "1 h"}
    copy_query = ("copied", "k BIGINT", FILE_SINK | {"path": "output/copied"}, "SELECT k FROM events")
    produce_events(driver, topic, [(1, 1), (2, 2)], partition=1)
    write_event_job(tmp_path, source, other_queries=[copy_query])
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(read_committed_rows(tmp_path / "output").get("copied", [])) == 2, "the copies")
        job.stop()
    produce_events(driver, topic, [(3, 3), (11, 4)], partition=1)
    produce_events(driver, topic, [(12, 5)])
    source["scan.skip.records"] = f"{topic}-1:{skipped_offset}"
    write_event_job(tmp_path, source, other_queries=[copy_query])
    run_until_watermark(tmp_path, 11)
    run_lockstep(tmp_path, "reference", "job.sql", "--store", ".lockstep", "--output-directory", "expected")
    expected_rows = read_committed_rows(tmp_path / "expected")["copied"]
    assert set(read_committed_rows(tmp_path / "output")["copied"]) <= set(expected_rows)
