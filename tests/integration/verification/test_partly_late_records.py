"""The audit trail lists a record that lateness keeps from only some results."""

import json
import shutil

import pytest
from event_jobs import (
    FILE_SOURCE,
    ObservedJob,
    format_event,
    read_audit,
    verify_job,
    write_event_job,
    write_partitions,
    write_two_table_job,
)
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options
from lockstep_command import read_committed_rows, run_lockstep

AGGREGATE = "SELECT window_end, k, COUNT(*), MAX(score) FROM TABLE({}) GROUP BY window_start, window_end, k"
SLICES = "TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND, INTERVAL '2' MINUTE"
PAIRS = "SELECT CAST(a.t AS TIMESTAMP(3)), a.k, 1, b.score FROM "
INTERVAL = "ON a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '3' SECOND"
VERSIONS = "FOR SYSTEM_TIME AS OF a.t AS b ON a.k = b.k"
QUERIES = {
    "hop": AGGREGATE.format(f"HOP({SLICES})"),
    "ordered_hop": AGGREGATE.format(f"HOP({SLICES})").replace("MAX", "SUM"),
    "cumulate": AGGREGATE.format(f"CUMULATE({SLICES})"),
    "session": AGGREGATE.format("SESSION(TABLE events PARTITION BY k, DESCRIPTOR(t), INTERVAL '20' SECOND)"),
    "interval_join": PAIRS + f"others a JOIN events b {INTERVAL}",
    "outer_interval_join": PAIRS + f"events a LEFT JOIN others b {INTERVAL}",
    "temporal_join_row": PAIRS + f"events a JOIN others {VERSIONS}",
    "temporal_join_version": PAIRS + f"others a JOIN events {VERSIONS}",
    "over": "SELECT t, k, COUNT(*) OVER (PARTITION BY k ORDER BY t "
    "RANGE BETWEEN INTERVAL '10' SECOND PRECEDING AND CURRENT ROW), score FROM events",
}
DELAYED_EVENT = (15, 1)
EVENTS = sorted([(5, 1), DELAYED_EVENT, *((seconds, 0) for seconds in range(60))])
OTHER_EVENTS = [(seconds, 1) for seconds in range(60)]


def run_query(directory, name, events, *options, watermark_delay_seconds=1):
    """Returns the sorted output rows."""
    for table_name, table_events in [("events", events), ("others", OTHER_EVENTS)]:
        write_partitions(directory / table_name, [[format_event(*event) for event in table_events]])
    sources = (FILE_SOURCE | {"path": path} for path in ("events", "others"))
    sql_path = write_two_table_job(directory, *sources, {"results": QUERIES[name]}) / "job.sql"
    sql = sql_path.read_text().replace("INTERVAL '1' SECOND", f"INTERVAL '{watermark_delay_seconds}' SECOND")
    for table_name in ("events", "others"):
        if f"{table_name} {VERSIONS}" in sql:
            sql = sql.replace(f"{table_name} (k BIGINT", f"{table_name} (k BIGINT PRIMARY KEY NOT ENFORCED")
    sql_path.write_text(sql)
    run_lockstep(directory, "run", "job.sql", "--report=report.json", *options)
    return sorted(read_committed_rows(directory / "output")["results"])


@pytest.mark.parametrize("options", [["--nodes", 2], ["--operators", "reference"]], ids=["native", "reference"])
@pytest.mark.parametrize("name", QUERIES)
def test_a_delayed_record_that_changes_the_output_is_listed(tmp_path, name, options):
    events = [event for event in EVENTS if event != DELAYED_EVENT]
    offset = events.index((31, 0))
    events.insert(offset, DELAYED_EVENT)
    assert run_query(tmp_path / "sorted", name, EVENTS) != run_query(tmp_path, name, events, *options)
    assert read_audit(tmp_path / "sorted", "--records") == []
    position = {"table": "events", "partition": 0, "offset": offset, "row": 0}
    details = {"kind": "late", "drops": 0, "sinks": ["results"], "partial_sinks": ["results"]}
    assert read_audit(tmp_path, "--records") == [position | details]
    assert sum(totals["late"] for totals in read_audit(tmp_path, "--json")) == 1
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["late_rows"], report["partly_late_rows"]) == (0, 1)
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory=expected", "--late-records=late.jsonl")
    assert json.loads((tmp_path / "late.jsonl").read_text()) == position | {"sink": "results", "is_partial": True}
    verify_job(tmp_path, "--strict")


@pytest.mark.parametrize("name", QUERIES)
def test_sorted_records_with_equal_times_are_not_late_without_a_watermark_delay(tmp_path, name):
    assert run_query(tmp_path, name, EVENTS, watermark_delay_seconds=0)
    assert read_audit(tmp_path, "--records") == []


def test_a_delayed_row_whose_version_is_still_valid_is_not_late(tmp_path):
    events = [(70, 1), (90, 1), (65, 1)]
    assert len(run_query(tmp_path, "temporal_join_row", events)) == 3
    assert read_audit(tmp_path, "--records") == []


def test_partly_late_records_before_a_savepoint_leave_the_totals_undecided(kafka, driver, tmp_path):
    topic = create_topic(driver)
    write_event_job(tmp_path, get_table_options(kafka, topic) | {"scan.order": "watermark"}, QUERIES["hop"])

    def compute_totals(seconds, event_count, *options):
        driver.produce(topic, [Message(format_event(second)) for second in seconds])
        with ObservedJob(tmp_path, *options) as job:
            job.wait_for_input(event_count)
            job.stop()
        (totals,) = read_audit(tmp_path, "--json")
        return totals["late"], totals.get("undecided")

    assert compute_totals([31, 15], 2) == (1, None)
    run_lockstep(tmp_path, "savepoint", "create", "savepoint")
    shutil.rmtree(tmp_path / ".lockstep")
    assert compute_totals([16], 3, "--from-savepoint", "savepoint") == (1, ["accepted", "late"])
