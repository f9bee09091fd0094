"""A query that is added with a sink below another sink's path writes no window that the outer marker has passed."""

import json
import subprocess

import pytest
from background_process import RunningJob
from known_bugs import mark_known_bug
from lockstep_command import BINARY, REFUSED_STATUS, read_committed_rows
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, run_until_window


def list_window_starts(directory):
    rows = map(json.loads, read_committed_rows(directory / "output")["totals"])
    return sorted(int(row["start_time"][14:16]) * 60 + int(row["start_time"][17:19]) for row in rows)


@pytest.mark.parametrize(
    "added_path",
    [pytest.param("totals/region=eu", marks=mark_known_bug(662)), "totals"],
    ids=["nested_path", "control_same_path"],
)
def test_an_added_sink_writes_nothing_behind_the_outer_marker(added_path, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(45))
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    run_until_window(tmp_path, sql, "totals", 30)
    marker = json.loads(max(tmp_path.glob("output/totals/_lockstep/complete-*")).read_text())
    assert marker["watermark"] >= START_MS + 39_999
    assert list_window_starts(tmp_path) == [0, 10, 20, 30]

    sql += topic.declare_table("eu_events") + declare_sink("added", added_path) + format_insert("added", "eu_events")
    (tmp_path / "job.sql").write_text(sql)
    preview = subprocess.run([BINARY, "run", "job.sql", "--dry-run"], cwd=tmp_path, capture_output=True, text=True)
    if preview.returncode == REFUSED_STATUS and added_path != "totals":
        return
    topic.produce_seconds(range(45, 65))
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: list_window_starts(tmp_path).count(50) == 2, "window 50 of both queries")
        job.stop()
    assert [start for start in list_window_starts(tmp_path) if start < 40] == [0, 10, 20, 30]
