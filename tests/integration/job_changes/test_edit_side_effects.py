"""Edits that affect the numbering of records, the identity of a sink, or where a condition is evaluated."""

import re
import subprocess

import pytest
from adoption_jobs import preview_edit, set_time_zone
from event_jobs import ObservedJob
from file_input_jobs import CSV_SOURCE, commit_file_prefix, write_two_column_job
from hoisting_jobs import CLOCK_QUERY, WINDOWS, format_query
from kafka_driver import Message
from kafka_jobs import read_file_ids
from lockstep_command import BINARY, FAILED_STATUS, REFUSED_STATUS, run_lockstep
from refusable_jobs import run_for_status
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("edit_side_effects")


@pytest.fixture
def topic(kafka, driver):
    return EventTopic(kafka, driver)


@pytest.mark.parametrize("last_expression", ["b", "a", "b + 1"])
def test_a_suggested_skip_hides_no_valid_record_after_another_edit(last_expression, tmp_path):
    """A blank line follows each record. It is a row unless the job also reads the column `a`."""
    ids = range(1, 300_001)
    malformed_id = 150_000
    text = "".join(f"1,{id_}\n\n" for id_ in ids)
    (tmp_path / "input.csv").write_text(text)
    skip_entries = []

    def write_version(expression):
        source = CSV_SOURCE | ({"scan.skip.records": ";".join(skip_entries)} if skip_entries else {})
        write_two_column_job(tmp_path, source, expression)

    write_version("a")
    commit_file_prefix(tmp_path, malformed_id)
    (tmp_path / "input.csv").write_text(text.replace(f",{malformed_id}\n", ",x\n"))
    command = [BINARY, "run", "job.sql", "--allow-changes", "--parallelism", "1", "--checkpoint-interval", "1h"]

    def run_version(expression):
        write_version(expression)
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
        skip_entries.extend(re.findall(r"add '(input\.csv\S*:\d+@\w+)'", result.stderr))
        return result

    run_version("b")
    result = run_version(last_expression)
    assert result.returncode == 0, result.stderr
    assert set(ids) - set(read_file_ids(tmp_path)) == {malformed_id}, skip_entries


@pytest.mark.parametrize("has_hint", [False, True])
def test_a_sink_keeps_its_query_under_a_new_declaration(has_hint, topic, tmp_path):
    tables = topic.declare_table() + declare_sink("template")
    if has_hint:
        query = format_insert("template /*+ OPTIONS('path' = 'output/totals') */")
    else:
        query = declare_sink("earlier", "totals") + format_insert("earlier")
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, tables + query, "totals", 0)
    topic.produce_seconds(range(15, 25))
    sql = tables + declare_sink("totals") + format_insert("totals")
    run_until_window(tmp_path, sql, "totals", 10, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10}


def test_a_sink_can_gain_and_lose_a_hint(topic, tmp_path):
    """The sink `others` is declared last, and must keep its table index."""
    hint = "/*+ OPTIONS('sink.parallelism' = '1') */"
    topic.produce_seconds(range(5))
    for index, sink in enumerate(["totals", f"totals {hint}", "totals", "renamed"]):
        topic.produce_seconds(range(10 * index + 5, 10 * index + 15))
        sql = topic.declare_table() + declare_sink(sink.split()[0], "totals") + declare_sink("others")
        sql += format_insert(sink) + format_insert("others", total="SUM(price)")
        sql = set_time_zone("Europe/London" if hint in sink else "UTC", sql)
        run_until_window(tmp_path, sql, "totals", 10 * index, "--allow-changes", "--nodes", 1 + index % 2)
    assert read_totals(tmp_path, "totals") == read_totals(tmp_path, "others") == {0: 10, 10: 10, 20: 10, 30: 10}


@pytest.mark.parametrize("is_added", [False, True])
def test_a_later_record_that_fails_a_key_condition_can_be_skipped(is_added, topic, tmp_path):
    def format_job(where, options=None):
        return topic.declare_table(options=options) + declare_sink("totals") + format_insert("totals", where=where)

    where = "WHERE CAST(k AS INT) > 0"
    topic.produce_seconds(range(15), k="1")
    run_until_window(tmp_path, format_job("" if is_added else where), "totals", 0)
    topic.produce_seconds(range(15, 25), k="1")
    run_until_window(tmp_path, format_job(where), "totals", 10, "--allow-changes")
    topic.produce_seconds([25], k="x")
    topic.produce_seconds(range(25, 35), k="1")
    skip_entry = f"{topic.name}-0:25"
    assert skip_entry in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    run_until_window(tmp_path, format_job(where, {"scan.skip.records": skip_entry}), "totals", 20)
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 10}


