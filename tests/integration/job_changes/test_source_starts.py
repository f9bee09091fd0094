"""A source's start is resolved once, whatever is edited before a checkpoint has read the source."""

import pytest
from background_process import RunningJob
from kafka_jobs import describe_group
from lockstep_command import REFUSED_STATUS, run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

SINKS = declare_sink("totals") + declare_sink("others")
LATEST_OFFSET = {"scan.startup.mode": "latest-offset"}


def get_group_options(topic, reset):
    return {"scan.startup.mode": None, "properties.group.id": topic.name, "properties.auto.offset.reset": reset}


def start_and_kill(directory, sql):
    (directory / "job.sql").write_text(sql)
    with RunningJob(directory, "--checkpoint-interval", "1h") as job:
        job.wait_until(lambda: "starting attempt" in job.read_log(), "the attempt")


@pytest.mark.parametrize("edit", ["filter", "query_order", "table_order"])
@pytest.mark.parametrize("uses_group", [False, True])
def test_an_edit_before_the_first_checkpoint_keeps_the_start(uses_group, edit, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(10))
    source = topic.declare_table(options=get_group_options(topic, "latest") if uses_group else LATEST_OFFSET)
    queries = [format_insert("totals"), format_insert("others", total="SUM(price)")]
    start_and_kill(tmp_path, source + SINKS + queries[0] + queries[1])
    topic.produce_seconds(range(10, 35))
    edited_sql = {
        "filter": source + SINKS + format_insert("totals", where="WHERE price > 0") + queries[1],
        "query_order": source + SINKS + queries[1] + queries[0],
        "table_order": SINKS + source + queries[0] + queries[1],
    }
    run_until_window(tmp_path, edited_sql[edit], "totals", 20)
    assert read_totals(tmp_path, "totals") == read_totals(tmp_path, "others") == {10: 10, 20: 10}


def test_another_startup_mode_applies_before_the_first_checkpoint(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(35))
    query = SINKS + format_insert("totals")
    start_and_kill(tmp_path, topic.declare_table(options=LATEST_OFFSET) + query)
    options = {"scan.startup.mode": "specific-offsets", "scan.startup.specific-offsets": "partition:0,offset:10"}
    run_until_window(tmp_path, topic.declare_table(options=options) + query, "totals", 20)
    assert read_totals(tmp_path, "totals") == {10: 10, 20: 10}


@pytest.fixture
def committed_topic(kafka, driver, tmp_path):
    """A job has started at second 10, and has committed an offset inside the window of second 20."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    driver.commit_offset(topic.name, topic.name, 0, 10)
    options = get_group_options(topic, "none") | {"scan.group-offsets.overwrite": "true"}
    sql = topic.declare_table(options=options) + SINKS + format_insert("totals")
    run_until_window(tmp_path, sql, "totals", 10)
    assert describe_group(kafka, topic.name)[0][0] == 25
    topic.produce_seconds(range(25, 45))
    return topic


@pytest.mark.parametrize("variant", ["hint", "copy", "copy_of_removed_table"])
def test_a_new_table_of_the_job_s_group_starts_where_the_job_did(variant, committed_topic, tmp_path):
    sql = (tmp_path / "job.sql").read_text()
    if variant == "copy_of_removed_table":
        sql = sql.replace(format_insert("totals"), committed_topic.declare_table("history"))
        sql += declare_sink("history_totals") + format_insert("history_totals", "history")
        run_until_window(tmp_path, sql, "history_totals", 30, "--allow-changes")
    hinted_view = "VIEW copied AS SELECT * FROM events /*+ OPTIONS('scan.fetch-interval' = '50 ms') */"
    sql += f"CREATE {hinted_view if variant == 'hint' else 'TABLE copied LIKE events'};\n"
    run_until_window(tmp_path, sql + format_insert("others", "copied"), "others", 30, "--allow-changes")
    assert read_totals(tmp_path, "others") == {10: 10, 20: 10, 30: 10}


@pytest.mark.parametrize("trusts_start", [False, True])
def test_a_new_table_of_the_job_s_group_is_refused_once_that_start_has_expired(
    trusts_start, committed_topic, driver, tmp_path
):
    driver.delete_records(committed_topic.name, 0, 20)
    sql = (tmp_path / "job.sql").read_text() + "CREATE TABLE copied {} LIKE events;" + format_insert("others", "copied")
    (tmp_path / "job.sql").write_text(sql.format(""))
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS, timeout=30)
    assert "another 'scan.startup.mode'" in result.stderr
    if trusts_start:
        sql = sql.format("WITH ('scan.startup.mode' = 'earliest-offset', 'scan.history.trust-start' = 'true')")
        run_until_window(tmp_path, sql, "others", 30, "--allow-changes")
        assert read_totals(tmp_path, "others") == {20: 10, 30: 10}
    else:
        # The first 16 retained records and the watermark delay bound the deleted ones.
        committed_topic.produce_seconds(range(45, 65))
        sql = sql.format("WITH ('scan.startup.mode' = 'earliest-offset')")
        log = run_until_window(tmp_path, sql, "others", 50, "--allow-changes")
        assert read_totals(tmp_path, "others") == {40: 10, 50: 10}
        assert "'sink.gaps.acknowledged-until' = '2024-01-01 00:00:36.001'" in log
