"""Checkpointed output reaches its sink, once and readable, whatever is edited afterwards."""

import tarfile

import pytest
from background_process import RunningJob
from kafka_jobs import FILE_SINK
from lockstep_command import FAILED_STATUS, run_lockstep
from recorded_savepoints import SAVEPOINT_DIRECTORY
from sink_edit_jobs import CLOCK_QUERY, ROLLING, read_refusal, run_and_kill
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

from tools.lifecycle_fuzz.avro_files import read_avro_rows


@pytest.fixture
def topic(kafka, driver):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    return topic


def format_avro_job(topic, codec="null", has_extra_column=False):
    sink = declare_sink("totals", options=FILE_SINK | ROLLING | {"format": "avro", "avro.codec": codec})
    if has_extra_column:
        sink = sink.replace("BIGINT", "BIGINT, currency STRING")
    total = "COUNT(*), 'USD'" if has_extra_column else "COUNT(*)"
    return topic.declare_table() + CLOCK_QUERY + sink + format_insert("totals", total=total)


@pytest.mark.parametrize("edit", [{"codec": "deflate"}, {"has_extra_column": True}], ids=["codec", "column"])
def test_an_avro_header_changes_only_after_a_stop(edit, topic, tmp_path):
    run_and_kill(tmp_path, format_avro_job(topic))
    assert "header of its files" in read_refusal(tmp_path, format_avro_job(topic, **edit))
    run_until_window(tmp_path, format_avro_job(topic), "clock", 10)
    topic.produce_seconds(range(25, 45))
    run_until_window(tmp_path, format_avro_job(topic, **edit), "clock", 30, "--allow-changes")
    paths = (tmp_path / "output/results").glob("part-*")
    assert [row[1] for path in paths for row in read_avro_rows(path.read_bytes())] == [10] * 4


def test_the_columns_of_an_unrolled_avro_sink_of_a_release_cannot_change(tmp_path):
    with tarfile.open(SAVEPOINT_DIRECTORY / "release-0.2.0-unrolled-avro.tar.xz") as archive:
        archive.extractall(tmp_path)
    sql = (tmp_path / "job.sql").read_text().replace("number BIGINT", "total BIGINT", 1)
    assert "header of its files" in read_refusal(tmp_path, sql)


@pytest.mark.parametrize("edit", ["move", "remove"])
def test_a_rolling_sink_is_moved_or_removed_only_after_a_stop(edit, topic, tmp_path):
    common_sql = topic.declare_table() + CLOCK_QUERY
    sql = common_sql + declare_sink("totals", options=FILE_SINK | ROLLING) + format_insert("totals")
    edited_sql = sql.replace("output/results", "output/moved") if edit == "move" else common_sql
    run_and_kill(tmp_path, sql)
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    for arguments in [[], ["--store", "new-store", "--from-savepoint", "saved"]]:
        assert "'totals' may have unpublished output" in read_refusal(tmp_path, edited_sql, *arguments)
    run_until_window(tmp_path, sql, "clock", 10)
    topic.produce_seconds(range(25, 45))
    run_until_window(tmp_path, edited_sql, "clock", 30, "--allow-changes")
    assert read_totals(tmp_path, "results") == {0: 10, 10: 10}
    assert read_totals(tmp_path, "moved") == ({20: 10, 30: 10} if edit == "move" else {})


def test_a_move_that_fails_after_its_attempt_began_can_be_corrected(topic, tmp_path):
    def format_job(directory_name, total):
        return topic.declare_table() + declare_sink("totals", directory_name) + format_insert("totals", total=total)

    run_until_window(tmp_path, format_job("first", "COUNT(*)"), "first", 10)
    topic.produce_seconds(range(25, 45))
    (tmp_path / "job.sql").write_text(format_job("second", "1 / (COUNT(*) - 10)"))
    arguments = ["run", "job.sql", "--allow-changes", "--checkpoint-interval", "1h"]
    assert "division by zero" in run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr
    run_until_window(tmp_path, format_job("third", "COUNT(*)"), "third", 30, "--allow-changes")
    assert read_totals(tmp_path, "third") == {20: 10, 30: 10}


def test_a_source_gains_and_loses_its_writer_like_any_sink(topic, kafka, driver, tmp_path):
    other_topic = EventTopic(kafka, driver)
    other_topic.produce_seconds(range(25))
    sql = topic.declare_table() + other_topic.declare_table("others") + declare_sink("clock")
    sql += format_insert("clock", "others") + declare_sink("totals") + format_insert("totals")
    writer = "INSERT INTO others SELECT k, price, ms, received_ms FROM events;"
    run_until_window(tmp_path, sql, "clock", 10)
    topic.produce_seconds(range(25, 45))
    (tmp_path / "job.sql").write_text(sql + writer)
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: 30 in read_totals(tmp_path, "clock"), "window 30")
    run_until_window(tmp_path, sql + writer, "clock", 30)
    assert "'clock' is unchanged" in run_until_window(tmp_path, sql, "clock", 30, "--allow-changes")
    assert len(driver.consume(other_topic.name)) == 45


@pytest.mark.parametrize("triggers", [("partition-time", "process-time"), ("process-time", "partition-time")])
def test_a_moved_stateless_query_takes_other_positions_only_where_they_equal_its_own(triggers, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver, partition_count=2)

    def format_job(trigger):
        options = {"sink.partition-commit.policy.kind": "success-file", "sink.partition-commit.trigger": trigger}
        sink = declare_sink("archive", options=FILE_SINK | options | {"path": f"output/{trigger}"})
        return (
            topic.declare_table(options={"scan.order": "watermark"})
            + CLOCK_QUERY
            + declare_sink("copies")
            + "INSERT INTO copies SELECT ts, ms FROM events;\n"
            + sink.replace("BIGINT)", "BIGINT, dt STRING) PARTITIONED BY (dt)")
            + "INSERT INTO archive SELECT ts, ms, DATE_FORMAT(ts, 'yyyy-MM-dd') FROM events;\n"
        )

    # Partition 1 stops the ordered reading of partition 0.
    topic.produce_seconds(range(45))
    topic.produce_seconds([22], partition=1)
    (tmp_path / "job.sql").write_text(format_job(triggers[0]))
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: 10 in read_totals(tmp_path, "clock") and 44 in read_totals(tmp_path, "copies"), "rows")
        job.stop()
    assert "would skip or repeat records" in read_refusal(tmp_path, format_job(triggers[1]))
