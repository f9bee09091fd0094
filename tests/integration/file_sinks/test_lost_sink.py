"""A job keeps its state if the destination of a sink is lost after a kill."""

import re
import shutil
import threading

import pytest
from background_process import RunningJob
from fault_proxies import END_TRANSACTION, PRODUCE, run_kafka_proxy
from kafka_jobs import BOUNDED, FILE_SINK, create_topic, get_table_options
from lockstep_command import FAILED_STATUS, run_lockstep
from lost_sink_jobs import read_skip_option
from sink_edit_jobs import CLOCK_QUERY, ROLLING, read_refusal, run_and_kill
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window


@pytest.fixture
def topic(kafka, driver):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    return topic


@pytest.mark.parametrize("edit", ["move", "remove"])
@pytest.mark.parametrize("kind", ["kafka", "files", "rolling_files"])
def test_a_lost_sink_is_moved_or_removed(kind, edit, topic, kafka, driver, tmp_path):
    output_topic = create_topic(driver)
    options = {
        "kafka": get_table_options(kafka, output_topic),
        "files": FILE_SINK,
        "rolling_files": FILE_SINK | ROLLING,
    }[kind]
    common_sql = topic.declare_table() + CLOCK_QUERY
    sql = common_sql + declare_sink("totals", options=options) + format_insert("totals")
    run_until_window(tmp_path, sql, "clock", 10)  # The stop publishes all output, however slow the sink is.
    run_and_kill(tmp_path, sql)
    driver.delete_topic(output_topic) if kind == "kafka" else shutil.rmtree(tmp_path / "output/results")
    topic.produce_seconds(range(25, 45))
    moved_query = declare_sink("totals", "moved") + format_insert("totals") if edit == "move" else ""
    if kind == "rolling_files":
        options = FILE_SINK | {"path": "output/moved"} | read_skip_option(tmp_path, common_sql + moved_query)
        moved_query = declare_sink("totals", options=options) + (format_insert("totals") if edit == "move" else "")
    run_until_window(tmp_path, common_sql + moved_query, "clock", 30, "--allow-changes")
    assert read_totals(tmp_path, "clock") == {0: 10, 10: 10, 20: 10, 30: 10}
    assert read_totals(tmp_path, "moved") == ({20: 10, 30: 10} if edit == "move" else {})


@pytest.mark.parametrize("is_source", [False, True])
def test_a_sink_with_unpublished_output_is_not_removed(is_source, topic, kafka, driver, tmp_path):
    other_topic = EventTopic(kafka, driver)
    sql = topic.declare_table() + CLOCK_QUERY
    sql += other_topic.declare_table("others", get_table_options(kafka, other_topic.name, "PROXIED"))
    if is_source:
        sql += declare_sink("totals") + format_insert("totals", "others")
    writer = "INSERT INTO others SELECT k, price, ms, received_ms FROM events;"
    is_down = threading.Event()

    def drop_writes(api_key, _frame, forward):
        return None if api_key == PRODUCE and is_down.is_set() else forward()

    with run_kafka_proxy(kafka, drop_writes):
        run_until_window(tmp_path, sql + writer, "clock", 10)
        with RunningJob(tmp_path) as job:
            job.wait_for_checkpoints(1)
            is_down.set()
            topic.produce_seconds(range(25, 45))
            job.wait_until(lambda: 30 in read_totals(tmp_path, "clock"), "window 30")
            job.wait_for_checkpoints(3)
        is_down.clear()
        assert "'others' may have unpublished output" in read_refusal(tmp_path, sql)
        run_until_window(tmp_path, sql + writer, "clock", 30)
        run_until_window(tmp_path, sql, "clock", 30, "--allow-changes")
    assert len(driver.consume(other_topic.name)) == 45


