"""A field is added to a ROW column of a temporal join's table."""

import json

from adoption_jobs import preview_edit
from event_jobs import FILE_SOURCE
from kafka_jobs import format_options
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_savepoints import START_MS, get_file_sink, run_until_event
from recorded_upgrades import write_input

EVENT_COUNT = 30_000
STOP_EVENT_COUNT = 300
NARROW_TYPE = "ROW<price INT>"
WIDE_TYPE = "ROW<tax INT, price INT>"


def declare_source(name, row_type, constraint=""):
    return f"""CREATE TABLE {name} (id INT, details {row_type}, price AS details.price, ms BIGINT,
        t AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR t AS t {constraint}) WITH ({format_options(FILE_SOURCE)});"""


def declare_sink(name):
    return f"CREATE TABLE {name} (amount INT) WITH ({format_options(get_file_sink(name))});"


def format_job(row_type, price):
    sql = declare_source("events", NARROW_TYPE) + declare_source(
        "versions", row_type, ", PRIMARY KEY (id) NOT ENFORCED"
    )
    query = f"SELECT {price} FROM events e JOIN versions FOR SYSTEM_TIME AS OF e.t v ON e.id = v.id"
    return f"{sql} {declare_sink('prices')} INSERT INTO prices {query};"


def start_job(directory, price):
    events = (
        {"id": index % 7, "details": {"price": index, "tax": -index}, "ms": START_MS + index}
        for index in range(EVENT_COUNT)
    )
    write_input(directory, [map(json.dumps, events)])
    (directory / "job.sql").write_text(format_job(NARROW_TYPE, price))
    run_until_event(directory, STOP_EVENT_COUNT)


def read_amounts(directory, sink_name):
    return sorted(map(int, read_committed_rows(directory / "output")[sink_name]))


def test_a_join_that_reads_a_computed_column_ignores_the_added_field(tmp_path):
    start_job(tmp_path, "v.price")
    (tmp_path / "job.sql").write_text(format_job(WIDE_TYPE, "v.price"))
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_amounts(tmp_path, "prices") == list(range(EVENT_COUNT))


def test_a_join_that_stores_the_row_needs_another_table_for_the_added_field(tmp_path):
    start_job(tmp_path, "v.details.price")
    preview = preview_edit(tmp_path, format_job(WIDE_TYPE, "v.details.price"), expected_status=REFUSED_STATUS)
    refusal = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    for message in [preview, refusal]:
        assert "every nested field of 'details'" in message and "declare another table" in message

    sql = format_job(NARROW_TYPE, "v.details.price") + declare_source("wide_events", WIDE_TYPE) + declare_sink("taxes")
    (tmp_path / "job.sql").write_text(sql + "INSERT INTO taxes SELECT details.tax FROM wide_events;")
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")
    assert read_amounts(tmp_path, "prices") == list(range(EVENT_COUNT))
    assert read_amounts(tmp_path, "taxes") == list(range(1 - EVENT_COUNT, 1))
