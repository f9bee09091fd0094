"""An added query emits only whole windows, and none that its sink's marker has passed."""

import json

import pytest
from background_process import RunningJob
from event_jobs import ObservedJob, verify_job
from kafka_driver import Message
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

SINKS = declare_sink("totals") + declare_sink("added")
COPY_INSERT = "INSERT INTO {} SELECT ts, ms FROM {};\n"
WINDOW_ROW_INSERT = (
    "INSERT INTO added SELECT window_start, ms FROM TUMBLE(TABLE {}, DESCRIPTOR(ts), INTERVAL '10' SECOND);\n"
)


def read_marker(directory, directory_name):
    return json.loads(max((directory / "output" / directory_name).glob("_lockstep/complete-*")).read_text())


def read_refusal(directory, sql):
    (directory / "job.sql").write_text(sql)
    return run_lockstep(
        directory, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS, timeout=30
    ).stderr


def run_until_seconds(directory, sql, first_second, end_second):
    """Checks that `added` has one row for each of these seconds."""
    (directory / "job.sql").write_text(sql)

    def read_seconds():
        rows = read_committed_rows(directory / "output").get("added", [])
        return sorted((json.loads(row)["total"] - START_MS) // 1000 for row in rows)

    with RunningJob(directory, "--allow-changes") as job:
        job.wait_until(lambda: end_second - 1 in read_seconds(), "the last row")
    assert read_seconds() == list(range(first_second, end_second))


def test_rows_that_were_read_in_watermark_order_still_bound_an_added_query(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds([1, 12])
    topic.produce_seconds([1, 35], partition=1)
    sql = SINKS + format_insert("totals")
    run_until_window(tmp_path, topic.declare_table(options={"scan.order": "watermark"}) + sql, "totals", 0)
    run_until_window(tmp_path, topic.declare_table() + sql, "totals", 0)
    for partition in range(2):
        topic.produce_seconds([36, 45, 55], partition)
    run_until_window(tmp_path, topic.declare_table() + sql + format_insert("added"), "added", 40, "--allow-changes")
    assert read_totals(tmp_path, "totals")[30] == 3
    assert read_totals(tmp_path, "added") == {40: 2}


@pytest.mark.parametrize("has_aggregate", [False, True])
def test_windows_without_an_aggregate_need_a_new_table_after_stateless_queries(has_aggregate, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)
    topic.produce_seconds(range(1, 25))
    topic.produce_seconds([0], partition=1)  # It stops the ordered reading of partition 0.
    sql = topic.declare_table(options={"scan.order": "watermark"}) + SINKS + declare_sink("copies")
    sql += COPY_INSERT.format("copies", "events") + (format_insert("totals") if has_aggregate else "")
    run_until_window(tmp_path, sql, "copies", 24)
    topic.produce_seconds(range(25, 40))
    assert "CREATE TABLE ... LIKE events" in read_refusal(tmp_path, sql + WINDOW_ROW_INSERT.format("events"))
    run_until_seconds(tmp_path, sql + "CREATE TABLE copied LIKE events;" + WINDOW_ROW_INSERT.format("copied"), 0, 40)


@pytest.mark.parametrize("keeps_aggregate", [False, True])
def test_windows_without_an_aggregate_start_after_the_rows_of_stateful_queries(
    keeps_aggregate, kafka, driver, tmp_path
):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    (tmp_path / "job.sql").write_text(topic.declare_table() + SINKS + format_insert("totals"))
    with ObservedJob(tmp_path) as job:
        job.wait_for_input(25)
        job.stop()
    topic.produce_seconds(range(25, 50))
    sql = topic.declare_table() + SINKS + (format_insert("totals") if keeps_aggregate else "")
    run_until_seconds(tmp_path, sql + WINDOW_ROW_INSERT.format("events"), 30, 50)


def test_a_query_over_a_new_table_writes_nothing_behind_the_marker_of_its_sink(kafka, driver, tmp_path):
    topic, other_topic = EventTopic(kafka, driver), EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    sql = topic.declare_table() + SINKS + format_insert("totals")
    run_until_window(tmp_path, sql, "totals", 10)
    other_topic.produce_seconds(range(55), price=100)
    sql += other_topic.declare_table("refunds")
    assert "marker of 'totals' has already passed" in read_refusal(
        tmp_path, sql + COPY_INSERT.format("totals", "refunds")
    )
    run_until_window(tmp_path, sql + format_insert("totals", "refunds", "SUM(price)"), "totals", 40, "--allow-changes")
    assert len(read_committed_rows(tmp_path / "output")["totals"]) == 4
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 30: 1000, 40: 1000}


@pytest.mark.parametrize("window", ["TUMBLE(TABLE events", "SESSION(TABLE events PARTITION BY k"])
def test_an_added_query_omits_the_window_of_an_outlier_that_it_has_missed(window, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)

    def produce_events(seconds, append_second=None):
        messages = [
            Message(
                json.dumps({"k": "a", "ms": START_MS + second * 1000}),
                0,
                timestamp=START_MS + (append_second or second) * 1000,
            )
            for second in seconds
        ]
        driver.produce(topic.name, messages)

    def format_query(sink):
        return format_insert(sink).replace("TUMBLE(TABLE events", window)

    sql = topic.declare_table(options={"scan.watermark.max-lead": "1 min"}) + SINKS + format_query("totals")
    produce_events([0])
    produce_events([305, 200_000_000], append_second=1)
    produce_events([20])
    run_until_window(tmp_path, sql, "totals", 0)
    produce_events([100, 300, 400, 500])
    run_until_window(tmp_path, sql + format_query("added"), "added", 400, "--allow-changes")
    assert read_totals(tmp_path, "totals")[300] == 2
    assert read_totals(tmp_path, "added") == {100: 1, 400: 1}
    gaps = [gap for gap in read_marker(tmp_path, "added")["gaps"] if gap["after_watermark"] is not None]
    assert gaps[0]["after_watermark"] < START_MS + 305_000 < gaps[0]["until_window_start"] < START_MS + 400_000
    assert "not verifiable" not in verify_job(tmp_path)
