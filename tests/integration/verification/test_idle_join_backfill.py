"""A backfill with a live job's overrides has its rows of a window join with an idle table."""

from event_jobs import ObservedJob, format_event, write_two_table_job
from kafka_driver import Message
from kafka_jobs import BOUNDED, create_topic, get_table_options, read_file_rows
from kafka_progress_jobs import COUNTS, format_join_query
from lockstep_command import run_lockstep


def test_a_bounded_backfill_has_the_live_rows_if_a_table_stays_idle(kafka, driver, tmp_path):
    topic, idle_topic = create_topic(driver), create_topic(driver)

    def write_join_job(directory, options):
        idle_options = get_table_options(kafka, idle_topic) | options | {"scan.watermark.idle-timeout": "1 s"}
        queries = {"results": format_join_query(COUNTS)}
        return write_two_table_job(directory, get_table_options(kafka, topic) | options, idle_options, queries)

    def export_overrides():
        return run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout

    messages = [Message(format_event(seconds)) for seconds in (2, 12, 22, 32)]
    driver.produce(topic, messages[:2])
    driver.produce(idle_topic, messages[:2])
    with ObservedJob(write_join_job(tmp_path, {})) as job:
        job.wait_for_checkpoints(1)
        job.wait_until(lambda: '"idle"' in export_overrides(), "the idle timeout")
        driver.produce(topic, messages[2:])
        job.wait_for_input(6)
        job.wait_for_checkpoints(40)  # They take at least 4 s, in which the last step ends.
        job.wait_until(lambda: read_file_rows(tmp_path), "the first window")
        job.stop()
    backfill_directory = write_join_job(tmp_path / "backfill", BOUNDED)
    (backfill_directory / "overrides.jsonl").write_text(export_overrides())
    run_lockstep(backfill_directory, "run", "job.sql", "--parallelism", 2, "--overrides", "overrides.jsonl")
    backfill_rows = read_file_rows(backfill_directory)
    assert [row for row in read_file_rows(tmp_path) if row not in backfill_rows] == []
