"""A stateless query that needs watermarks reads a topic in append order."""

from background_process import RunningJob
from kafka_jobs import FILE_SINK, format_options
from tumble_jobs import EventTopic, declare_sink, format_insert, run_until_window

ARCHIVE_OPTIONS = FILE_SINK | {
    "path": "archive",
    "sink.partition-commit.policy.kind": "success-file",
    "sink.partition-commit.trigger": "partition-time",
    "sink.partition-commit.delay": "1 d",
}
ARCHIVE_SQL = f"""
CREATE TABLE archive (ms BIGINT, dt STRING) PARTITIONED BY (dt) WITH ({format_options(ARCHIVE_OPTIONS)});
INSERT INTO archive SELECT ms, DATE_FORMAT(ts, 'yyyy-MM-dd') FROM events;
"""


def count_archived_rows(directory):
    return sum(len(path.read_text().splitlines()) for path in directory.glob("archive/dt=*/part-*"))


def test_a_time_in_the_future_gives_no_success_file(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    (tmp_path / "job.sql").write_text(topic.declare_table() + ARCHIVE_SQL)
    topic.produce_seconds(range(10))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: count_archived_rows(tmp_path) == 10, "10 rows")
        topic.produce_seconds([75 * 365 * 86400, *range(10, 30)])
        job.wait_until(lambda: count_archived_rows(tmp_path) == 31, "31 rows")
        job.wait_for_checkpoints(2)
        job.stop()
    assert not list(tmp_path.glob("archive/*/_SUCCESS"))


def test_the_last_stateful_query_can_be_removed(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    sql = topic.declare_table() + ARCHIVE_SQL
    run_until_window(tmp_path, sql + declare_sink("totals") + format_insert("totals"), "totals", 10)
    topic.produce_seconds(range(25, 30))
    (tmp_path / "job.sql").write_text(sql)
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: count_archived_rows(tmp_path) == 30, "30 rows")
        job.stop()
