"""Edits of queries that share an operator whose state has spilled."""

import re
import tarfile

import pytest
from cluster_client import get_status, start_cluster, submit_job, wait_for_checkpoints, wait_for_nodes
from event_jobs import ObservedJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_savepoints import SAVEPOINT_DIRECTORY, confirm_options, write_input
from server_process import wait_until
from spilled_edit_jobs import EDITS, KEY_COUNT, MEMORY_LIMIT, SPILL_REFUSAL, WINDOWS, SharedJob
from tumble_jobs import START_MS


@pytest.mark.parametrize("edit", EDITS)
@pytest.mark.parametrize("window", WINDOWS)
def test_unchanged_queries_keep_their_sums_after_a_stop(window, edit, kafka, driver, tmp_path):
    job = SharedJob(kafka, driver, tmp_path, window)
    job.read_first_rounds()
    job.write_queries(EDITS[edit])
    job.check_edited_job(*MEMORY_LIMIT)


def test_a_savepoint_of_a_stopped_job_is_restored_with_reordered_queries(kafka, driver, tmp_path):
    job = SharedJob(kafka, driver, tmp_path)
    job.read_first_rounds()
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    (tmp_path / ".lockstep").rename(tmp_path / "old-store")
    job.write_queries(EDITS["reorder"])
    job.check_edited_job("--from-savepoint", "saved", "--nodes", 2)


def test_an_edit_after_a_kill_is_refused_until_a_stop(kafka, driver, tmp_path):
    job = SharedJob(kafka, driver, tmp_path)
    job.read_first_rounds(is_killed=True)
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    job.write_queries(EDITS["reorder"])
    assert SPILL_REFUSAL in job.read_refusal()
    assert SPILL_REFUSAL in job.read_refusal("--store", "new-store", "--from-savepoint", "saved")
    job.write_queries(["fee", "price"])
    job.read_first_rounds()
    job.write_queries(EDITS["reorder"])
    job.check_edited_job(*MEMORY_LIMIT)


def test_a_failing_job_replays_its_logs_before_it_reads_input(kafka, driver, tmp_path):
    job = SharedJob(kafka, driver, tmp_path)
    job.read_first_rounds(is_killed=True)
    job.produce_malformed_record()
    for _ in range(2):
        arguments = ["run", "job.sql", "--checkpoint-interval", "100ms", *MEMORY_LIMIT]
        run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS, timeout=120)
    job.write_queries(EDITS["reorder"])
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(sql.replace("'json'", "'json', 'json.ignore-parse-errors' = 'true'", 1))
    job.check_edited_job(*MEMORY_LIMIT)


def test_a_submitted_job_keeps_its_sums(kafka, driver, tmp_path):
    job = SharedJob(kafka, driver, tmp_path)
    with start_cluster(tmp_path, 2, *MEMORY_LIMIT):
        wait_for_nodes(tmp_path, 2)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: get_status(tmp_path, "job").get("input_events") == 2 * KEY_COUNT, "all input")
        wait_for_checkpoints(tmp_path, "job", 2)
        run_lockstep(tmp_path, "stop", "job")
        job.write_queries(EDITS["reorder"])
        job.produce_last_round()
        submit_job(tmp_path, "job.sql", "--allow-changes")
        wait_until(job.has_all_rows, "all windows")
    assert job.count_totals() == job.get_expected_totals()


@pytest.mark.parametrize("archive_name", ["release-0.2.0-spilled.tar.xz", "version-1-spilled.tar.xz"])
def test_a_spilled_savepoint_of_a_release_is_reordered_only_after_a_stop(archive_name, tmp_path):
    with tarfile.open(SAVEPOINT_DIRECTORY / archive_name) as archive:
        archive.extractall(tmp_path)
    (tmp_path / ".lockstep").rename(tmp_path / "old-store")
    write_input(tmp_path)
    confirm_options(tmp_path)
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    sql = (tmp_path / "job.sql").read_text()
    inserts = re.findall(r"INSERT INTO [^;]*;", sql)
    (tmp_path / "reordered.sql").write_text(re.sub(r"INSERT INTO [^;]*;", lambda _: inserts.pop(), sql))
    arguments = ["run", "reordered.sql", "--from-savepoint", "savepoint", "--allow-changes"]
    assert SPILL_REFUSAL in run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS).stderr
    with ObservedJob(tmp_path, "--from-savepoint", "savepoint", "--batch-size", 1, "--memory-limit", "256KiB") as job:
        assert "Stopped" in job.stop()
    run_lockstep(tmp_path, *arguments)
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "expected")


def test_a_session_query_outlives_the_spilled_distinct_set_of_a_removed_one(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, [Message(f"{index},{START_MS}", 0) for index in range(KEY_COUNT)])
    source_options = format_options(get_table_options(kafka, topic) | {"format": "csv"})
    sql = (
        "CREATE TABLE bids (id BIGINT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), "
        f"WATERMARK FOR ts AS ts - INTERVAL '1' SECOND) WITH ({source_options});\n"
        f"CREATE TABLE results (total BIGINT) WITH ({format_options(FILE_SINK)});\n"
    )
    insert = (
        "INSERT INTO results SELECT {} FROM SESSION(TABLE bids, DESCRIPTOR(ts), INTERVAL '1' MINUTE) "
        "GROUP BY window_start, window_end;\n"
    )
    (tmp_path / "job.sql").write_text(sql + insert.format("COUNT(*)") + insert.format("COUNT(DISTINCT id)"))
    with ObservedJob(tmp_path, *MEMORY_LIMIT) as job:
        job.wait_for_input(KEY_COUNT)
        job.stop()
    (tmp_path / "job.sql").write_text(sql + insert.format("COUNT(*)"))
    driver.produce(topic, [Message(f"0,{START_MS + 3_600_000}", 0)])
    with ObservedJob(tmp_path, "--allow-changes", *MEMORY_LIMIT) as job:
        job.wait_until(lambda: read_committed_rows(tmp_path / "output"), "the session")
    assert read_committed_rows(tmp_path / "output") == {"results": [b'{"total":%d}' % KEY_COUNT]}


def test_a_spilled_interval_join_emits_matches_while_the_watermark_stands_still(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, [Message(f"{key},true,{START_MS}", 0) for key in range(KEY_COUNT)])
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE bids (k INT, is_left BOOLEAN, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3),
          WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
          WITH ({format_options(get_table_options(kafka, topic) | {"format": "csv"})});
        CREATE TABLE results (k INT) WITH ({format_options(FILE_SINK)});
        INSERT INTO results SELECT a.k FROM bids a JOIN bids b ON a.k = b.k AND a.is_left AND NOT b.is_left
          AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1' HOUR;""")
    with ObservedJob(tmp_path, *MEMORY_LIMIT) as job:
        job.wait_for_input(KEY_COUNT)
        job.wait_for_checkpoints(20)
        driver.produce(topic, [Message(f"{key},false,{START_MS}", 0) for key in range(100)])
        job.wait_until(lambda: len(read_committed_rows(tmp_path / "output").get("results", [])) == 100, "100 matches")
