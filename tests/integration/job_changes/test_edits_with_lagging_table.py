"""An edit keeps the rows of a leading table that wait for a lagging one before their consumer."""

import time

import pytest
from event_jobs import verify_job
from tumble_jobs import (
    UNION_VIEW,
    EventTopic,
    declare_sink,
    format_insert,
    produce_pairs,
    read_totals,
    run_until_window,
)

COUNT_VIEW = """
CREATE VIEW {0}_counts AS SELECT window_start, window_end, COUNT(*) AS total
FROM TUMBLE(TABLE {0}, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY window_start, window_end;
"""
JOIN_SQL = """
INSERT INTO totals SELECT b.window_start, b.total + w.total
FROM bids_counts b JOIN wins_counts w ON b.window_start = w.window_start AND b.window_end = w.window_end;
"""


def test_a_removed_idle_timeout_keeps_the_results_of_the_leading_table(kafka, driver, tmp_path):
    """They still wait during the first run without the timeout."""
    topics = {name: EventTopic(kafka, driver) for name in ("bids", "wins")}
    sql = "".join(topic.declare_table(name) + COUNT_VIEW.format(name) for name, topic in topics.items())
    sql += declare_sink("totals") + JOIN_SQL
    topics["bids"].produce_seconds(range(95))
    topics["wins"].produce_seconds(range(35))
    run_until_window(tmp_path, "SET 'table.exec.source.idle-timeout' = '1 h';\n" + sql, "totals", 20)
    topics["wins"].produce_seconds(range(35, 55))
    run_until_window(tmp_path, sql, "totals", 40)
    topics["bids"].produce_seconds(range(95, 125))
    topics["wins"].produce_seconds(range(55, 125))
    run_until_window(tmp_path, sql, "totals", 110)
    assert read_totals(tmp_path, "totals") == dict.fromkeys(range(0, 120, 10), 20)
    verify_job(tmp_path)


@pytest.mark.parametrize("edit_count", [1, 2])
def test_an_added_key_condition_keeps_the_deduplicated_rows_of_the_leading_table(edit_count, kafka, driver, tmp_path):
    bids, wins = EventTopic(kafka, driver), EventTopic(kafka, driver)
    sql = bids.declare_table("bids") + wins.declare_table("wins") + UNION_VIEW + declare_sink("totals")
    first_timestamp_ms = round(time.time() * 1000) - 600_000
    produce_pairs(driver, bids.name, range(95), first_timestamp_ms)
    produce_pairs(driver, wins.name, range(35), first_timestamp_ms)
    run_until_window(tmp_path, sql + format_insert("totals"), "totals", 20)
    produce_pairs(driver, wins.name, range(35, 55), first_timestamp_ms)
    having = "HAVING k <> 'b'"
    run_until_window(tmp_path, sql + format_insert("totals", having=having), "totals", 40, "--allow-changes")
    produce_pairs(driver, bids.name, range(95, 125), first_timestamp_ms)
    produce_pairs(driver, wins.name, range(55, 125), first_timestamp_ms)
    having += " AND k <> 'c'" * (edit_count - 1)
    run_until_window(tmp_path, sql + format_insert("totals", having=having), "totals", 110, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 38} | dict.fromkeys(range(10, 120, 10), 40)
