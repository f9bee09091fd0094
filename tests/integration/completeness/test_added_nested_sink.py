"""An edit of a sink below another sink's path keeps the promise of the outer marker."""

import json

import pytest
from background_process import RunningJob
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, run_until_window


def read_outer_marker(directory):
    return json.loads(max(directory.glob("output/totals/_lockstep/complete-*")).read_text())


def list_window_starts(directory):
    rows = map(json.loads, read_committed_rows(directory / "output")["totals"])
    return sorted(int(row["start_time"][14:16]) * 60 + int(row["start_time"][17:19]) for row in rows)


@pytest.mark.parametrize(
    "added_path",
    ["totals/region=eu", "totals"],
    ids=["nested_path", "control_same_path"],
)
def test_an_added_sink_writes_nothing_behind_the_outer_marker(added_path, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(45))
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    run_until_window(tmp_path, sql, "totals", 30)
    assert read_outer_marker(tmp_path)["watermark"] >= START_MS + 39_999
    assert list_window_starts(tmp_path) == [0, 10, 20, 30]

    sql += topic.declare_table("eu_events") + declare_sink("added", added_path) + format_insert("added", "eu_events")
    (tmp_path / "job.sql").write_text(sql)
    topic.produce_seconds(range(45, 65))
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: list_window_starts(tmp_path).count(50) == 2, "window 50 of both queries")
        job.stop()
    assert [start for start in list_window_starts(tmp_path) if start < 40] == [0, 10, 20, 30]


def test_a_nested_sink_of_a_removed_sink_gets_no_earlier_rows(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(45))
    tables = topic.declare_table() + declare_sink("clock") + format_insert("clock")
    run_until_window(tmp_path, tables + declare_sink("totals") + format_insert("totals"), "totals", 30)
    run_until_window(tmp_path, tables, "clock", 30, "--allow-changes")
    tables += topic.declare_table("eu_events") + declare_sink("added", "totals/region=eu")
    (tmp_path / "job.sql").write_text(tables + "INSERT INTO added SELECT CAST(ts AS TIMESTAMP(3)), 1 FROM eu_events;")
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS, timeout=60)
    assert "has already passed" in result.stderr


def test_the_outer_marker_stays_before_the_open_window_of_a_removed_nested_sink(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(45))
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    run_until_window(tmp_path, sql + declare_sink("eu", "totals/region=eu") + format_insert("eu"), "totals", 30)
    topic.produce_seconds(range(45, 65))
    run_until_window(tmp_path, sql, "totals", 50, "--allow-changes")
    assert list_window_starts(tmp_path).count(40) == 1
    marker = read_outer_marker(tmp_path)
    assert marker["watermark"] < START_MS + 49_999 < marker["output_watermark"]
