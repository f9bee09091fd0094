"""Edits that change a query's state fingerprint, but keep its state."""

import pytest
from adoption_jobs import OPERATORS, TOTALS, VIEWS, count_rows, preview_edit, produce_keys, set_time_zone
from event_jobs import ObservedJob, read_audit, verify_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("adopted_state")

SKIP_SETTING = "SET 'lockstep.skip.failing-results' = 'true'"


@pytest.fixture
def topic(kafka, driver):
    return EventTopic(kafka, driver)


@pytest.mark.parametrize(("total", "operators"), OPERATORS)
def test_a_time_zone_with_the_same_offset_keeps_open_windows(total, operators, topic, tmp_path):
    sql = topic.declare_table() + declare_sink("totals")
    sql += format_insert("totals", total=TOTALS[total], where="WHERE price > 0")
    topic.produce_seconds(range(5))
    for index, zone in enumerate(["UTC", "Europe/London", "UTC"]):
        topic.produce_seconds(range(10 * index + 5, 10 * index + 15))
        arguments = ["--allow-changes", "--operators", operators, "--nodes", 1 + index % 2]
        run_until_window(tmp_path, set_time_zone(zone, sql), "totals", 10 * index, *arguments)
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 10}


def test_a_time_zone_with_another_offset_during_an_open_window_replaces_its_query(topic, tmp_path):
    sql = topic.declare_table() + declare_sink("totals") + declare_sink("seasons") + format_insert("totals")
    sql += format_insert("seasons").replace("'10' SECOND", "'99' DAY")
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, sql, "totals", 0)
    report = preview_edit(tmp_path, set_time_zone("Europe/London", sql))
    assert "'totals' is edited" in report
    assert "'seasons' is replaced" in report
    assert "'totals' is replaced" in preview_edit(tmp_path, set_time_zone("Europe/Paris", sql))


@pytest.mark.parametrize(("total", "operators"), OPERATORS)
def test_an_added_key_condition_applies_to_the_groups_of_open_windows(total, operators, topic, tmp_path):
    def run_job(having, start_second):
        sql = topic.declare_table() + declare_sink("totals") + declare_sink("others")
        sql += format_insert("totals", total=TOTALS[total], having=having)
        sql += format_insert("others", total="CAST(SUM(CAST(price + 1 AS DOUBLE)) AS BIGINT)")
        run_until_window(tmp_path, sql, "totals", start_second, "--allow-changes", "--operators", operators)

    produce_keys(topic, [2, 7, 12])
    run_job("", 0)
    run_job("HAVING k <> 'c'", 0)
    produce_keys(topic, [17, 22])
    run_job("HAVING k <> 'c'", 10)
    produce_keys(topic, [27, 32])
    run_job("HAVING UPPER(k) <> 'B' AND k <> 'c'", 20)
    assert count_rows(tmp_path, "totals") == {(0, 2): 3, (10, 2): 2, (20, 2): 1}
    assert count_rows(tmp_path, "others") == {(0, 4): 3, (10, 4): 3, (20, 4): 3}


def test_a_removed_key_condition_replaces_the_query(topic, tmp_path):
    """The open window lacks the rows that the condition has dropped."""
    sql = topic.declare_table() + declare_sink("totals")
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, sql + format_insert("totals", having="HAVING k <> 'c'"), "totals", 0)
    assert "'totals' is replaced" in preview_edit(tmp_path, sql + format_insert("totals"))


def test_a_query_does_not_take_the_state_that_another_keeps(topic, tmp_path):
    sql = topic.declare_table() + declare_sink("totals") + declare_sink("copies") + format_insert("totals")
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, sql + format_insert("copies"), "totals", 0)
    topic.produce_seconds(range(15, 25))
    sql += format_insert("copies", having="HAVING k <> 'a'")
    run_until_window(tmp_path, sql, "totals", 10, "--allow-changes")
    assert (read_totals(tmp_path, "totals"), read_totals(tmp_path, "copies")) == ({0: 10, 10: 10}, {0: 10})


def fail_on_stored_record(topic, directory, sql, expected_error="division by zero", options=()):
    """A checkpoint has the record of second 24, whose price is 0, in the state of the view. Returns the error."""
    topic.produce_seconds(range(24))
    topic.produce_seconds([24], price=0)
    (directory / "job.sql").write_text(sql)
    with ObservedJob(directory, *options) as job:
        job.wait_for_input(25)
        job.wait_until(lambda: 10 in read_totals(directory, "totals"), "window 10")
        job.stop()
    topic.produce_seconds(range(25, 45))
    error = run_lockstep(directory, "run", "job.sql", *options, expected_status=FAILED_STATUS).stderr
    assert expected_error in error
    return error


