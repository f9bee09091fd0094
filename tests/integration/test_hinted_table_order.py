"""The canonical order of a hinted table that an edit has added."""

import pytest
from known_bugs import mark_known_bug
from lockstep_command import run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

WATERMARK_ORDER = {"scan.order": "watermark"}
HINTED_VIEW = "CREATE VIEW hinted AS SELECT * FROM events /*+ OPTIONS('scan.startup.mode' = 'earliest-offset') */;"
UNION_VIEW = "CREATE VIEW all_events AS SELECT * FROM hinted UNION ALL SELECT * FROM others;"


@pytest.mark.parametrize("is_edited", [False, pytest.param(True, marks=mark_known_bug(387))])
def test_a_backfill_orders_a_hinted_table_as_the_live_job_did(is_edited, kafka, driver, tmp_path):
    """Both tables have the same event times, so their indexes decide which price is first."""
    topics = [EventTopic(kafka, driver) for _ in range(2)]
    for price, topic in enumerate(topics, 1):
        topic.produce_seconds(range(25), price=price)
    source_sql = topics[0].declare_table(options=WATERMARK_ORDER)
    query_sql = declare_sink("totals") + format_insert("totals")
    if is_edited:
        run_until_window(tmp_path, source_sql + query_sql, "totals", 10)
    sql = source_sql + HINTED_VIEW + query_sql + topics[1].declare_table("others", WATERMARK_ORDER) + UNION_VIEW
    sql += declare_sink("prices") + format_insert("prices", "all_events", "FIRST_VALUE(price)")
    run_until_window(tmp_path, sql, "prices", 10, "--allow-changes")
    run_lockstep(tmp_path, "verify", "job.sql")
    backfill_directory = tmp_path / "backfill"
    backfill_directory.mkdir()
    overrides = run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout
    (backfill_directory / "overrides.jsonl").write_text(overrides)
    run_until_window(backfill_directory, sql, "prices", 10, "--overrides", "overrides.jsonl")
    assert read_totals(backfill_directory, "prices") == read_totals(tmp_path, "prices")
