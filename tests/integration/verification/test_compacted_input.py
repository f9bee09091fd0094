"""A replay notices the records that compaction has removed since the job read them, and no other gaps."""

import uuid

import pytest
from background_process import RunningJob
from compacted_topics import COMPACTION_SETTINGS
from cutover_jobs import COLUMNS, DIFFERENT_STATUS, SESSIONS, WINDOWS, add_settings, format_time, make_row
from event_jobs import EVENT_COLUMNS, format_event, verify_job
from kafka_driver import Message
from kafka_jobs import BOUNDED, FILE_SINK, create_topic, get_table_options, read_file_rows, run_job, write_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from replay_jobs import has_marker, record_positions, run_until_watermark
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("compacted_input")


class KeyedTopic:
    def __init__(self, kafka, driver):
        self._driver = driver
        self.name = create_topic(driver, settings=COMPACTION_SETTINGS | {"cleanup.policy": "delete"})
        self._source = get_table_options(kafka, self.name)

    def produce_seconds(self, seconds, key=None, **options):
        """Without `key`, each record has its own."""
        messages = [Message(format_event(time), key=key or str(time)) for time in seconds]
        self._driver.produce(self.name, messages, **options)

    def remove_record(self, last_seconds, offset=0):
        """The broker compacts only closed segments, so this repeats the record at `last_seconds`.

        Each repetition has its own key. Otherwise, the cleaner's timing would decide which of them leave gaps.
        """
        self._driver.change_topic_settings(self.name, {"cleanup.policy": "compact"})

        def is_compacted():
            self.produce_seconds([last_seconds], key=uuid.uuid4().hex)
            return all(message.offset != offset for message in self._driver.consume(self.name))

        wait_until(is_compacted, "compaction")

    def write_job(self, directory, query=WINDOWS, options=BOUNDED):
        return write_job(directory, self._source | options, FILE_SINK, EVENT_COLUMNS, COLUMNS, query)


def export_overrides(directory):
    """Returns the arguments of a backfill."""
    path = directory / "overrides.jsonl"
    path.write_text(run_lockstep(directory, "audit", "job.sql", "--overrides").stdout)
    return "--overrides", path


def test_no_replay_accepts_a_topic_that_was_compacted_after_the_job_read_it(kafka, driver, tmp_path):
    topic = KeyedTopic(kafka, driver)
    topic.produce_seconds(range(5), key="repeated")
    topic.produce_seconds(range(5, 30))
    add_settings(topic.write_job(tmp_path, SESSIONS) / "job.sql", until=20)
    run_job(tmp_path)
    overrides = export_overrides(tmp_path)
    topic.remove_record(29)
    cause = "has only 26 of the 30 rows"

    for command in ("run", "reference"):
        backfill = topic.write_job(tmp_path / command, SESSIONS)
        assert cause in run_lockstep(backfill, command, "job.sql", *overrides, expected_status=REFUSED_STATUS).stderr
        assert read_file_rows(backfill) == []
    output = verify_job(tmp_path, expected_status=DIFFERENT_STATUS)
    assert cause in output
    assert output.splitlines()[-1].startswith("incomplete")
    for arguments in (
        ["reference", "job.sql", "--store", ".lockstep", "--output-directory", "replayed"],
        ["reconcile", "job.sql", "job.sql", "--flink-until", format_time(60), "--publish", "--trust-flink-retention"],
    ):
        assert cause in run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr
    assert read_file_rows(tmp_path) == []


@pytest.mark.parametrize("cause", ["transactions", "compaction", "inner_compaction"])
def test_gaps_that_the_job_saw_too_are_no_loss(cause, kafka, driver, tmp_path):
    topic = KeyedTopic(kafka, driver)
    if cause == "compaction":
        # Compaction would remove an earlier batch whole, and so leave a gap that this topic's policy does not allow.
        topic.produce_seconds(range(5), key="repeated", settings={"linger.ms": 60_000})
        topic.remove_record(29)
        driver.change_topic_settings(topic.name, {"cleanup.policy": "delete"})
    elif cause == "inner_compaction":
        topic.produce_seconds(range(5))
        topic.produce_seconds(range(5, 10), key="repeated")
        topic.remove_record(29, offset=8)
    else:
        for start, outcome in [(0, "commit"), (10, "abort"), (20, "commit")]:
            topic.produce_seconds(range(start, start + 10), settings={"transactional.id": topic.name}, outcome=outcome)
    run_job(topic.write_job(tmp_path))
    verify_job(tmp_path)
    backfill = topic.write_job(tmp_path / "backfill")
    run_lockstep(backfill, "run", "job.sql", *export_overrides(tmp_path))
    assert read_file_rows(backfill) == read_file_rows(tmp_path) != []


def test_a_range_after_the_removed_records_can_be_verified(kafka, driver, tmp_path):
    topic = KeyedTopic(kafka, driver)
    topic.produce_seconds(range(15), key="repeated")
    record_positions(topic.write_job(tmp_path, options={}), 14)
    topic.produce_seconds(range(15, 45))
    run_until_watermark(tmp_path, 44)
    topic.remove_record(44)
    assert "cannot decide" in verify_job(tmp_path, expected_status=DIFFERENT_STATUS)
    assert "verified: 2 committed rows" in verify_job(tmp_path, "--from", format_time(20))


def test_a_backfill_that_has_missed_removed_records_fails_at_its_end(kafka, driver, tmp_path):
    """Its first run has no row counts, which leaves the store as if compaction had overtaken it."""
    topic = KeyedTopic(kafka, driver)
    topic.produce_seconds(range(30), key="repeated")
    run_job(topic.write_job(tmp_path))
    option, path = export_overrides(tmp_path)
    topic.remove_record(29)
    backfill = topic.write_job(tmp_path / "backfill", options={})
    (backfill / "uncounted.jsonl").write_text(path.read_text().replace("row_counts", "ignored"))
    run_until_watermark(backfill, 29, option, "uncounted.jsonl")
    topic.produce_seconds([40])
    with RunningJob(backfill, option, path) as job:
        job.wait_until(lambda: has_marker(backfill, 40), "the completeness marker")
        job.process.terminate()
        assert "may have missed records" in job.wait_for_exit(FAILED_STATUS)


def test_a_backfill_after_retention_must_select_complete_windows(kafka, driver, tmp_path):
    topic = KeyedTopic(kafka, driver)
    topic.produce_seconds(range(50))
    run_job(topic.write_job(tmp_path))
    overrides = export_overrides(tmp_path)
    driver.delete_records(topic.name, 0, 15)
    backfill = topic.write_job(tmp_path / "backfill")
    message = run_lockstep(backfill, "run", "job.sql", *overrides, expected_status=REFUSED_STATUS).stderr
    assert "'lockstep.window-end.after'" in message
    add_settings(backfill / "job.sql", after=40)
    run_lockstep(backfill, "run", "job.sql", *overrides)
    assert read_file_rows(backfill) == [make_row(40, 50, 0, 10)]
