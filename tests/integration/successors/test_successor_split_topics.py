"""At a boundary, each topic of a predecessor's table is checked, also if the successor has one table for each."""

import pytest
from kafka_jobs import BOUNDED
from lockstep_command import REFUSED_STATUS, run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals

BOUNDARY = "SET 'lockstep.window-end.{}' = '2024-01-01 00:00:50';\n"


@pytest.mark.parametrize(
    "event_time",
    ["COALESCE(ms, received_ms)", "ms"],
    ids=["other_expression", "control_same_expression"],
)
def test_unread_records_of_a_split_topic_refuse_the_successor(event_time, kafka, driver, tmp_path):
    """Both expressions have the same value in each record."""
    first, second = EventTopic(kafka, driver), EventTopic(kafka, driver)
    first.produce_seconds(range(60))
    second.produce_seconds(range(45))
    sql = BOUNDARY.format("until") + first.declare_table("events", BOUNDED | {"topic": f"{first.name};{second.name}"})
    (tmp_path / "job.sql").write_text(sql + declare_sink("totals", "totals-0") + format_insert("totals"))
    run_lockstep(tmp_path, "run", "job.sql", "--store", "store-0", timeout=60)
    second.produce_seconds(range(45, 60))
    assert read_totals(tmp_path, "totals-0")[40] == 15

    sql = BOUNDARY.format("after") + first.declare_table("events", BOUNDED)
    sql += second.declare_table("others", BOUNDED).replace("LTZ(ms", f"LTZ({event_time}")
    sql += declare_sink("totals", "totals-1") + format_insert("totals")
    sql += declare_sink("other_totals") + format_insert("other_totals", "others")
    (tmp_path / "job.sql").write_text(sql)
    arguments = ["run", "job.sql", "--store", "store-1", "--predecessor", "store-0"]
    result = run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS, timeout=60)
    assert "may be partial" in result.stderr
