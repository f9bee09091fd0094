"""A replay reads the records that the job has read, or fails."""

import subprocess

import pytest
from backfill_jobs import SETTINGS, check_backfills, produce_seconds
from background_process import RunningJob
from cutover_jobs import COLUMNS, SESSIONS, add_settings, format_time
from event_jobs import EVENT_COLUMNS, write_event_job
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_rows, write_job
from lockstep_command import BINARY, FAILED_STATUS, read_committed_rows, run_lockstep
from replay_jobs import SPANNING_ROW, get_timestamp, produce_events, record_positions, run_until_watermark

pytestmark = pytest.mark.xdist_group("incomplete_replay_input")


def run_command(directory, *arguments):
    """Returns the exit status, which must be that of a success or of a failure at run time."""
    status = subprocess.run([BINARY, *arguments], cwd=directory, timeout=600).returncode
    assert status in (0, FAILED_STATUS)
    return status


def run_session_job(directory, source):
    """Key 1 has a session from second 94 to 106, which spans the rollback."""
    write_job(directory, source, FILE_SINK, EVENT_COLUMNS, COLUMNS, SESSIONS)
    add_settings(directory / "job.sql", until=100)
    (directory / "flink/results").mkdir(parents=True)
    run_until_watermark(directory, 130)


def check_reconciled_session(directory):
    status = run_command(
        directory,
        "reconcile",
        "job.sql",
        "flink",
        "--flink-until",
        format_time(120),
        "--publish",
        "--trust-flink-files",
    )
    assert [row for row in read_file_rows(directory) if row["k"] == 1] == ([SPANNING_ROW] if status == 0 else [])


@pytest.mark.parametrize("first_second", [97, 80], ids=["punctual", "late"])
def test_reconcile_publishes_no_short_session_whatever_record_retention_leaves_first(
    kafka, driver, tmp_path, first_second
):
    topic = create_topic(driver, settings=SETTINGS)
    produce_events(driver, topic, [(94, 1), (96, 1), (first_second, 2), (99, 1), (102, 1), (130, 2)])
    run_session_job(tmp_path, get_table_options(kafka, topic))
    driver.delete_records(topic, 0, 2)
    check_reconciled_session(tmp_path)


@pytest.fixture(params=[False, True], ids=["kept", "deleted"])
def two_topic_directory(request, kafka, driver, tmp_path):
    """The job has read both topics to their ends before one is deleted."""
    topic = create_topic(driver, settings=SETTINGS)
    old_topic = f"old-{topic}"
    driver.create_topic(old_topic, 1, settings=SETTINGS)
    produce_events(driver, topic, [(10, 2), (99, 1), (102, 1), (130, 2)])
    produce_events(driver, old_topic, [(10, 3), (94, 1), (96, 1), (130, 3)])
    options = {"topic": None, "topic-pattern": f"(old-)?{topic}", "scan.skip.deleted-topics": old_topic}
    run_session_job(tmp_path, get_table_options(kafka, topic) | options)
    if request.param:
        driver.delete_topic(old_topic)
    return tmp_path


def test_reconcile_publishes_no_session_without_the_records_of_a_deleted_topic(two_topic_directory):
    check_reconciled_session(two_topic_directory)


def test_reference_gives_the_rows_of_the_job_or_fails_after_a_topic_was_deleted(two_topic_directory):
    directory = two_topic_directory
    if run_command(directory, "reference", "job.sql", "--store", ".lockstep", "--output-directory", "replay") == 0:
        assert read_committed_rows(directory / "replay") == read_committed_rows(directory / "output")


def test_verify_reports_a_deleted_topic_as_lost_input(two_topic_directory):
    result = subprocess.run([BINARY, "verify", "job.sql"], cwd=two_topic_directory, capture_output=True, text=True)
    assert result.returncode == 0 or "its topic was deleted after the job had read it" in result.stderr


def test_reconcile_does_not_need_a_deleted_topic_whose_records_precede_the_sessions(kafka, driver, tmp_path):
    topic = create_topic(driver, settings=SETTINGS)
    old_topic = f"old-{topic}"
    driver.create_topic(old_topic, 1, settings=SETTINGS)
    produce_events(driver, topic, [(10, 2), (40, 2)])
    produce_events(driver, old_topic, [(10, 3), (40, 3)])
    options = {"topic": None, "topic-pattern": f"(old-)?{topic}", "scan.skip.deleted-topics": old_topic}
    source = get_table_options(kafka, topic) | options
    write_job(tmp_path, source, FILE_SINK, EVENT_COLUMNS, COLUMNS, SESSIONS)
    add_settings(tmp_path / "job.sql", until=100)
    record_positions(tmp_path, 40)
    driver.delete_topic(old_topic)
    produce_events(driver, topic, [(94, 1), (96, 1), (99, 1), (102, 1), (130, 2)])
    run_session_job(tmp_path, source)
    run_lockstep(
        tmp_path, "reconcile", "job.sql", "flink", "--flink-until", format_time(120), "--publish", "--trust-flink-files"
    )
    assert SPANNING_ROW in read_file_rows(tmp_path)


@pytest.mark.parametrize(
    "mode",
    ["earliest-offset", "specific-offsets", "timestamp"],
)
def test_a_backfill_reads_a_discovered_partition_from_where_the_job_did(kafka, driver, tmp_path, mode):
    """The new partition's first two records precede both the group's offset and the startup timestamp."""
    topic = create_topic(driver, settings=SETTINGS)
    options = {
        "earliest-offset": {},
        "specific-offsets": {"scan.startup.specific-offsets": "partition:0,offset:1", "properties.group.id": topic},
        "timestamp": {"scan.startup.timestamp-millis": get_timestamp(0) + 500},
    }
    source = get_table_options(kafka, topic) | {"scan.startup.mode": mode} | options[mode]
    produce_seconds(driver, topic, [1, 2, 3, 4, 15, 25])
    run_until_watermark(write_event_job(tmp_path, source), 25)
    driver.grow_topic(topic, 2)
    produce_seconds(driver, topic, [26, 27, 45], first_tick=1, partition=1)
    produce_seconds(driver, topic, [45], first_tick=9)
    run_until_watermark(tmp_path, 45)
    driver.commit_offset(topic, topic, 1, 3)  # The job's own commit is asynchronous.
    check_backfills(tmp_path, source)


@pytest.mark.parametrize("is_empty", [False, True], ids=["filled", "empty"])
def test_a_backfill_from_a_timestamp_reads_a_partition_from_where_the_job_did(kafka, driver, tmp_path, is_empty):
    """A partition without a record at or after the timestamp starts at its end."""
    topic = create_topic(driver, settings=SETTINGS)
    options = {"scan.startup.mode": "timestamp", "scan.startup.timestamp-millis": get_timestamp(0) + 500}
    source = get_table_options(kafka, topic) | options
    write_event_job(tmp_path, source)
    if is_empty:
        with RunningJob(tmp_path) as job:
            job.wait_for_checkpoints(1)
            job.stop()
    produce_seconds(driver, topic, [1, 2, 3, 4, 15, 25])
    run_until_watermark(tmp_path, 25)
    check_backfills(tmp_path, source)
