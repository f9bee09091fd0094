"""Each table keeps its id, and each query its state, when declarations move or names repeat."""

import pytest
from event_jobs import verify_job
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("table_ids")


def format_scoped_query(topic, sink, table="events"):
    """Drops `table` after its query, so that the next query can declare that name again."""
    return topic.declare_table(table) + declare_sink(sink) + format_insert(sink, table) + f"DROP TABLE {table};\n"


def assert_state_is_kept(directory, topic, sql, resumed_sql, *arguments):
    """Resumes with `resumed_sql` and `arguments` while the window at 10 s of the directory `totals` is open."""
    topic.produce_seconds(range(15))
    run_until_window(directory, sql, "totals", 0)
    topic.produce_seconds([*range(15, 21), 40])
    run_until_window(directory, resumed_sql, "totals", 20, *arguments)
    assert read_totals(directory, "totals") == {0: 10, 10: 10, 20: 1}
    verify_job(directory)


def test_a_redeclared_table_does_not_take_the_id_of_a_table_with_a_numbered_name(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    sql = format_scoped_query(topic, "numbered", "events_1")
    sql += format_scoped_query(topic, "first_totals") + format_scoped_query(topic, "totals")
    assert_state_is_kept(tmp_path, topic, sql, sql)


@pytest.mark.parametrize(
    "resumed_sinks",
    [
        pytest.param(["first_totals", "totals", "second_totals"], id="swapped"),
        pytest.param(["first_totals", "totals"], id="second_removed"),
        pytest.param(["totals"], id="first_removed"),
    ],
)
def test_redeclared_tables_of_one_topic_keep_their_ids(resumed_sinks, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    queries = {sink: format_scoped_query(topic, sink) for sink in ("first_totals", "second_totals", "totals")}
    resumed_sql = "".join(queries[sink] for sink in resumed_sinks)
    assert_state_is_kept(tmp_path, topic, "".join(queries.values()), resumed_sql, "--allow-changes")


def test_a_renamed_sink_keeps_its_id_beside_its_unused_declaration(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    tables = topic.declare_table() + declare_sink("totals")
    resumed_sql = tables + declare_sink("renamed", "totals") + format_insert("renamed")
    assert_state_is_kept(tmp_path, topic, tables + format_insert("totals"), resumed_sql, "--allow-changes")


def test_two_sinks_keep_their_ids_when_they_swap_names(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)

    def format_job(count_sink, maximum_sink):
        tables = topic.declare_table() + declare_sink(count_sink, "totals") + declare_sink(maximum_sink, "maximums")
        return tables + format_insert(count_sink) + format_insert(maximum_sink, total="MAX(price)")

    assert_state_is_kept(tmp_path, topic, format_job("a", "b"), format_job("b", "a"), "--allow-changes")


SOURCE_HINT = "/*+ OPTIONS('scan.watermark.idle-timeout' = '1 h') */"
SINK_HINT = "/*+ OPTIONS('sink.parallelism' = '1') */"


@pytest.mark.parametrize("is_added", [True, False], ids=["added", "removed"])
def test_harmless_hints_on_a_source_and_a_sink_need_no_flag(is_added, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)

    def format_job(source_hint, sink_hint):
        tables = topic.declare_table() + declare_sink("totals").replace("BIGINT", "BIGINT NOT NULL")
        view = f"CREATE VIEW hinted AS SELECT * FROM events {source_hint};"
        return tables + view + format_insert(f"totals {sink_hint}", "hinted", "SUM(price)")

    jobs = [format_job("", ""), format_job(SOURCE_HINT, SINK_HINT)]
    assert_state_is_kept(tmp_path, topic, *(jobs if is_added else reversed(jobs)))
