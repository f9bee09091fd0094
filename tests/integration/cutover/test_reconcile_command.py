"""`reconcile` at a boundary at minute 10, with a directory in place of Flink. Each test has a control case."""

import time

import pytest
from event_jobs import ObservedJob, read_audit, verify_job
from lockstep_command import run_lockstep
from reconcile_jobs import read_event_counts, run_until_input, write_session_job
from tumble_jobs import EventTopic

PENDING_STATUS = 1


def publish_sessions(directory, flink_minute, expected_status=0):
    options = ["--flink-until", f"2024-01-01 00:{flink_minute}:00", "--publish", "--trust-flink-files"]
    run_lockstep(directory, "reconcile", "job.sql", "flink", *options, expected_status=expected_status)


@pytest.mark.parametrize("key", ["a", None, "a\nb"])
def test_a_repeated_command_publishes_a_session_once(key, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590, 595, 600], k=key)
    topic.produce_seconds(range(590, 900), k="long")
    topic.produce_seconds([1200], k="last")
    write_session_job(tmp_path, topic.declare_table())
    run_until_input(tmp_path, 314)
    publish_sessions(tmp_path, 12, PENDING_STATUS)
    publish_sessions(tmp_path, 18)
    assert read_event_counts(tmp_path) == [3, 310]
    verify_job(tmp_path)


@pytest.mark.parametrize("idle_timeout", ["1 h", "3 s"])
def test_a_partition_that_was_idle_at_the_stop_keeps_its_later_records(idle_timeout, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds(range(590, 605), partition=0, k="first")
    topic.produce_seconds(range(590, 610), partition=1)
    write_session_job(tmp_path, topic.declare_table(options={"scan.watermark.idle-timeout": idle_timeout}))
    with ObservedJob(tmp_path) as job:
        job.wait_for_input(35)
        if idle_timeout == "3 s":
            job.wait_until(
                lambda: [row["kind"] for row in read_audit(tmp_path, "--overrides")].count("idle") >= 2, "idle"
            )
        job.wait_for_checkpoints(20)
        job.stop()
    # Partition 1 lags, but is in order and never pauses for as long as the idle timeout.
    for partition, key, seconds in [(1, "a", range(610, 620)), (0, "later", [700]), (1, "a", range(620, 640))]:
        topic.produce_seconds(seconds, partition, k=key)
        time.sleep(0.3)  # The next record is in a later tick.
    for partition in [0, 1]:
        topic.produce_seconds([1200], partition, k="last")
    (tmp_path / "flink/sessions/part-0").write_text('"2024-01-01 00:11:40","2024-01-01 00:12:10",later,1\n')
    publish_sessions(tmp_path, 18)
    assert read_event_counts(tmp_path) == [15, 50]


@pytest.mark.parametrize("has_expired", [False, True])
def test_a_reconciled_cutover_does_not_repeat_an_expired_row_of_flink(has_expired, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    # Both engines drop the record of second 570, which would have joined the sessions of seconds 550 and 595.
    for key, second in [("a", 550), ("a", 595), ("later", 700), ("a", 570), ("last", 1200)]:
        topic.produce_seconds([second], k=key)
    write_session_job(tmp_path, topic.declare_table(options={"scan.order": "watermark"}), "after")
    flink_file = tmp_path / "flink/sessions/part-0"
    flink_file.write_text('"2024-01-01 00:09:10","2024-01-01 00:09:40",a,1\n')
    run_until_input(tmp_path, 5)
    publish_sessions(tmp_path, 10)
    event_counts = read_event_counts(tmp_path)
    if has_expired:
        flink_file.unlink()
    publish_sessions(tmp_path, 18)
    assert read_event_counts(tmp_path) == event_counts == [1, 1]


def test_a_late_record_after_a_reconciled_cutover_repeats_no_row_of_flink(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([550, 595, 1200])
    write_session_job(tmp_path, topic.declare_table(options={"scan.order": "watermark"}), "after")
    run_until_input(tmp_path, 3)
    publish_sessions(tmp_path, 10)
    topic.produce_seconds([570])
    publish_sessions(tmp_path, 18)
    assert read_event_counts(tmp_path) == [1]


def test_a_dropped_record_at_the_last_time_of_a_row_leaves_one_attribution(kafka, driver, tmp_path):
    """Of the three records of second 560, both engines drop the second one, and the third joins the next session."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([550, 560, 595, 560, 585, 560, 1200])
    write_session_job(tmp_path, topic.declare_table(options={"scan.order": "watermark"}), "after")
    (tmp_path / "flink/sessions/part-0").write_text('"2024-01-01 00:09:10","2024-01-01 00:09:50",a,2\n')
    run_until_input(tmp_path, 7)
    publish_sessions(tmp_path, 10)
    assert read_event_counts(tmp_path) == [3]
