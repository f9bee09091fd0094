"""A completeness marker binds the other copies of its job, and ends with its job's claim."""

import shutil
import signal

import pytest
from background_process import RunningJob
from event_jobs import format_count_query, format_event, write_event_job
from kafka_driver import Message
from kafka_jobs import consume_ids, create_topic, get_table_options, make_messages, read_file_rows, write_job
from lockstep_command import FAILED_STATUS
from marker_jobs import START_TIME_MS, ForkedJob
from replay_jobs import has_marker, produce_events, run_until_watermark
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("marker_ancestry")
COPY = ("--store", "copy")
NO_ROWS = "HAVING COUNT(*) > 100"


@pytest.fixture(params=["filesystem", "kafka"])
def job(request, kafka, driver, tmp_path):
    return ForkedJob(kafka, driver, tmp_path, request.param)


@pytest.mark.parametrize("edit", [{"condition": NO_ROWS}, {"aggregate": "COUNT(DISTINCT event_time)"}], ids=str)
def test_an_older_copy_is_refused_after_another_query_has_raised_the_marker(job, edit):
    job.edit_sql(**edit)
    job.raise_marker(2)
    job.check_rows(1)
    job.edit_sql()
    job.check_refusal(*COPY)
    job.edit_sql(**edit)
    job.raise_marker(3)


def test_a_reverted_edit_still_excludes_an_older_copy(job):
    job.edit_sql(condition=NO_ROWS)
    job.raise_marker(2)
    job.edit_sql()
    job.produce_second(25)
    job.wait_for_second(25)
    job.check_refusal(*COPY)


def test_a_copy_with_the_same_query_continues_but_cannot_be_edited_behind_the_marker(job):
    job.produce_second(15)
    job.wait_for_second(15)
    job.edit_sql(condition=NO_ROWS)
    job.check_refusal(*COPY)
    job.edit_sql()
    job.wait_for_second(15, *COPY)
    job.produce_second(21)
    job.wait_for_second(21, *COPY)
    assert [row["event_count"] for row in job.read_rows()] == [10, 3]


def test_a_running_copy_publishes_nothing_behind_the_marker_of_another_query(job):
    with RunningJob(job.directory, *COPY) as older:
        older.wait_for_checkpoints(1)
        older.process.send_signal(signal.SIGSTOP)
        job.edit_sql(condition=NO_ROWS)
        job.raise_marker(2)
        older.process.send_signal(signal.SIGCONT)
        assert "behind that marker" in older.wait_for_exit(FAILED_STATUS)
    job.check_rows(1)


def test_a_new_job_resets_the_marker_of_a_recreated_topic(kafka, driver, tmp_path):
    job = ForkedJob(kafka, driver, tmp_path, "kafka")
    topic = job.sink["topic"]
    driver.delete_topic(topic)
    driver.create_topic(topic, 1)
    write_job(tmp_path / "new", get_table_options(kafka, create_topic(driver)), job.sink)
    with RunningJob(tmp_path / "new") as process:
        process.wait_for_checkpoints(1)
        process.stop()
    assert job.read_marker()["watermark"] == -(2**63)


def test_a_job_commits_nothing_after_another_has_claimed_its_recreated_marker_topic(kafka, driver, tmp_path):
    topics, output_topic = [create_topic(driver), create_topic(driver)], create_topic(driver)
    for name, topic in zip(("old", "new"), topics, strict=True):
        write_job(tmp_path / name, get_table_options(kafka, topic), get_table_options(kafka, output_topic))
    with RunningJob(tmp_path / "old") as old_job:
        for id_ in range(10):
            driver.produce(topics[0], make_messages([id_]))
            old_job.wait_until(lambda id_=id_: id_ in consume_ids(driver, output_topic), f"the id {id_}")
        driver.delete_topic(f"_lockstep.{output_topic}")
        with RunningJob(tmp_path / "new") as new_job:
            new_job.wait_for_checkpoints(1)
            driver.produce(topics[0], make_messages([10]))
            old_job.wait_for_exit(FAILED_STATUS)
    assert consume_ids(driver, output_topic) == list(range(10))


def test_a_copy_that_keeps_other_records_publishes_nothing_behind_the_marker(kafka, driver, tmp_path):
    """The original passes partition 1 as idle. The copy finds its record in time."""
    topic = create_topic(driver, 2, settings={"retention.ms": -1})
    source = get_table_options(kafka, topic) | {"scan.watermark.idle-timeout": "3 s"}
    write_event_job(tmp_path, source, format_count_query() + " HAVING SUM(score) > 1")
    for partition in range(2):
        produce_events(driver, topic, [(1, 0)], partition)
    run_until_watermark(tmp_path, 1)
    shutil.copytree(tmp_path / ".lockstep", tmp_path / "copy")
    produce_events(driver, topic, [(25, 0)])
    run_until_watermark(tmp_path, 25)
    produce_events(driver, topic, [(5, 0), (35, 0)], partition=1)
    produce_events(driver, topic, [(35, 0)])
    with RunningJob(tmp_path, *COPY) as job:
        wait_until(lambda: job.process.poll() is not None or has_marker(tmp_path, 35), "a refusal or the next marker")
    assert "2024-01-01 00:00:10" not in [row["window_end"] for row in read_file_rows(tmp_path)]


def test_a_copy_publishes_no_delayed_record_behind_the_marker(kafka, driver, tmp_path):
    """The record at second 5 is appended long after its Kafka timestamp, so only the copy reads it in time."""
    topic = create_topic(driver, 2, settings={"retention.ms": -1})
    write_event_job(tmp_path, get_table_options(kafka, topic), format_count_query() + " HAVING COUNT(*) > 2")

    def produce_event(seconds, partition, append_seconds):
        driver.produce(
            topic, [Message(format_event(seconds), partition, timestamp=START_TIME_MS + append_seconds * 1000)]
        )

    for partition in range(2):
        produce_event(1, partition, 0)
    run_until_watermark(tmp_path, 1)
    shutil.copytree(tmp_path / ".lockstep", tmp_path / "copy")
    produce_event(25, 1, 10)
    produce_event(25, 0, 30)
    run_until_watermark(tmp_path, 25)
    produce_event(5, 1, 20)
    for partition in range(2):
        produce_event(35, partition, 40)
    with RunningJob(tmp_path, *COPY) as job:
        wait_until(lambda: job.process.poll() is not None or has_marker(tmp_path, 35), "a refusal or the next marker")
    assert "2024-01-01 00:00:10" not in [row["window_end"] for row in read_file_rows(tmp_path)]
    assert "behind that marker" in job.read_log()
