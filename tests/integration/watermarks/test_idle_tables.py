"""An operator over the results of other operators does not wait for those of an idle table."""

from background_process import RunningJob
from event_jobs import UNION_QUERY, format_event, read_audit, verify_job, write_two_table_job
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options, read_file_rows
from kafka_progress_jobs import COUNTS, format_join_query
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep


def test_idle_timeout_can_be_added_and_removed_between_runs(kafka, driver, tmp_path):
    topic, other_topic = create_topic(driver), create_topic(driver)

    def run_until_row_count(row_count, options, *arguments):
        other_options = get_table_options(kafka, other_topic) | options
        queries = {"results": format_join_query(COUNTS)}
        write_two_table_job(tmp_path, get_table_options(kafka, topic), other_options, queries)
        with RunningJob(tmp_path, *arguments) as job:
            job.wait_until(lambda: len(read_file_rows(tmp_path)) >= row_count, f"{row_count} rows")
            job.stop()
        verify_job(tmp_path)

    def produce_seconds(name, *seconds):
        driver.produce(name, [Message(format_event(second)) for second in seconds])

    produce_seconds(topic, 2, 12, 22, 32)
    produce_seconds(other_topic, 2, 12)
    run_until_row_count(1, {})
    run_until_row_count(3, {"scan.watermark.idle-timeout": "1 s"})
    produce_seconds(other_topic, 22, 32, 42)
    produce_seconds(topic, 42)
    run_until_row_count(4, {}, "--nodes", 2)
    rows = sorted(read_file_rows(tmp_path), key=lambda row: row["window_end"])
    assert [row["total_score"] is None for row in rows] == [False, True, True, False]
    assert [entry["kind"] for entry in read_audit(tmp_path, "--records")] == ["late_result"] * 2
    assert verify_job(tmp_path).endswith("on which 2 late records depend\n")
    assert "results: cannot decide: 2 late records" in verify_job(tmp_path, "--strict", expected_status=1)


def test_an_added_join_skips_a_table_that_is_already_idle(kafka, driver, tmp_path):
    topic, other_topic = create_topic(driver), create_topic(driver, 2)
    options = get_table_options(kafka, topic)
    other_options = get_table_options(kafka, other_topic) | {"scan.watermark.idle-timeout": "1 s"}
    driver.produce(other_topic, [Message(format_event(2))])
    driver.produce(topic, [Message(format_event(second)) for second in (2, 12)])
    write_two_table_job(tmp_path, options, other_options, {"united": UNION_QUERY})
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: read_committed_rows(tmp_path / "output").get("united"), "the table to become idle")
        job.stop()
    write_two_table_job(tmp_path, options, other_options, {"united": UNION_QUERY, "results": format_join_query(COUNTS)})
    driver.produce(topic, [Message(format_event(second)) for second in (22, 32)])
    with RunningJob(tmp_path, "--allow-changes", "--nodes", 2) as job:
        job.wait_until(lambda: read_file_rows(tmp_path), "the join's first row")
        job.stop()
    assert [(row["event_count"], row["total_score"]) for row in read_file_rows(tmp_path)] == [(1, None)]
    verify_job(tmp_path)


def test_hop_over_united_results_is_refused_only_with_an_idle_timeout(kafka, tmp_path):
    results = " UNION ALL ".join(
        f"SELECT window_time AS t, k, MAX(score) AS score FROM TABLE(TUMBLE(TABLE {name}, DESCRIPTOR(t), "
        "INTERVAL '1' SECOND)) GROUP BY window_start, window_end, window_time, k"
        for name in ("events", "others")
    )
    query = (
        f"WITH united AS ({results}) SELECT window_end, k, COUNT(*), MAX(score) FROM TABLE(HOP(TABLE united, "
        "DESCRIPTOR(t), INTERVAL '5' SECOND, INTERVAL '10' SECOND)) GROUP BY window_start, window_end, k"
    )
    options = get_table_options(kafka, "unused")
    write_two_table_job(tmp_path, options, options | {"scan.watermark.idle-timeout": "1 s"}, {"results": query})
    result = run_lockstep(tmp_path, "explain", "job.sql", expected_status=REFUSED_STATUS)
    assert "would wait for table `others`" in result.stderr
    write_two_table_job(tmp_path, options, options | {"scan.watermark.idle-timeout": "0 s"}, {"results": query})
    run_lockstep(tmp_path, "explain", "job.sql")
