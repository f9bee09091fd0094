"""Cutover and rollback with sessions on which the engines disagree, and `lockstep reconcile`."""

import collections
import json

import pytest
from cutover_jobs import (
    COLUMNS,
    DIFFERENT_STATUS,
    SESSIONS,
    WINDOWS,
    add_settings,
    format_time,
    make_row,
    make_split_session,
    reconcile,
    run_file_job,
)
from event_jobs import (
    EVENT_COLUMNS,
    START_TIME,
    ObservedJob,
    format_event,
    verify_job,
)
from flink_job import FlinkJob
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options, read_file_rows
from lockstep_command import REFUSED_STATUS, run_lockstep
from server_process import wait_until

# Never true. It keeps Flink from moving the condition below the aggregate, after which it refuses the savepoint.
PUSHDOWN_BARRIER = "CHAR_LENGTH(CAST(n AS STRING)) < 0"


def test_cutover_publishes_the_session_that_neither_engine_emits(tmp_path):
    """Flink has committed key 2 with other bounds. Key 3 ends before the boundary, and is Flink's in any case."""
    events = [(5, 3), (19, 2), *make_split_session(30)]
    run_file_job(tmp_path, events, [make_row(19, 24, 2, 2)], after=30)
    assert read_file_rows(tmp_path) == [make_row(25, 37, 1, 4)]
    assert reconcile(tmp_path, 29, "--publish", expected_status=DIFFERENT_STATUS) == (
        [],
        "pending: 0 rows published, 0 repeated, 1 sessions pending",
    )
    missing_row = make_row(20, 26, 1, 2)
    assert reconcile(tmp_path, 30, expected_status=DIFFERENT_STATUS)[0] == [("missing", missing_row)]
    assert reconcile(tmp_path, 30, "--publish")[0] == [("published", missing_row)]
    assert reconcile(tmp_path, 30, "--publish")[0] == []
    assert read_file_rows(tmp_path) == [missing_row, make_row(25, 37, 1, 4)]
    verify_job(tmp_path)


def test_cutover_publishes_nothing_if_flink_split_the_session_too(tmp_path):
    run_file_job(tmp_path, make_split_session(30), [make_row(20, 26, 1, 2)], after=30)
    assert reconcile(tmp_path, 30, "--publish")[0] == []


def test_session_that_only_flink_split_is_reported_as_repeated(tmp_path):
    run_file_job(tmp_path, sorted(make_split_session(30)), [make_row(20, 26, 1, 2)], after=30)
    rows, _ = reconcile(tmp_path, 30, "--publish", expected_status=DIFFERENT_STATUS)
    assert rows == [("repeated", make_row(20, 37, 1, 6))]


@pytest.mark.parametrize("has_earlier_row", [False, True])
def test_the_other_records_of_a_discarded_row_of_flink_are_published(tmp_path, has_earlier_row):
    """Flink's last row has the record at 25, with which the job's second session begins."""
    flink_rows = [make_row(20, 24, 1, 1), make_row(22, 29, 1, 2)] if has_earlier_row else [make_row(20, 29, 1, 3)]
    run_file_job(tmp_path, [(20, 1), (22, 1), (28, 2), (25, 1), (28, 1)], flink_rows, after=30)
    repeated_row = make_row(25, 32, 1, 2)
    missing_row = make_row(22, 26, 1, 1) if has_earlier_row else make_row(20, 26, 1, 2)
    rows, _ = reconcile(tmp_path, 30, "--publish", expected_status=DIFFERENT_STATUS)
    assert rows == [("published", missing_row), ("repeated", repeated_row)]
    reconcile(tmp_path, 30, "--publish", expected_status=DIFFERENT_STATUS)
    committed_rows = sorted(read_file_rows(tmp_path), key=lambda row: row["window_start"])
    assert committed_rows == [missing_row, repeated_row, make_row(28, 32, 2, 1)]


def test_rollback_publishes_only_the_records_that_flink_has_not_committed(tmp_path):
    """Flink dropped the record at 29, and so began a session after the boundary."""
    run_file_job(tmp_path, [(time, 1) for time in (24, 26, 29, 32, 34)], [make_row(32, 38, 1, 2)], until=30)
    assert "pending" in reconcile(tmp_path, 37, "--publish", expected_status=DIFFERENT_STATUS)[1]
    assert reconcile(tmp_path, 38, "--publish")[0] == [("published", make_row(24, 33, 1, 3))]
    assert reconcile(tmp_path, 38, "--publish")[0] == []


def test_sink_without_the_session_key_is_refused(tmp_path):
    run_file_job(tmp_path, make_split_session(30), [], SESSIONS.replace("k, COUNT", "COUNT(*), COUNT"), after=30)
    arguments = ("reconcile", "job.sql", "flink", "--flink-until", format_time(30))
    assert "PARTITION BY key" in run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS).stderr


def test_diff_skips_a_session_that_may_be_open_in_flink(tmp_path):
    events = [(0, 2), (10, 2), *make_split_session(30)]
    events.insert(4, (23, 3))
    run_file_job(tmp_path, events, [make_row(0, 4, 2, 1), make_row(10, 14, 2, 1), make_row(23, 27, 3, 1)])
    assert "equal: 2 rows" in run_lockstep(tmp_path, "diff", "job.sql", "flink").stdout
    arguments = ("diff", "job.sql", "flink", "--until", format_time(37))
    assert "1 unexplained" in run_lockstep(tmp_path, *arguments, expected_status=DIFFERENT_STATUS).stdout


