"""The steps of docs/migration.md that move one query to a new job."""

from background_process import RunningJob
from kafka_jobs import FILE_SINK, format_options, read_file_ids
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

BOUNDARY = "2024-01-01 00:00:10"
MAP_KEY = ", CAST(MAP['y', price, 'x', price] AS MAP<STRING, BIGINT>)"


def test_a_query_beside_a_stateless_one_moves_to_a_new_job_with_all_windows(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    tables = topic.declare_table(options={"properties.group.id": topic.name}) + declare_sink("totals")
    tables += f"CREATE TABLE results (id INT) WITH ({format_options(FILE_SINK)});"
    kept_sql = tables + "INSERT INTO results SELECT price FROM events;"
    topic.produce_seconds(range(15))
    run_until_window(tmp_path, kept_sql + format_insert("totals", having=MAP_KEY), "totals", 0)
    topic.produce_seconds(range(15, 55))
    (tmp_path / "job.sql").write_text(kept_sql)
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: len(read_file_ids(tmp_path)) >= 55, "the stateless rows")
        job.stop()
    sql = f"SET 'lockstep.window-end.after' = '{BOUNDARY}';"
    sql += topic.declare_table(options={"scan.startup.mode": "earliest-offset"}) + declare_sink("moved")
    run_until_window(tmp_path, sql + format_insert("moved", having=MAP_KEY), "moved", 40, "--store", "new-store")
    assert read_totals(tmp_path, "totals") == {0: 10}
    assert read_totals(tmp_path, "moved") == {10: 10, 20: 10, 30: 10, 40: 10}
    assert read_file_ids(tmp_path) == [1] * 55
