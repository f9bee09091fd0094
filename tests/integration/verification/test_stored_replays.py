"""The commands that replay a stored job read its partitions from its start, whatever the table's options give today."""

import json

import pytest
from background_process import RunningJob
from cutover_jobs import format_time
from event_jobs import (
    RESULT_COLUMNS,
    format_count_query,
    format_event,
    write_event_job,
)
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_rows
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from replay_jobs import (
    EVENTS,
    SPANNING_ROW,
    SessionJob,
    get_group_options,
    get_timestamp,
    produce_events,
    record_positions,
    run_until_watermark,
)

pytestmark = pytest.mark.xdist_group("stored_replays")


@pytest.mark.parametrize("committed_offset", [6, len(EVENTS)])
def test_reconcile_ignores_the_offsets_of_the_consumer_group(kafka, driver, tmp_path, committed_offset):
    job = SessionJob(kafka, driver, tmp_path)
    job.write_sql(get_group_options(job.topic))
    run_until_watermark(tmp_path, 130)
    driver.commit_offset(job.topic, job.topic, 0, committed_offset)
    job.check_publication()


@pytest.mark.parametrize("first_offset", [5, len(EVENTS) - 1, len(EVENTS)])
def test_reconcile_refuses_sessions_whose_records_have_expired(kafka, driver, tmp_path, first_offset):
    job = SessionJob(kafka, driver, tmp_path)
    job.write_sql({})
    run_until_watermark(tmp_path, 130)
    driver.delete_records(job.topic, 0, first_offset)
    assert "the input starts too late" in job.check_refusal()
    job.start_at(0)
    assert "the input starts too late" in job.check_refusal()


def test_reconcile_needs_only_the_records_from_one_gap_before_the_sessions(kafka, driver, tmp_path):
    """Partition 1 has no record between the later start and the boundary."""
    job = SessionJob(kafka, driver, tmp_path, partition_count=2, events=EVENTS[:4])
    produce_events(driver, job.topic, [(time, 3) for time in (10, 20, 30, 40)], partition=1)
    job.write_sql(get_group_options(job.topic))
    record_positions(tmp_path, 40)
    produce_events(driver, job.topic, EVENTS[4:])
    produce_events(driver, job.topic, [(130, 3)], partition=1)
    run_until_watermark(tmp_path, 130)
    for partition in range(2):
        driver.delete_records(job.topic, partition, 1)
    assert "set 'scan.startup.mode' = 'timestamp'" in job.check_refusal()
    job.start_at(60)
    job.check_publication()


def test_a_rollback_is_reconciled_after_the_records_of_the_cutover_have_expired(kafka, driver, tmp_path):
    job = SessionJob(kafka, driver, tmp_path, events=EVENTS[:4])
    job.write_sql({}, after=12, until=100)
    record_positions(tmp_path, 40)
    produce_events(driver, job.topic, EVENTS[4:])
    run_until_watermark(tmp_path, 130)
    driver.delete_records(job.topic, 0, 2)
    arguments = ["reconcile", "job.sql", "flink", "--flink-until", format_time(120), "--publish", "--trust-flink-files"]
    assert "only the rollback was checked" in run_lockstep(tmp_path, *arguments).stdout
    assert SPANNING_ROW in read_file_rows(tmp_path)


def test_reference_and_diff_read_from_the_start_of_the_job(kafka, driver, tmp_path):
    topic = create_topic(driver, settings={"retention.ms": -1})
    times = enumerate((1, 2, 12, 3, 25))
    driver.produce(topic, [Message(format_event(time), timestamp=get_timestamp(index)) for index, time in times])
    write_event_job(tmp_path, get_table_options(kafka, topic) | get_group_options(topic))
    run_until_watermark(tmp_path, 25)
    driver.commit_offset(topic, topic, 0, 5)
    rows = read_committed_rows(tmp_path / "output")
    assert len(rows["results"]) == 2
    arguments = ["reference", "job.sql", "--store", ".lockstep", "--output-directory"]
    run_lockstep(tmp_path, *arguments, "backfill")
    assert read_committed_rows(tmp_path / "backfill") == rows

    (tmp_path / "flink/results").mkdir(parents=True)
    kept_row = json.loads(rows["results"][0]) | {"event_count": 3, "total_score": 1 / 3 + 2 / 3 + 1}
    flink_rows = [json.dumps(kept_row, separators=(",", ":")).encode(), rows["results"][1], b""]
    (tmp_path / "flink/results/part-0").write_bytes(b"\n".join(flink_rows))
    output = run_lockstep(tmp_path, "diff", "job.sql", "flink", "--store", ".lockstep", "--all-windows").stdout
    assert "late record" in output

    driver.delete_records(topic, 0, 1)
    message = run_lockstep(tmp_path, *arguments, "partial", expected_status=FAILED_STATUS).stderr
    assert "cannot be recomputed" in message


def test_overrides_are_exported_after_a_query_with_a_hint_was_removed(kafka, driver, tmp_path):
    topic = create_topic(driver, 2, settings={"retention.ms": -1})
    produce_events(driver, topic, [(1, 0), (15, 0)])
    hinted_table = "(SELECT * FROM events /*+ OPTIONS('scan.watermark.idle-timeout' = '100 ms') */)"
    source = get_table_options(kafka, topic)
    other_sink = ("others", RESULT_COLUMNS, FILE_SINK | {"path": "output/others"}, format_count_query())
    hinted_query = format_count_query().replace("TABLE events", hinted_table)
    write_event_job(tmp_path, source, hinted_query, other_queries=[other_sink])
    run_until_watermark(tmp_path, 15)
    assert '"idle"' in run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(sql.replace(f"INSERT INTO results {hinted_query};", ""))
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_for_checkpoints(1)
        job.stop()
    assert '"idle"' not in run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout
