"""A query that gains a HAVING condition on its window, or on a key of a shared aggregate, keeps its open windows."""

import pytest
from adoption_jobs import OPERATORS, TOTALS, VIEWS, count_rows, preview_edit, produce_keys, set_time_zone
from hoisting_jobs import CLOCK_QUERY, WINDOWS, format_query
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("hoisted_conditions")


@pytest.fixture
def topic(kafka, driver):
    return EventTopic(kafka, driver)


def exclude_window_end(second):
    return f"window_end <> TIMESTAMP '2024-01-01 00:00:{second}'"


@pytest.mark.parametrize("operators", ["native", "reference"])
def test_an_added_window_condition_gives_the_rows_of_a_job_that_always_had_it(operators, topic, tmp_path):
    """The conditions drop no row that is due before the edit."""
    shapes = [
        (window, total)
        for window in WINDOWS.values()
        for total in ["COUNT(*)", "COUNT(DISTINCT ms)", "SUM(bid.amount)"]
    ]
    shapes += [
        (WINDOWS["tumble"], TOTALS["ordered"]),
        (WINDOWS["hop"] + " WHERE price > 0 AND k >= 'a'", "SUM(price + CHAR_LENGTH(k))"),
        (WINDOWS["hop"] + " WHERE 1 / price > 0", "COUNT(*) FILTER (WHERE bid.amount > 0)"),
        (WINDOWS["tumble"].replace("TABLE events", "TABLE derived"), "AVG(price)"),
        (
            f"(SELECT window_start, window_end, k, COUNT(*) AS n FROM {WINDOWS['hop']} "
            "GROUP BY window_start, window_end, k, ms)",
            "SUM(n)",
        ),
    ]

    def format_job(having):
        sql = topic.declare_table().replace("k STRING", "k STRING, bid ROW<amount INT, note STRING>")
        sql += VIEWS["deduplication"] + CLOCK_QUERY
        return sql + "".join(format_query(f"sink{index}", *shape, having) for index, shape in enumerate(shapes))

    def produce_bids(seconds):
        for second in seconds:
            for key in "ab":
                topic.produce_seconds([second], k=key, bid={"amount": second})

    edited_sql = format_job(f"HAVING {exclude_window_end(25)} AND (k = 'a' OR SECOND(window_end) NOT IN (23, 30))")
    arguments = ["--allow-changes", "--operators", operators]
    produce_bids([2, 7, 12])
    run_until_window(tmp_path, format_job(""), "clock", 0, *arguments)
    assert "replaced" not in run_until_window(tmp_path, edited_sql, "clock", 0, *arguments)
    produce_bids([17, 27, 99])
    run_until_window(tmp_path, edited_sql, "clock", 20, "--operators", operators, "--nodes", 2)
    (tmp_path / "expected").mkdir()
    run_until_window(tmp_path / "expected", edited_sql, "clock", 20, *arguments)
    rows, expected_rows = (
        {name: sorted(lines) for name, lines in read_committed_rows(directory / "output").items()}
        for directory in [tmp_path, tmp_path / "expected"]
    )
    assert len(expected_rows) == len(shapes) + 1
    assert rows == expected_rows


def test_a_query_with_an_added_window_condition_keeps_its_state_through_later_edits(topic, tmp_path):
    edits = [
        ("UTC", ""),
        ("UTC", f"HAVING {exclude_window_end(30)}"),
        ("Europe/London", f"HAVING {exclude_window_end(40)} AND k <> 'c'"),
        ("Europe/London", f"HAVING {exclude_window_end(40)} AND k <> 'c'"),
        ("UTC", "HAVING k <> 'c'"),
    ]
    produce_keys(topic, [2])
    for index, (zone, having) in enumerate(edits):
        produce_keys(topic, [10 * index + 7, 10 * index + 12])
        sql = topic.declare_table() + CLOCK_QUERY + declare_sink("totals") + format_insert("totals", having=having)
        arguments = ["--allow-changes", "--store", f"store{index}"]
        if index > 0:
            run_lockstep(tmp_path, "savepoint", "create", f"savepoint{index}", "--store", f"store{index - 1}")
            arguments += ["--from-savepoint", f"savepoint{index}"]
        run_until_window(tmp_path, set_time_zone(zone, sql), "clock", 10 * index, *arguments)
    assert count_rows(tmp_path, "totals") == {(0, 2): 3, (10, 2): 3, (20, 2): 2, (40, 2): 2}


def test_a_second_window_condition_applies_to_open_windows(topic, tmp_path):
    sql = topic.declare_table() + declare_sink("totals")
    having = f"HAVING {exclude_window_end(50)}"
    topic.produce_seconds(range(21))
    run_until_window(tmp_path, sql + format_insert("totals", having=having), "totals", 0)
    topic.produce_seconds(range(21, 35))
    sql += format_insert("totals", having=f"{having} AND {exclude_window_end(20)}")
    run_until_window(tmp_path, sql, "totals", 20, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 20: 10}


