"""Edits that the documents allow are accepted, and keep the state."""

import pytest
from background_process import RunningJob
from lockstep_command import REFUSED_STATUS, run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("valid_edits")


@pytest.fixture
def topic(kafka, driver):
    event_topic = EventTopic(kafka, driver)
    event_topic.produce_seconds(range(15))
    return event_topic


def check_edit_is_accepted(directory, sql, edited_sql):
    run_until_window(directory, sql, "totals", 0)
    (directory / "job.sql").write_text(edited_sql)
    run_lockstep(directory, "run", "job.sql", "--dry-run")


def test_a_rollback_an_hour_after_the_watermark_is_accepted_outside_utc(topic, tmp_path):
    """The events start at 19:00 in New York."""
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    sql = f"SET 'table.local-time-zone' = 'America/New_York';\n{sql}"
    check_edit_is_accepted(tmp_path, sql, f"SET 'lockstep.window-end.until' = '2023-12-31 20:00:00';\n{sql}")
    (tmp_path / "job.sql").write_text(f"SET 'lockstep.window-end.until' = '2023-12-31 19:00:10';\n{sql}")
    run_lockstep(tmp_path, "run", "job.sql", "--dry-run", expected_status=REFUSED_STATUS)


def test_a_job_with_a_hint_can_gain_a_sink(topic, tmp_path):
    def run_job(sinks, hints, start_second):
        """`hints` has a number for the hints of each query's source and sink."""
        sql = topic.declare_table() + "".join(map(declare_sink, sinks))
        for sink, (hours, parallelism) in hints.items():
            table = f"(SELECT * FROM events /*+ OPTIONS('scan.watermark.idle-timeout' = '{hours} h') */)"
            sql += format_insert(f"{sink} /*+ OPTIONS('sink.parallelism' = '{parallelism}') */").replace(
                "TABLE events", table
            )
        (tmp_path / "job.sql").write_text(sql)
        with RunningJob(tmp_path, "--allow-changes", "--nodes", len(hints), "--report", "report.json") as job:
            job.wait_until(lambda: all(start_second in read_totals(tmp_path, sink) for sink in hints), "the window")
            job.stop()
        topic.produce_seconds(range(start_second + 15, start_second + 25))

    run_job(["totals"], {"totals": (1, 1)}, 0)
    run_job(["totals", "added"], {"added": (2, 1), "totals": (1, 1)}, 10)
    run_job(["totals", "added"], {"totals": (1, 2)}, 20)
    run_job(["totals", "added", "third"], {"third": (3, 1), "totals": (1, 2)}, 30)
    for sink, end_second in [("totals", 40), ("added", 20), ("third", 40)]:
        assert read_totals(tmp_path, sink) == dict.fromkeys(range(0, end_second, 10), 10)
    run_lockstep(tmp_path, "verify", "job.sql")
    run_lockstep(tmp_path, "reference", "job.sql", "--store", ".lockstep", "--output-directory", "expected")
