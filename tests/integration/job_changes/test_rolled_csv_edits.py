"""A rolled CSV file has the rows of one layout."""

import pytest
from kafka_jobs import FILE_SINK
from sink_edit_jobs import CLOCK_QUERY, ROLLING, read_refusal, run_and_kill
from tumble_jobs import EventTopic, declare_sink, format_insert, run_until_window


def format_csv_job(topic, delimiter=",", has_extra_column=False):
    sink = declare_sink("totals", options=FILE_SINK | ROLLING | {"format": "csv", "csv.field-delimiter": delimiter})
    if has_extra_column:
        sink = sink.replace("BIGINT", "BIGINT, currency STRING")
    total = "COUNT(*), 'USD'" if has_extra_column else "COUNT(*)"
    return topic.declare_table() + CLOCK_QUERY + sink + format_insert("totals", total=total)


@pytest.mark.parametrize(
    ("edit", "new_suffix"),
    [({"delimiter": ";"}, ";10"), ({"has_extra_column": True}, ",10,USD")],
    ids=["option", "column"],
)
def test_the_layout_changes_only_after_a_roll(edit, new_suffix, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    run_and_kill(tmp_path, format_csv_job(topic))
    assert "rolled CSV" in read_refusal(tmp_path, format_csv_job(topic, **edit))
    run_until_window(tmp_path, format_csv_job(topic), "clock", 10)
    topic.produce_seconds(range(25, 45))
    run_until_window(tmp_path, format_csv_job(topic, **edit), "clock", 30, "--allow-changes")
    paths = sorted((tmp_path / "output/results").glob("part-*"))
    suffixes = [[line.rpartition('"')[2] for line in path.read_text().splitlines()] for path in paths]
    assert suffixes == [[",10"] * 2, [new_suffix] * 2]
