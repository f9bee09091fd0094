"""Edits whose queries must not adopt a saved state, and valid edits that the checks of admission must accept."""

import pytest
from adoption_jobs import VIEWS, count_rows, preview_edit, set_time_zone
from event_jobs import ObservedJob
from kafka_driver import Message
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from refusable_jobs import run_until_unless_refused
from tumble_jobs import START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("adopted_state")


@pytest.fixture
def topic(kafka, driver):
    return EventTopic(kafka, driver)


@pytest.mark.parametrize("excluded_key", ["d", "c"])
def test_two_queries_that_gain_key_conditions_keep_their_own_states(excluded_key, topic, tmp_path):
    """With the key 'c', the edited query of `totals` equals the earlier query of `others`."""

    def format_job(having, other_having):
        total = "CAST(SUM(CAST(price AS DOUBLE)) AS BIGINT)"
        sql = topic.declare_table() + declare_sink("totals") + declare_sink("others")
        sql += format_insert("totals", total=total, having=having)
        return sql + format_insert("others", total=total, having=other_having)

    topic.produce_seconds(range(17))
    run_until_window(tmp_path, format_job("", "HAVING k <> 'c'"), "totals", 0)
    topic.produce_seconds(range(17, 25))
    sql = format_job(f"HAVING k <> '{excluded_key}'", "HAVING k <> 'c' AND k <> 'b'")
    run_until_window(tmp_path, sql, "totals", 10, "--allow-changes")
    assert [read_totals(tmp_path, name) for name in ["totals", "others"]] == [{0: 10, 10: 10}] * 2


@pytest.mark.parametrize("has_failed", [False, True])
@pytest.mark.parametrize(
    "query_options", [{"having": "HAVING k <> 'a'"}, {"total": "SUM(100 * price)"}], ids=["filter", "argument"]
)
def test_an_edit_after_a_malformed_record_emits_only_whole_windows(query_options, has_failed, topic, tmp_path):
    def format_job(source_options, total="SUM(price)", having=""):
        sql = topic.declare_table(options=source_options) + declare_sink("clock") + declare_sink("totals")
        sql += VIEWS["deduplication"] + format_insert("clock")
        return sql + format_insert("totals", "derived", total, having=having)

    topic.produce_seconds(range(17))
    run_until_window(tmp_path, format_job({}, **query_options), "clock", 0)
    topic.produce_seconds([17], price="malformed")
    if has_failed:
        run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS)
    topic.produce_seconds(range(17, 35))
    (tmp_path / "job.sql").write_text(format_job({"scan.skip.records": f"{topic.name}-0:17"}))
    if run_until_unless_refused(tmp_path, lambda: 20 in read_totals(tmp_path, "totals"), "--allow-changes"):
        assert read_totals(tmp_path, "totals").get(10) in (None, 10)


@pytest.mark.parametrize("parses_text", [False, True])
def test_the_time_zone_changes_for_an_event_time_without_a_zone(parses_text, topic, tmp_path):
    columns = "time_text STRING, ts AS TO_TIMESTAMP(time_text)" if parses_text else "ts TIMESTAMP(3)"
    sql = topic.declare_table().replace("ts AS TO_TIMESTAMP_LTZ(ms, 3)", columns)
    sql += declare_sink("totals") + format_insert("totals", where="WHERE price > 0")
    for second in [5, 15]:
        time_text = f"2024-01-01 00:00:{second:02}"
        topic.produce_seconds([second], ts=time_text, time_text=time_text)
    run_until_window(tmp_path, sql, "totals", 0)
    preview_edit(tmp_path, set_time_zone("Europe/Paris", sql))


@pytest.mark.parametrize("age_days", [10, 170])
def test_a_time_zone_change_does_not_split_a_group_by_another_timestamp(age_days, topic, tmp_path):
    """London has the offset of UTC in the open window and 10 days earlier, but not 170 days earlier."""
    received_ms = START_MS - age_days * 86_400_000
    sql = topic.declare_table() + declare_sink("totals")
    sql += format_insert("totals").replace("window_end, k", "window_end, HOUR(TO_TIMESTAMP_LTZ(received_ms, 3))")
    topic.produce_seconds(range(17), received_ms=received_ms)
    run_until_window(tmp_path, sql, "totals", 0)
    topic.produce_seconds(range(17, 35), received_ms=received_ms)
    run_until_window(tmp_path, set_time_zone("Europe/London", sql), "totals", 20, "--allow-changes")
    assert {total for _, total in count_rows(tmp_path, "totals")} == {10}


