"""`reconcile` with a 'jdbc' sink."""

import pytest
from kafka_jobs import format_options
from lockstep_command import run_lockstep


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (ended, account) NOT ENFORCED"])
def test_missing_session_is_published_once(tmp_path, database, key):
    database.execute_sql(
        "CREATE TABLE sessions (started timestamp, ended timestamp, account text, total bigint, "
        "UNIQUE (ended, account)); CREATE TABLE flink_sessions (LIKE sessions)"
    )
    (tmp_path / "events.csv").write_text("a,2024-01-01 00:01:00\nb,2024-01-01 00:09:50\nb,2024-01-01 00:10:10\n")

    def format_job(table_name):
        return f"""
            CREATE TABLE events (account STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
            WITH ('connector' = 'filesystem', 'path' = 'events.csv', 'format' = 'csv');
            CREATE TABLE sessions (started TIMESTAMP(3), ended TIMESTAMP(3), account STRING, total BIGINT {key})
            WITH ({format_options(database.get_table_options(table_name))});
            INSERT INTO sessions SELECT window_start, window_end, account, COUNT(*)
            FROM SESSION(TABLE events PARTITION BY account, DESCRIPTOR(ts), INTERVAL '30' SECOND)
            GROUP BY window_start, window_end, account;"""

    (tmp_path / "flink.sql").write_text(format_job("flink_sessions"))
    boundary = "SET 'lockstep.window-end.until' = '2024-01-01 00:10:00';"
    (tmp_path / "job.sql").write_text(boundary + format_job("sessions"))
    run_lockstep(tmp_path, "run", "job.sql")
    command = ["reconcile", "job.sql", "flink.sql", "--flink-until", "2024-01-01 01:00:00", "--trust-flink-retention"]
    run_lockstep(tmp_path, *command, expected_status=1)
    for _ in range(2):
        run_lockstep(tmp_path, *command, "--publish")
        assert database.execute_sql("SELECT account, total FROM sessions ORDER BY 1") == ["a|1", "b|2"]
