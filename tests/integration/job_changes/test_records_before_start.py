"""A record that a job's start has left out does not prevent an edit over the table that the job reads."""

import pytest
from kafka_driver import Message
from lockstep_command import run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

START = {"scan.startup.mode": "specific-offsets", "scan.startup.specific-offsets": "partition:0,offset:6"}


@pytest.mark.parametrize("edit", ["added", "replaced"])
@pytest.mark.parametrize("omitted_record", ["malformed", "control"])
def test_an_edit_ignores_a_malformed_record_before_the_start(omitted_record, edit, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(5))
    driver.produce(topic.name, [Message("hello" if omitted_record == "malformed" else '{"ms": 0}', 0)])
    topic.produce_seconds(range(5, 27))
    sql = topic.declare_table(options=START) + declare_sink("totals")
    run_until_window(tmp_path, sql + format_insert("totals"), "totals", 10)

    sink = "added" if edit == "added" else "totals"
    if edit == "added":
        sql += format_insert("totals") + declare_sink("added")
    sql += format_insert(sink, total="SUM(price)")
    (tmp_path / "job.sql").write_text(sql)
    run_lockstep(tmp_path, "run", "job.sql", "--dry-run")
    topic.produce_seconds(range(27, 55))
    run_until_window(tmp_path, sql, sink, 40, "--allow-changes")
    assert read_totals(tmp_path, sink)[30] == 10