@pytest.mark.parametrize("edit", ["move", "remove"])
def test_pending_output_is_discarded_only_with_consent(edit, topic, kafka, driver, tmp_path):
    output_topic = create_topic(driver)
    options = get_table_options(kafka, output_topic, "PROXIED")
    common_sql = topic.declare_table() + CLOCK_QUERY
    is_down = threading.Event()

    def drop_writes(api_key, _frame, forward):
        return None if api_key == PRODUCE and is_down.is_set() else forward()

    def format_edited_job(skip_option):
        sink = declare_sink("totals", options=FILE_SINK | {"path": "output/moved"} | skip_option)
        return common_sql + sink + (format_insert("totals") if edit == "move" else "")

    with run_kafka_proxy(kafka, drop_writes):
        sql = common_sql + declare_sink("totals", options=options) + format_insert("totals")
        run_until_window(tmp_path, sql, "clock", 10)
        with RunningJob(tmp_path) as job:
            job.wait_for_checkpoints(1)
            is_down.set()
            topic.produce_seconds(range(25, 45))
            job.wait_until(lambda: 30 in read_totals(tmp_path, "clock"), "window 30")
            job.wait_for_checkpoints(3)
    driver.delete_topic(output_topic)
    skip_option = read_skip_option(tmp_path, format_edited_job({}))
    other_option = {key: str(int(value) - 1) for key, value in skip_option.items()}
    assert read_skip_option(tmp_path, format_edited_job(other_option)) == skip_option
    topic.produce_seconds(range(45, 65))
    log = run_until_window(tmp_path, format_edited_job(skip_option), "clock", 50, "--allow-changes")
    assert "the unpublished output of its earlier destination is discarded" in log
    assert read_totals(tmp_path, "clock") == dict.fromkeys(range(0, 60, 10), 10)
    assert read_totals(tmp_path, "moved") == ({40: 10, 50: 10} if edit == "move" else {})


@pytest.mark.parametrize("discards_output", [False, True])
def test_a_failed_query_is_removed_with_its_rolling_sink(discards_output, topic, tmp_path):
    common_sql = topic.declare_table() + CLOCK_QUERY
    sink = declare_sink("totals", options=FILE_SINK | ROLLING)
    run_and_kill(tmp_path, common_sql + sink + format_insert("totals", total="SUM(1 / price)"))
    topic.produce_seconds(range(25, 45), price=0)
    run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS, timeout=120)
    assert "If a query fails, first repair or replace it" in read_refusal(tmp_path, common_sql + sink)
    if discards_output:
        sink = declare_sink("totals", options=FILE_SINK | ROLLING | read_skip_option(tmp_path, common_sql + sink))
    else:
        run_until_window(tmp_path, common_sql + sink + format_insert("totals"), "clock", 30, "--allow-changes")
        assert read_totals(tmp_path, "results").items() >= {0: 10, 10: 10}.items()
    topic.produce_seconds(range(45, 65))
    run_until_window(tmp_path, common_sql + sink, "clock", 50, "--allow-changes")
    assert read_totals(tmp_path, "clock") == dict.fromkeys(range(0, 60, 10), 10)


@pytest.mark.parametrize("edit", ["move", "remove"])
def test_a_sink_that_is_lost_after_the_final_checkpoint_is_moved_or_removed(edit, topic, kafka, driver, tmp_path):
    output_topic = create_topic(driver)
    common_sql = topic.declare_table(options=BOUNDED) + CLOCK_QUERY
    sink = declare_sink("totals", options=get_table_options(kafka, output_topic, "PROXIED"))
    (tmp_path / "job.sql").write_text(common_sql + sink + format_insert("totals"))

    def drop_commits(api_key, frame, forward):
        return None if api_key == END_TRANSACTION and b"-complete" not in frame else forward()

    def run_edited_job(skip_option):
        moved_sink = declare_sink("totals", options=FILE_SINK | {"path": "output/moved"} | skip_option)
        (tmp_path / "job.sql").write_text(common_sql + moved_sink + (format_insert("totals") if edit == "move" else ""))
        with RunningJob(tmp_path, "--allow-changes") as job:
            return job.process.wait(timeout=120), job.read_log()

    with run_kafka_proxy(kafka, drop_commits), RunningJob(tmp_path, "--checkpoint-interval", "1h") as job:
        job.wait_until(lambda: driver.consume(output_topic, "read_uncommitted"), "rows of the final checkpoint")
    driver.delete_topic(output_topic)
    status, log = run_edited_job({})
    if skip_option := dict(re.findall(r"'(sink.skip.unpublished-output)' = '(\d+)'", log)):
        status, log = run_edited_job(skip_option)
    assert (status, read_totals(tmp_path, "clock")) == (0, {0: 10, 10: 10, 20: 5}), log
