"""A sink's markers describe its present content, and exclude only the copies of a job that would contradict them."""

import os

import pytest
from ancestry_jobs import RESTORE
from background_process import RunningJob
from event_jobs import RESULT_COLUMNS, format_count_query, verify_job, write_event_job
from kafka_jobs import FILE_SINK, consume_ids, create_topic, get_table_options, make_messages, read_file_ids, write_job
from lockstep_command import run_lockstep
from marker_jobs import START_TIME_MS, ForkedJob
from replay_jobs import has_marker, produce_events, run_until_watermark
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("marker_consistency")

DIFFERENT_STATUS = 1


def test_a_running_job_does_not_raise_the_marker_of_a_topic_that_another_job_has_claimed(kafka, driver, tmp_path):
    job = ForkedJob(kafka, driver, tmp_path, "kafka")
    with RunningJob(tmp_path) as old_job:
        job.produce_second(13)
        old_job.wait_until(lambda: job.read_marker()["watermark"] == START_TIME_MS + 13_000, "the marker")
        driver.delete_topic(job.sink["topic"])
        driver.create_topic(job.sink["topic"], 1)
        write_job(tmp_path / "new", get_table_options(kafka, create_topic(driver)), job.sink)
        with RunningJob(tmp_path / "new") as new_job:
            new_job.wait_for_checkpoints(1)
            marker = job.read_marker()
            job.produce_second(15)
            wait_until(lambda: old_job.process.poll() is not None or job.read_marker() != marker, "an exit or a marker")
    assert job.read_marker()["watermark"] == -(2**63)


@pytest.mark.parametrize(
    "other_path",
    ["output/results", "output/results/"],
    ids=["same_spelling", "trailing_slash"],
)
def test_a_savepoint_is_restored_after_its_job_has_only_raised_the_marker(kafka, driver, tmp_path, other_path):
    topic = create_topic(driver, settings={"retention.ms": -1})
    produce_events(driver, topic, [(1, 0), (11, 0)])
    other_sink = ("others", RESULT_COLUMNS, FILE_SINK | {"path": other_path}, format_count_query(20))
    write_event_job(tmp_path, get_table_options(kafka, topic), other_queries=[other_sink])
    run_until_watermark(tmp_path, 11)
    run_lockstep(tmp_path, "savepoint", "create", "savepoint")
    produce_events(driver, topic, [(15, 0)])
    run_until_watermark(tmp_path, 15)
    produce_events(driver, topic, [(45, 0)])
    run_until_watermark(tmp_path, 45, *RESTORE)
    assert "verified: 3 committed rows" in verify_job(tmp_path, *RESTORE[:2])


def kill_job_and_delete_files(directory, is_published):
    """Unless a second checkpoint precedes the kill, the store still has the deleted rows."""
    with RunningJob(directory, "--checkpoint-interval", "3s") as job:
        job.wait_until(is_published, "the publication")
        job.wait_until(lambda: any(directory.glob("output/results/_lockstep/published-*")), "its record")
    for path in directory.glob("output/results/part-*"):
        path.unlink()


def test_a_row_behind_the_marker_must_be_visible_although_the_store_has_it(kafka, driver, tmp_path):
    topic = create_topic(driver, settings={"retention.ms": -1})
    produce_events(driver, topic, [(1, 0), (11, 0)])
    write_event_job(tmp_path, get_table_options(kafka, topic))
    kill_job_and_delete_files(tmp_path, lambda: has_marker(tmp_path, 11))
    assert "1 of 1 due rows are missing" in verify_job(tmp_path, expected_status=DIFFERENT_STATUS)


def test_a_row_of_a_published_checkpoint_must_be_visible_although_the_store_has_it(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    write_job(tmp_path, get_table_options(kafka, topic))
    kill_job_and_delete_files(tmp_path, lambda: len(read_file_ids(tmp_path)) == 10)
    verify_job(tmp_path, expected_status=DIFFERENT_STATUS)


def test_a_published_kafka_row_must_be_visible_although_the_store_has_it(kafka, driver, tmp_path):
    """Unless a second checkpoint precedes the kill, the store still has the deleted rows."""
    topic, output_topic = create_topic(driver), create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    write_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic))
    with RunningJob(tmp_path, "--checkpoint-interval", "3s") as job:
        job.wait_until(lambda: len(consume_ids(driver, output_topic)) == 10, "the publication")
    driver.delete_records(output_topic, 0, -1)
    assert consume_ids(driver, output_topic) == []
    verify_job(tmp_path, expected_status=DIFFERENT_STATUS)


@pytest.mark.parametrize("clause", ["", "PARTITIONED BY (k)"], ids=["plain", "partitioned"])
def test_a_sink_is_verified_while_rows_beyond_its_marker_await_a_roll(kafka, driver, tmp_path, clause):
    topic = create_topic(driver, settings={"retention.ms": -1})
    produce_events(driver, topic, [(1, 0), (2, 1), (11, 0), (12, 1)])
    sink = FILE_SINK | {"sink.rolling-policy.rollover-interval": "1 h"}
    path = write_event_job(tmp_path, get_table_options(kafka, topic), sink=sink) / "job.sql"
    path.write_text(path.read_text().replace(f"({RESULT_COLUMNS})", f"({RESULT_COLUMNS}) {clause}"))

    def has_pending_file():
        return any(names for _, _, names in os.walk(tmp_path / "output/results/_pending"))

    with RunningJob(tmp_path) as job:
        job.wait_until(has_pending_file, "a pending file")
        job.stop()
    produce_events(driver, topic, [(25, 0)])
    with RunningJob(tmp_path) as job:
        job.wait_until(has_pending_file, "a pending file")
    assert "verified: 2 committed rows" in verify_job(tmp_path)