@pytest.mark.parametrize("partition_count", [1, 2])
def test_a_time_zone_with_the_same_offset_keeps_a_query_without_a_watermark(partition_count, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count)
    topic.produce_seconds(range(17))
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    (tmp_path / "job.sql").write_text(sql)
    with ObservedJob(tmp_path) as job:
        job.wait_for_input(17)
        job.wait_until(lambda: partition_count > 1 or read_totals(tmp_path, "totals"), "the first window")
        job.stop()
    assert "'totals' is edited" in preview_edit(tmp_path, set_time_zone("Europe/London", sql))


@pytest.mark.parametrize(("age_days", "expected_effect"), [(10, "edited"), (170, "replaced")])
def test_the_oldest_row_decides_about_a_time_zone_without_a_watermark(
    age_days, expected_effect, kafka, driver, tmp_path
):
    """Partition 1 is empty. London has the offset of UTC 10 days before the other rows, but not 170 days before."""
    topic = EventTopic(kafka, driver, 2)
    sql = topic.declare_table() + declare_sink("totals") + format_insert("totals")
    (tmp_path / "job.sql").write_text(sql)
    for seconds, row_count in [([5, -age_days * 86_400 + 100], 2), (range(10, 17), 9)]:
        topic.produce_seconds(seconds)
        with ObservedJob(tmp_path) as job:
            job.wait_for_input(row_count)
            job.stop()
    topic.produce_seconds(range(17, 35))
    topic.produce_seconds([35], partition=1)
    log = run_until_window(tmp_path, set_time_zone("Europe/London", sql), "totals", 20, "--allow-changes")
    assert f"'totals' is {expected_effect}" in log
    assert read_totals(tmp_path, "totals") == {20: 10} | ({100: 1, 0: 1, 10: 10} if expected_effect == "edited" else {})


def test_the_time_zone_changes_for_an_event_time_that_is_one_of_two_instants(topic, tmp_path):
    event_time = "COALESCE(TO_TIMESTAMP_LTZ(ms, 3), TO_TIMESTAMP_LTZ(received_ms, 3))"
    sql = topic.declare_table().replace("TO_TIMESTAMP_LTZ(ms, 3)", event_time)
    sql += declare_sink("totals") + format_insert("totals")
    topic.produce_seconds([5, 15])
    run_until_window(tmp_path, sql, "totals", 0)
    preview_edit(tmp_path, set_time_zone("Europe/Paris", sql))


@pytest.mark.parametrize(
    "columns",
    [
        "ts TIMESTAMP(3) METADATA FROM 'timestamp'",
        "instant TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', ts AS CAST(instant AS TIMESTAMP(3))",
    ],
    ids=["metadata", "cast"],
)
def test_a_time_zone_that_shifts_the_event_time_loses_no_record(columns, topic, driver, tmp_path):
    def produce_seconds(seconds):
        driver.produce(topic.name, [Message('{"k":"a"}', timestamp=START_MS + 1000 * second) for second in seconds])

    driver.change_topic_settings(topic.name, {"retention.ms": -1})
    sql = topic.declare_table().replace("ts AS TO_TIMESTAMP_LTZ(ms, 3)", columns)
    sql += declare_sink("totals") + format_insert("totals")
    produce_seconds(range(17))
    run_until_window(tmp_path, sql, "totals", 0)
    produce_seconds([*range(17, 40), 86_400])
    copy_sql = topic.declare_table("copies").replace("ts AS TO_TIMESTAMP_LTZ(ms, 3)", columns) + declare_sink("shifted")
    copy_sql = sql.replace(format_insert("totals"), copy_sql + format_insert("shifted", "copies"))
    for zone in ["America/New_York", "Europe/Paris"]:
        assert "would shift the event time" in preview_edit(tmp_path, set_time_zone(zone, sql), REFUSED_STATUS)
        assert "'shifted' is added" in preview_edit(tmp_path, set_time_zone(zone, copy_sql))
    (tmp_path / "job.sql").write_text(set_time_zone("Europe/London", sql))
    with ObservedJob(tmp_path, "--allow-changes") as job:
        job.wait_for_input(41)
        job.wait_until(lambda: len(read_totals(tmp_path, "totals")) > 1, "a window after the change")
        assert " 0 late rows" in job.stop()
    assert {total for _, total in count_rows(tmp_path, "totals")} == {10}
