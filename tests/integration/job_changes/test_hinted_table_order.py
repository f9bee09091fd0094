"""The canonical order of a hinted table that an edit has added."""

import pytest
from lockstep_command import run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

WATERMARK_ORDER = {"scan.order": "watermark"}
HINTED_VIEW = "CREATE VIEW hinted AS SELECT * FROM events /*+ OPTIONS('scan.startup.mode' = 'earliest-offset') */;"
UNION_VIEW = "CREATE VIEW all_events AS SELECT * FROM hinted UNION ALL SELECT * FROM others;"


@pytest.mark.parametrize("edit", ["none", "new hint", "table before a hint"])
def test_a_backfill_orders_a_hinted_table_as_the_live_job_did(edit, kafka, driver, tmp_path):
    """Both tables have the same event times, so their indexes decide which price is first."""
    topics = [EventTopic(kafka, driver) for _ in range(2)]
    for price, topic in enumerate(topics, 1):
        topic.produce_seconds(range(25), price=price)
    source_sql = topics[0].declare_table(options=WATERMARK_ORDER)
    query_sql = declare_sink("totals") + format_insert("totals")
    others_sql = topics[1].declare_table("others", WATERMARK_ORDER)
    prices_sql = UNION_VIEW + declare_sink("prices") + format_insert("prices", "all_events", "FIRST_VALUE(price)")
    sql = source_sql + HINTED_VIEW + query_sql + others_sql + prices_sql
    if edit == "new hint":
        run_until_window(tmp_path, source_sql + query_sql, "totals", 10)
    elif edit == "table before a hint":
        tables_sql, hinted_sql = source_sql + declare_sink("totals"), HINTED_VIEW + format_insert("totals", "hinted")
        run_until_window(tmp_path, tables_sql + hinted_sql, "totals", 10)
        refused_sql = tables_sql + others_sql + hinted_sql + prices_sql
        sql = tables_sql + hinted_sql + others_sql + prices_sql
        (tmp_path / "job.sql").write_text(refused_sql)
        refusal = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", "--dry-run", expected_status=2).stderr
        assert "before `others`; an OPTIONS hint" in refusal
        run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=2)
    for price, topic in enumerate(topics, 1):
        topic.produce_seconds(range(25, 55), price=price)
    run_until_window(tmp_path, sql, "prices", 40, "--allow-changes")
    run_lockstep(tmp_path, "verify", "job.sql")
    backfill_directory = tmp_path / "backfill"
    backfill_directory.mkdir()
    overrides = run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout
    (backfill_directory / "overrides.jsonl").write_text(overrides)
    run_until_window(backfill_directory, sql, "prices", 40, "--overrides", "overrides.jsonl")
    first_second = 30 if edit == "table before a hint" else 0  # The job had read the hinted table's earlier windows.
    backfill_totals = read_totals(backfill_directory, "prices")
    assert read_totals(tmp_path, "prices") == {
        second: backfill_totals[second] for second in range(first_second, 50, 10)
    }
