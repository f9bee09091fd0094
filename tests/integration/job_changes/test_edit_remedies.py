"""Restarts, restores and added queries around the checks of admission, each beside a control without its trigger.

Run as a program with release 0.2.0 as LOCKSTEP_BINARY, it records OUTLIER_ARCHIVE_PATH.
"""

import collections
import json
import os
import re
import tarfile
import tempfile
from pathlib import Path

import pytest
from background_process import RunningJob
from event_jobs import FILE_SOURCE, ObservedJob, write_partitions
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver, Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_savepoints import SAVEPOINT_DIRECTORY
from server_process import wait_until
from tumble_jobs import SOURCE_COLUMNS, START_MS, EventTopic, declare_sink, format_insert, read_totals, run_until_window

FIRST_QUERY = declare_sink("totals") + format_insert("totals")
OUTLIER_ARCHIVE_PATH = SAVEPOINT_DIRECTORY / "outlier-0.2.0.tar.xz"
OUTLIER_SECOND = 2505


@pytest.fixture
def topic(kafka, driver):
    """A job over it leaves the window of second 20 open."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    return topic


@pytest.fixture(scope="module")
def other_kafka(require_micromamba, tmp_path_factory):
    with KafkaCluster(tmp_path_factory.mktemp("other-kafka")) as cluster:
        yield cluster


@pytest.mark.parametrize("is_edit", [False, True])
@pytest.mark.parametrize("has_same_name", [False, True])
def test_topics_of_two_clusters_keep_their_starts_before_the_first_checkpoint(
    has_same_name, is_edit, topic, other_kafka, tmp_path
):
    sql = ""
    if is_edit:
        sql = topic.declare_table("ticks") + declare_sink("clock") + format_insert("clock", "ticks")
        run_until_window(tmp_path, sql, "clock", 10)
    other_name = topic.name if has_same_name else f"other-{topic.name}"
    with KafkaDriver(other_kafka.get_bootstrap_servers()) as other_driver:
        other_driver.create_topic(other_name, 1)
        rows = [{"k": "a", "ms": START_MS + second * 1000} for second in range(25)]
        other_driver.produce(other_name, [Message(json.dumps(row), 0) for row in rows])
    sql += topic.declare_table() + topic.declare_table("others", get_table_options(other_kafka, other_name))
    sql += FIRST_QUERY + declare_sink("other_totals") + format_insert("other_totals", "others")
    (tmp_path / "job.sql").write_text(sql)
    with RunningJob(tmp_path, "--allow-changes", "--checkpoint-interval", "1h") as job:
        job.wait_until(lambda: "starting attempt" in job.read_log(), "the attempt")
    run_until_window(tmp_path, sql, "other_totals", 10)
    assert read_totals(tmp_path, "other_totals") == {0: 10, 10: 10}


@pytest.mark.parametrize("is_running", [False, True])
def test_a_savepoint_that_its_sink_refuses_is_restored_with_a_new_sink(is_running, topic, tmp_path):
    sql = topic.declare_table() + FIRST_QUERY
    run_until_window(tmp_path, sql, "totals", 10)
    if not is_running:
        run_lockstep(tmp_path, "savepoint", "create", "saved")
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(5)
        if is_running:
            run_lockstep(tmp_path, "savepoint", "create", "saved")
        topic.produce_seconds(range(25, 45))
        job.wait_until(lambda: 30 in read_totals(tmp_path, "totals"), "window 30")
        job.stop()
    arguments = ["--store", "new-store", "--from-savepoint", "saved", "--allow-changes"]
    result = run_lockstep(tmp_path, "run", "job.sql", *arguments, expected_status=FAILED_STATUS, timeout=120)
    assert "give the sink a new path or topic" in result.stderr
    run_until_window(tmp_path, sql.replace("output/totals", "output/moved"), "moved", 30, *arguments)
    assert read_totals(tmp_path, "moved") == {20: 10, 30: 10}


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_sink_whose_topic_was_deleted_is_removed(is_killed, topic, kafka, driver, tmp_path):
    output_topic = create_topic(driver)
    sql = topic.declare_table() + FIRST_QUERY + declare_sink("retired", options=get_table_options(kafka, output_topic))
    (tmp_path / "job.sql").write_text(sql + format_insert("retired"))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(driver.consume(output_topic)) == 2, "two windows")
        job.stop()
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(5)
        if not is_killed:
            job.stop()
    driver.delete_topic(output_topic)
    topic.produce_seconds(range(25, 45))
    run_until_window(tmp_path, sql, "totals", 30, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 10, 30: 10}


@pytest.mark.parametrize("earlier_reader", ["none", "stateless", "stateful"])
def test_an_added_stateless_query_writes_nothing_behind_the_marker(earlier_reader, topic, kafka, driver, tmp_path):
    """The marker of `totals` is at second 23, and the watermark of `refunds` at second 1."""
    refund_topic = EventTopic(kafka, driver)
    refund_topic.produce_seconds([-10, 61])
    sql = topic.declare_table() + FIRST_QUERY + declare_sink("copies")
    sql += refund_topic.declare_table("refunds").replace("'1' SECOND", "'1' MINUTE")
    sql += {
        "none": "",
        "stateless": "INSERT INTO copies SELECT ts, ms FROM refunds;\n",
        "stateful": format_insert("copies", "refunds"),
    }[earlier_reader]
    (tmp_path / "job.sql").write_text(sql)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: 10 in read_totals(tmp_path, "totals"), "window 10")
        job.wait_until(lambda: earlier_reader == "none" or read_totals(tmp_path, "copies"), "a row of `refunds`")
        job.stop()
    refund_topic.produce_seconds([5])
    (tmp_path / "job.sql").write_text(sql + "INSERT INTO totals SELECT ts, price FROM refunds;")
    with RunningJob(tmp_path, "--allow-changes") as job:
        wait_until(lambda: job.process.poll() is not None or 5 in read_totals(tmp_path, "totals"), "a refusal or a row")
        assert read_totals(tmp_path, "totals") == {0: 10, 10: 10}
        assert "marker of 'totals' has already passed" in job.read_log()


@pytest.mark.parametrize("memory_limit", ["1GiB", "2MiB"])
def test_a_session_query_that_fails_while_it_emits_is_replaced(memory_limit, tmp_path):
    key_count = 100_000
    write_partitions(tmp_path / "input", [[json.dumps({"price": key, "ms": START_MS}) for key in range(key_count)]])

    def run_job(total, sink_options=None):
        """Returns the exit status and the log. The digest makes the sessions take many checkpoints to emit."""
        (tmp_path / "job.sql").write_text(f"""
            CREATE TABLE events ({SOURCE_COLUMNS}) WITH ({format_options(FILE_SOURCE)});
            CREATE TABLE totals (digest STRING, total BIGINT) WITH ({format_options(FILE_SINK | (sink_options or {}))});
            INSERT INTO totals SELECT MD5(REPEAT(CAST(price AS STRING), 2000)), {total}
              FROM SESSION(TABLE events PARTITION BY price, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
              GROUP BY window_start, window_end, price;""")
        options = ["--memory-limit", memory_limit, "--parallelism", 1, "--checkpoint-interval", "20ms"]
        with RunningJob(tmp_path, "--allow-changes", "--log-level", "warning", *options) as job:
            return job.process.wait(timeout=600), job.read_log()

    for _ in range(5):
        assert run_job(f"COUNT(*) / (price - {key_count - 1})")[0] == FAILED_STATUS
        status, log = run_job("SUM(ms)")
        if option := re.search(r"'(sink.skip.due-results)' = '(\d+)'", log):
            status, log = run_job("SUM(ms)", {option[1]: option[2]})
        if status != REFUSED_STATUS:
            break
    assert status == 0, log


def test_a_failed_query_that_shares_spilled_sessions_is_replaced_after_the_second_failure(tmp_path):
    key_count = 100_000
    write_partitions(tmp_path / "input", [[json.dumps({"price": key, "ms": START_MS}) for key in range(key_count)]])

    def run_job(total, sink_options=None):
        sql = f"CREATE TABLE events ({SOURCE_COLUMNS}) WITH ({format_options(FILE_SOURCE)});"
        for name, aggregate in [("totals", total), ("kept", "MAX(ms)")]:
            options = FILE_SINK | {"path": f"output/{name}"} | (sink_options or {})
            sql += f"""
                CREATE TABLE {name} (digest STRING, total BIGINT) WITH ({format_options(options)});
                INSERT INTO {name} SELECT MD5(REPEAT(CAST(price AS STRING), 500)), {aggregate}
                  FROM SESSION(TABLE events PARTITION BY price, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
                  GROUP BY window_start, window_end, price;"""
        (tmp_path / "job.sql").write_text(sql)
        arguments = ["--memory-limit", "2MiB", "--nodes", 2, "--parallelism", 1, "--checkpoint-interval", "20ms"]
        with RunningJob(tmp_path, "--allow-changes", "--log-level", "warning", *arguments) as job:
            return job.process.wait(timeout=600), job.read_log()

    for _ in range(2):
        assert run_job(f"COUNT(*) / (price - {key_count - 1})")[0] == FAILED_STATUS
    status, log = run_job("SUM(ms)")
    if option := re.search(r"'(sink.skip.due-results)' = '(\d+)'", log):
        status, log = run_job("SUM(ms)", {option[1]: option[2]})
    assert status == 0, log
    kept_rows = read_committed_rows(tmp_path / "output")["kept"]
    assert len(kept_rows) == len(set(kept_rows)) == key_count


def write_outlier_input(directory):
    """Each of two files has 10 records for each second. The recorded archive depends on every value."""
    partitions = [[START_MS + index * 100 for index in range(30_000)] for _ in range(2)]
    partitions[0].insert(5, START_MS + OUTLIER_SECOND * 1000)
    write_partitions(directory / "input", [[json.dumps({"k": "a", "ms": ms}) for ms in times] for times in partitions])
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))


def record_outlier_archive(directory):
    write_outlier_input(directory)
    source = f"CREATE TABLE events ({SOURCE_COLUMNS}) WITH ({format_options(FILE_SOURCE)});\n"
    (directory / "job.sql").write_text(source + FIRST_QUERY)
    with ObservedJob(directory, "--batch-size", 1) as job:
        job.wait_for_input(100)
        assert "1 outlier records" in job.stop()
    assert max(read_totals(directory, "totals"), default=0) < OUTLIER_SECOND - 500
    run_lockstep(directory, "savepoint", "create", "savepoint")
    with tarfile.open(OUTLIER_ARCHIVE_PATH, "x:xz") as archive:
        for name in ["job.sql", ".lockstep", "savepoint", "output"]:
            archive.add(directory / name, name)


@pytest.mark.parametrize("uses_savepoint", [False, True])
def test_a_query_that_is_added_after_an_outlier_of_a_release_emits_whole_windows(uses_savepoint, tmp_path):
    with tarfile.open(OUTLIER_ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path)
    write_outlier_input(tmp_path)
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(sql + declare_sink("added") + format_insert("added"))
    arguments = ["--store", "new-store", "--from-savepoint", "savepoint"] if uses_savepoint else []
    if uses_savepoint:
        result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", *arguments, expected_status=REFUSED_STATUS)
        assert "CREATE TABLE ... LIKE events" in result.stderr
        sql += "CREATE TABLE new_events LIKE events;" + declare_sink("added") + format_insert("added", "new_events")
        (tmp_path / "job.sql").write_text(sql)
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", *arguments)
    rows = {name: collections.Counter(lines) for name, lines in read_committed_rows(tmp_path / "output").items()}
    unexpected_rows = list(rows["added"] - rows["totals"])
    assert unexpected_rows == []
    assert rows["added"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_outlier_archive(Path(temporary_directory))