@pytest.mark.parametrize("operators", ["native", "reference"])
def test_a_key_condition_that_can_fail_splits_no_shared_operator(operators, topic, tmp_path):
    def format_job(having, options=None):
        window = WINDOWS["session"].replace("events", "united")
        sql = topic.declare_table(options=options) + CLOCK_QUERY
        sql += "CREATE VIEW united AS SELECT * FROM events WHERE price = 2 UNION ALL SELECT * FROM events;"
        sql += format_query("sums", window, "SUM(10 / price)")
        return sql + format_query("maxima", window, "MAX(10 / price)", having)

    having = "HAVING CAST(k AS INT) > 0"
    arguments = ["--allow-changes", "--operators", operators]
    topic.produce_seconds(range(15), k="1")
    run_until_window(tmp_path, format_job(""), "clock", 0, *arguments)
    topic.produce_seconds([15], k="x")
    topic.produce_seconds([99], k="1")
    (tmp_path / "job.sql").write_text(format_job(having))
    skip_entry = f"{topic.name}-0:15"
    assert skip_entry in run_lockstep(tmp_path, "run", "job.sql", *arguments, expected_status=FAILED_STATUS).stderr
    run_until_window(tmp_path, format_job(having, {"scan.skip.records": skip_entry}), "clock", 10, *arguments)
    assert (read_totals(tmp_path, "sums"), read_totals(tmp_path, "maxima")) == ({20: 150}, {20: 10})


@pytest.mark.parametrize("table", ["events", "united"])
def test_one_of_two_session_queries_can_gain_a_key_condition(table, topic, tmp_path):
    window = WINDOWS["session"].replace("events", table)
    sql = topic.declare_table()
    sql += "CREATE VIEW united AS SELECT * FROM events UNION ALL SELECT * FROM events WHERE price = 2;"
    sql += format_query("sums", window, "SUM(price)")
    topic.produce_seconds(range(15))
    (tmp_path / "job.sql").write_text(sql + format_query("maxima", window, "MAX(price)"))
    with ObservedJob(tmp_path) as job:
        job.wait_for_input(15)
        job.stop()
    sql += format_query("maxima", window, "MAX(price)", "HAVING k <> 'x'")
    assert "'maxima' is edited" in preview_edit(tmp_path, sql)
    topic.produce_seconds([15], price=0)
    topic.produce_seconds([16], k="x")
    topic.produce_seconds([99])
    run_until_window(tmp_path, sql, "sums", 22, "--allow-changes")
    assert read_totals(tmp_path, "sums") == {21: 15, 22: 1}
    assert read_totals(tmp_path, "maxima") == {21: 1}


@pytest.mark.parametrize("having", ["", "HAVING k <> 'x'"])
def test_a_time_zone_change_splits_no_group_by_a_metadata_column(having, topic, driver, tmp_path):
    def produce_seconds(seconds):
        values = [f'{{"k":"a","ts":"2024-01-01 00:00:{second:02}"}}' for second in seconds]
        driver.produce(topic.name, [Message(value, timestamp=START_MS) for value in values])

    driver.change_topic_settings(topic.name, {"retention.ms": -1})
    columns = "ts TIMESTAMP(3), sent_time TIMESTAMP(3) METADATA FROM 'timestamp'"
    sql = topic.declare_table().replace("ts AS TO_TIMESTAMP_LTZ(ms, 3)", columns) + declare_sink("totals")
    produce_seconds(range(5))
    (tmp_path / "job.sql").write_text(sql + format_insert("totals", having=", sent_time"))
    with ObservedJob(tmp_path) as job:
        job.wait_for_input(5)
        job.stop()
    produce_seconds(range(5, 10))
    for second in [15, 25]:
        message = Message(f'{{"k":"a","ts":"2024-01-01 00:00:{second}"}}', timestamp=START_MS + 1000 * second)
        driver.produce(topic.name, [message])
    sql = set_time_zone("Europe/Paris", sql + format_insert("totals", having=f", sent_time {having}"))
    (tmp_path / "job.sql").write_text(sql)
    if run_for_status(tmp_path, "run", "job.sql", "--dry-run") != REFUSED_STATUS:
        run_until_window(tmp_path, sql, "totals", 10, "--allow-changes")
        assert read_totals(tmp_path, "totals").get(0, 10) == 10  # A replaced query omits that window.