@pytest.mark.parametrize("view", [*VIEWS, "join_condition"])
def test_an_expression_that_fails_on_a_row_in_state_is_repaired(view, topic, tmp_path):
    sql = topic.declare_table() + declare_sink("totals")
    if view == "join_condition":
        sql += VIEWS["join"].replace(";", " AND (b.price + 1) / a.price > 0;") + format_insert("totals", "derived")
    else:
        sql += VIEWS[view] + format_insert("totals", "derived", "SUM(1 / price)")
    fail_on_stored_record(topic, tmp_path, sql)
    sql = sql.replace("/ price", "/ NULLIF(price, 0)").replace("/ a.price", "/ NULLIF(a.price, 0)")
    assert "'totals' is edited" in run_until_window(tmp_path, sql, "totals", 30, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 9, 30: 10}


def test_a_cast_that_fails_on_a_row_in_state_is_repaired(topic, tmp_path):
    sql = topic.declare_table() + declare_sink("totals") + VIEWS["deduplication"]
    sql += format_insert("totals", "derived", "SUM(CAST(IF(price = 0, 'x', '1') AS BIGINT))")
    fail_on_stored_record(topic, tmp_path, sql, "BIGINT")
    run_until_window(tmp_path, sql.replace("CAST(IF", "TRY_CAST(IF"), "totals", 30, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 9, 30: 10}


@pytest.mark.parametrize(
    ("view", "operators"), [*((view, "native") for view in [*VIEWS, "join_condition"]), ("join_condition", "reference")]
)
def test_a_row_in_state_that_fails_a_function_is_skipped(view, operators, topic, tmp_path):
    """The setting is needed only until the job has passed the row."""
    length = "CHAR_LENGTH(REPEAT('x', IF({}price = 0, 100000000, 1)))"
    sql = topic.declare_table() + declare_sink("totals") + declare_sink("counts") + format_insert("counts")
    if view == "join_condition":
        sql += VIEWS["join"].replace(";", f" AND {length.format('a.')} + b.price > 0;")
        sql += format_insert("totals", "derived")
    else:
        sql += VIEWS[view] + format_insert("totals", "derived", f"SUM({length.format('')})")
    options = ["--operators", operators]
    assert SKIP_SETTING in fail_on_stored_record(topic, tmp_path, sql, "exceeds the limit", options)
    run_until_window(tmp_path, f"{SKIP_SETTING};{sql}", "totals", 30, "--nodes", 2, *options)
    topic.produce_seconds(range(45, 55))
    assert "1 results failed an expression" in run_until_window(tmp_path, sql, "totals", 40, *options)
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 9, 30: 10, 40: 10}
    assert read_totals(tmp_path, "counts")[20] == 10
    (entry,) = read_audit(tmp_path, "--records")
    assert (entry["kind"], entry["sinks"]) == ("skipped_result", ["totals"])
    assert "exceeds the limit" in entry["reason"] and 0 in entry["values"]
    assert "verified: 10 committed rows" in verify_job(tmp_path)


@pytest.mark.parametrize("view", VIEWS)
def test_the_replacement_of_a_failed_aggregate_keeps_the_operator_below_it(view, topic, tmp_path):
    length = "CHAR_LENGTH(REPEAT(k, IF(price = 0, 100000000, 1)))"
    sql = topic.declare_table() + declare_sink("totals") + VIEWS[view].replace("BY ms", "BY received_ms")
    sql += format_insert("totals", "derived", f"SUM({length})")
    fail_on_stored_record(topic, tmp_path, sql, "exceeds the limit")
    sql = sql.replace(length, f"CASE WHEN price <> 0 THEN {length} END")
    other_sql = sql.replace("BY received_ms", "BY ms").replace("'1.5'", "'1.6'")
    if view == "join":
        report = preview_edit(tmp_path, other_sql)
        assert "is replaced" in report and "keep their state" not in report
    else:
        assert "cannot join a running job" in preview_edit(tmp_path, other_sql, REFUSED_STATUS)
        topic.produce_seconds([45], received_ms=START_MS + 30_000)  # It repeats the key of the first record.
    topic.produce_seconds(range(45, 55))
    run_until_window(tmp_path, sql, "totals", 30, "--allow-changes")
    run_until_window(tmp_path, sql, "totals", 40, "--nodes", 2)
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 30: 10, 40: 10}


def test_a_repair_does_not_exchange_the_states_of_two_aggregates(topic, tmp_path):
    sql = topic.declare_table() + declare_sink("totals") + VIEWS["deduplication"]
    fail_on_stored_record(topic, tmp_path, sql + format_insert("totals", "derived", "SUM(1 / price) - SUM(2 * price)"))
    sql += format_insert("totals", "derived", "SUM(2 * price) - SUM(1 / NULLIF(price, 0))")
    assert "'totals' is replaced" in run_until_window(tmp_path, sql, "totals", 30, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: -10, 10: -10, 30: 10}
