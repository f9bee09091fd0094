"""The job's store, and not the sink that is checked, says which rows the sink must have."""

import shutil

import pytest
from ancestry_jobs import WindowJob
from background_process import RunningJob
from event_jobs import RESULT_COLUMNS, format_event, verify_job, write_event_job
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_rows
from lockstep_command import FAILED_STATUS, run_lockstep

pytestmark = pytest.mark.xdist_group("lost_output")

DIFFERENT_STATUS = 1


def run_failing_verify(directory):
    return run_lockstep(directory, "verify", "job.sql", expected_status=FAILED_STATUS).stderr


def test_a_deleted_directory_is_not_verified(kafka, driver, tmp_path):
    WindowJob(kafka, driver, tmp_path, "filesystem").publish_windows(2)
    shutil.rmtree(tmp_path / "output")
    assert "output cannot be checked" in run_failing_verify(tmp_path)
    assert not (tmp_path / "output").exists()


def test_deleted_topics_are_neither_verified_nor_created(kafka, driver, tmp_path):
    job = WindowJob(kafka, driver, tmp_path, "kafka")
    job.publish_windows(2)
    topic = job.sink["topic"]
    driver.delete_topic(topic)
    driver.create_topic(topic, 1)
    assert "output cannot be checked" in run_failing_verify(tmp_path)
    driver.delete_topic(f"_lockstep.{topic}")
    for _ in range(2):
        assert f"the marker topic '_lockstep.{topic}' does not exist" in run_failing_verify(tmp_path)


@pytest.mark.parametrize("is_killed", [False, True], ids=["stopped", "killed"])
def test_a_directory_from_an_older_backup_is_different(kafka, driver, tmp_path, is_killed):
    job = WindowJob(kafka, driver, tmp_path, "filesystem")
    job.publish_windows(1)
    shutil.copytree(tmp_path / "output", tmp_path / "backup")
    job.publish_windows(4)
    if is_killed:
        with RunningJob(tmp_path) as process:
            process.wait_for_checkpoints(2)
    verify_job(tmp_path)
    shutil.rmtree(tmp_path / "output")
    (tmp_path / "backup").rename(tmp_path / "output")
    assert "3 of 4 due rows are missing" in verify_job(tmp_path, expected_status=DIFFERENT_STATUS)


def test_a_stateless_query_does_not_hide_lost_windows_of_its_sink(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, [Message(format_event(seconds)) for seconds in (1, 11, 25)])
    copy = ("copies", RESULT_COLUMNS, FILE_SINK, "SELECT t, k, -1, score FROM events")
    write_event_job(tmp_path, get_table_options(kafka, topic), other_queries=[copy])
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(read_file_rows(tmp_path)) == 5, "5 rows")
        job.stop()
    verify_job(tmp_path)
    for path in tmp_path.glob("output/results/part-*"):
        path.write_text("".join(line for line in path.read_text().splitlines(True) if '"event_count":-1' in line))
    assert "2 of 5 due rows are missing" in verify_job(tmp_path, expected_status=DIFFERENT_STATUS)


def test_rows_that_await_a_roll_are_required_but_need_not_be_visible(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, [Message(format_event(seconds)) for seconds in (1, 11, 25)])
    sink = FILE_SINK | {"sink.rolling-policy.rollover-interval": "1 h"}
    write_event_job(tmp_path, get_table_options(kafka, topic), sink=sink)
    pending_directory = tmp_path / "output/results/_pending"
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: any(pending_directory.glob("part-*")), "a pending file")
        job.wait_for_checkpoints(10)
    verify_job(tmp_path)
    shutil.rmtree(pending_directory)
    assert "due rows are missing" in verify_job(tmp_path, expected_status=DIFFERENT_STATUS)