def test_a_window_condition_that_changes_the_values_replaces_the_query(topic, tmp_path):
    def format_job(having):
        sql = topic.declare_table() + CLOCK_QUERY + format_query("rounded", WINDOWS["hop"], TOTALS["ordered"], having)
        return sql + format_query("filtered", WINDOWS["session"] + " WHERE price > 0", having=having)

    topic.produce_seconds(range(15))
    run_until_window(tmp_path, format_job(""), "clock", 0)
    report = preview_edit(tmp_path, format_job(f"HAVING {exclude_window_end(50)}"))
    assert "'rounded' is replaced" in report
    assert "'filtered' is replaced" in report


@pytest.mark.parametrize(("total", "operators"), OPERATORS)
def test_queries_that_share_an_aggregate_gain_different_key_conditions(total, operators, topic, tmp_path):
    produce_keys(topic, [2])
    for index, excluded_keys in enumerate([("", ""), ("c", ""), ("c", "ab"), ("abc", "abc")]):
        produce_keys(topic, [10 * index + 7, 10 * index + 12])
        sql = topic.declare_table() + CLOCK_QUERY
        for name, keys in zip(["totals", "copies"], excluded_keys, strict=True):
            having = "HAVING " + " AND ".join(f"k NOT LIKE '{key}%'" for key in keys) if keys else ""
            sql += declare_sink(name) + format_insert(name, total=TOTALS[total], having=having)
        run_until_window(tmp_path, sql, "clock", 10 * index, "--allow-changes", "--operators", operators)
    assert count_rows(tmp_path, "totals") == {(0, 2): 3, (10, 2): 2, (20, 2): 2}
    assert count_rows(tmp_path, "copies") == {(0, 2): 3, (10, 2): 3, (20, 2): 1}


def test_a_key_condition_guards_the_arguments_once_the_aggregate_is_no_longer_shared(topic, tmp_path):
    tables = topic.declare_table() + declare_sink("totals") + declare_sink("copies")
    copies = format_insert("copies", total="SUM(1 / price)")
    edited_query = format_insert("totals", total="SUM(1 / price)", having="HAVING k <> 'c'")
    produce_keys(topic, [2, 7, 12])
    run_until_window(tmp_path, tables + copies + format_insert("totals", total="SUM(1 / price)"), "totals", 0)
    run_until_window(tmp_path, tables + copies + edited_query, "totals", 0, "--allow-changes")
    topic.produce_seconds([15], k="c", price=0)
    produce_keys(topic, [17, 22])
    run_until_window(tmp_path, tables + edited_query, "totals", 10, "--allow-changes")
    assert count_rows(tmp_path, "totals") == {(0, 2): 3, (10, 2): 2}


def test_a_query_with_an_added_window_condition_is_repaired(topic, tmp_path):
    tables = topic.declare_table() + declare_sink("totals") + VIEWS["deduplication"]
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, tables + format_insert("totals", "derived", "SUM(1 / price)"), "totals", 0)
    sql = tables + format_insert("totals", "derived", "SUM(1 / price)", having=f"HAVING {exclude_window_end(50)}")
    topic.produce_seconds(range(15, 24))
    topic.produce_seconds([24], price=0)
    run_until_window(tmp_path, sql, "totals", 10, "--allow-changes")
    topic.produce_seconds(range(25, 45))
    run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS)
    run_until_window(tmp_path, sql.replace("/ price", "/ NULLIF(price, 0)"), "totals", 30, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 9, 30: 10}


def test_sessions_stay_apart_when_a_query_gains_the_key_condition_of_another(topic, tmp_path):
    """Bug 460. The pause of key a divides only the sessions with the shorter gap."""

    def format_job(having):
        sql = topic.declare_table() + CLOCK_QUERY + format_query("short", WINDOWS["session"], having="HAVING k <> 'c'")
        return sql + format_query("long", WINDOWS["session"].replace("'6'", "'20'"), having=having)

    topic.produce_seconds([2])
    topic.produce_seconds([10], k="b")
    topic.produce_seconds([12], k="b")
    run_until_window(tmp_path, format_job(""), "short", 8)
    topic.produce_seconds([21, 22])
    run_until_window(tmp_path, format_job(""), "clock", 10)
    topic.produce_seconds([99])
    assert "replaced" not in run_until_window(tmp_path, format_job("HAVING k <> 'c'"), "clock", 20, "--allow-changes")
    assert read_totals(tmp_path, "short") == {8: 1, 18: 2, 28: 2}
    assert read_totals(tmp_path, "long") == {32: 2, 42: 3}