class Migration:
    """One input topic, and two output topics that Flink and Lockstep share."""

    def __init__(self, kafka, driver, directory):
        self._kafka, self._driver, self._directory = kafka, driver, directory
        self._input_topic = create_topic(driver, 2)
        self._topics = {"sessions": create_topic(driver), "windows": create_topic(driver)}
        self.events = []

    def write_sql(self, name, session_condition=None, window_condition=None, start_seconds=0):
        start = {"scan.startup.mode": "timestamp", "scan.startup.timestamp-millis": get_epoch_millis(start_seconds)}
        source = get_table_options(self._kafka, self._input_topic) | start
        if name == "job.sql":
            source["scan.order"] = "watermark"  # In append order, the engines would agree on the split session.
        statements = [f"CREATE TABLE events ({EVENT_COLUMNS}) WITH ({format_options(source)})"]
        for sink, topic in self._topics.items():
            options = get_table_options(self._kafka, topic) | {
                "scan.startup.mode": None,
                "sink.delivery-guarantee": "exactly-once",
                "sink.transactional-id-prefix": f"{topic}-{start_seconds}",
                "properties.transaction.timeout.ms": 600_000,
            }
            statements.append(f"CREATE TABLE {sink} ({COLUMNS}) WITH ({format_options(options)})")
        for sink, query, condition in (
            ("sessions", SESSIONS, session_condition),
            ("windows", WINDOWS, window_condition),
        ):
            statements.append(
                f"INSERT INTO {sink} "
                + (f"SELECT * FROM ({query}) WHERE {condition} OR {PUSHDOWN_BARRIER}" if condition else query)
            )
        path = self._directory / name
        path.write_text(";\n".join(statements) + ";\n")
        return path

    def produce(self, begin, end, boundary=None):
        """Partition 0 has the split session. Partition 1 follows it, so that Flink finds no record late."""
        events = [(event, 0) for event in make_split_session(boundary)] if boundary else []
        events += [((end - 1, 0), 0)] + [((time, 2 + time // 7), 1) for time in range(begin, end)]
        self.events += [event for event, _ in events]
        messages = [
            Message(format_event(*event), partition, timestamp=get_epoch_millis(event[0]))
            for event, partition in events
        ]
        self._driver.produce(self._input_topic, messages)

    def read_rows(self, sink):
        return [json.loads(message.value) for message in self._driver.consume(self._topics[sink])]

    def wait_for_window(self, end):
        def has_window():
            return format_time(end) in [row["window_end"] for row in self.read_rows("windows")]

        wait_until(has_window, f"the window that ends at {end} s")

    def count_events(self, sink):
        counts = collections.Counter()
        for row in self.read_rows(sink):
            counts[row["k"]] += row["event_count"]
        return counts


def get_epoch_millis(seconds):
    return round((START_TIME.timestamp() + seconds) * 1000)


@pytest.mark.xdist_group("handover")
def test_migration_guide_with_real_flink_counts_every_record_once(kafka, driver, tmp_path):
    migration = Migration(kafka, driver, tmp_path)
    cutover, rollback = (f"TIMESTAMP '{format_time(seconds)}'" for seconds in (40, 80))
    with FlinkJob(migration.write_sql("flink.sql")) as flink:
        migration.produce(0, 25)
        migration.wait_for_window(20)
        savepoint = flink.stop_with_savepoint(tmp_path / "savepoints")

    flink_path = migration.write_sql("flink.sql", f"window_end <= {cutover}", f"window_end <= {cutover}")
    add_settings(migration.write_sql("job.sql"), after=40)
    with FlinkJob(flink_path, savepoint) as flink, ObservedJob(tmp_path) as job:
        migration.produce(25, 65, boundary=40)
        migration.wait_for_window(40)
        migration.wait_for_window(60)
        flink.stop_with_savepoint(tmp_path / "savepoints")
        assert reconcile(tmp_path, 40, "--publish", flink="flink.sql")[0] == [("published", make_row(30, 36, 1, 2))]
        job.stop()

    add_settings(tmp_path / "job.sql", until=80)
    flink_path = migration.write_sql("flink.sql", f"window_start >= {rollback}", f"window_end > {rollback}", 60)
    with ObservedJob(tmp_path, "--allow-changes") as job, FlinkJob(flink_path) as flink:
        migration.produce(65, 105, boundary=80)
        expected_counts = collections.Counter(key for _, key in migration.events)
        migration.produce(120, 135)
        migration.wait_for_window(130)
        job.wait_for_status(
            lambda status: all(
                (query.get("complete_watermark") or 0) >= get_epoch_millis(80) for query in status["queries"]
            ),
            "the rollback boundary",
        )
        job.stop()
        flink.stop_with_savepoint(tmp_path / "savepoints")
    rows, _ = reconcile(tmp_path, 110, "--publish", flink="flink.sql")
    assert ("published", make_row(75, 87, 1, 4)) in rows
    assert reconcile(tmp_path, 110, "--publish", flink="flink.sql")[0] == []
    for sink in ("sessions", "windows"):
        counts = migration.count_events(sink)
        assert {key: counts[key] for key in expected_counts} == expected_counts, sink
    verify_job(tmp_path)
