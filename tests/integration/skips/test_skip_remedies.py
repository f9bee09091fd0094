"""`scan.skip.records` gets a job past the failure that names it. Each test has a control without its trigger."""

import pytest
from background_process import RunningJob
from lockstep_command import FAILED_STATUS, run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

TOTAL_QUERY = declare_sink("totals") + format_insert("totals")


@pytest.mark.parametrize("last_offset", [39, 59])
def test_a_skipped_range_may_end_after_the_last_record(last_offset, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    run_until_window(tmp_path, topic.declare_table() + TOTAL_QUERY, "totals", 10)
    topic.produce_seconds(range(25, 45))
    driver.delete_records(topic.name, 0, 35)
    assert "scan.skip.records" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    source = topic.declare_table(options={"scan.skip.records": f"{topic.name}-0:25-{last_offset}"})
    (tmp_path / "job.sql").write_text(source + TOTAL_QUERY)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(30)
        topic.produce_seconds(range(45, 75))
        job.wait_until(lambda: read_totals(tmp_path, "totals").get(60) == 10, "window 60")


@pytest.mark.parametrize("is_added", [False, True])
def test_the_first_stateful_query_of_a_table_can_skip_the_record_that_fails_it(is_added, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(15))
    topic.produce_seconds([15], ms=None)
    topic.produce_seconds(range(15, 35))
    queries = declare_sink("copies")
    queries += "INSERT INTO copies SELECT CAST(ts AS TIMESTAMP(3)), price FROM events WHERE ms IS NOT NULL;\n"
    if is_added:
        run_until_window(tmp_path, topic.declare_table() + queries, "copies", 34)
    queries += TOTAL_QUERY
    (tmp_path / "job.sql").write_text(topic.declare_table() + queries)
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=FAILED_STATUS)
    entry = f"{topic.name}-0:15"
    assert f"add '{entry}' to the option 'scan.skip.records'" in result.stderr
    sql = topic.declare_table(options={"scan.skip.records": entry}) + queries
    run_until_window(tmp_path, sql, "totals", 20, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 10}
