"""`reconcile` with a 'jdbc' sink."""

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, run_lockstep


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


def test_a_missing_session_replaces_only_an_earlier_one(tmp_path, database):
    """Flink has neither account's session at the boundary, and the job has a later one of account a."""
    database.execute_sql("CREATE TABLE sessions (started timestamp, ended timestamp, account text PRIMARY KEY)")
    times = ("11:45", "11:54", "11:57", "11:49", "12:01")
    events = [f"{account},2024-01-01 {time}:00\n" for time in times for account in "ab"]
    (tmp_path / "events.csv").write_text("".join(events) + "a,2024-01-01 12:30:00\n")
    sql = f"""
        SET 'lockstep.window-end.after' = '2024-01-01 12:00:00';
        CREATE TABLE events (account STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'events.csv', 'format' = 'csv');
        CREATE TABLE sessions (started TIMESTAMP(3), ended TIMESTAMP(3), account STRING,
            PRIMARY KEY (account) NOT ENFORCED) WITH ({format_options(database.get_table_options("sessions"))});
        INSERT INTO sessions SELECT window_start, window_end, account
        FROM SESSION(TABLE events PARTITION BY account, DESCRIPTOR(ts), INTERVAL '5' MINUTE)
        GROUP BY window_start, window_end, account;"""
    (tmp_path / "job.sql").write_text(sql)
    (tmp_path / "flink.sql").write_text(sql.replace("window-end.after", "window-end.until"))
    run_lockstep(tmp_path, "run", "job.sql")
    rows = database.execute_sql("SELECT * FROM sessions ORDER BY account")
    assert [row.split("|")[0][11:16] for row in rows] == ["12:30", "11:49"]
    for _ in range(2):
        run_lockstep(tmp_path, "reconcile", "job.sql", "flink.sql", "--flink-until", "2024-01-01 12:00:00", "--publish")
        assert database.execute_sql("SELECT * FROM sessions ORDER BY account") == rows
    run_lockstep(tmp_path, "verify", "job.sql")


def test_a_running_job_must_stop_for_a_key_without_a_window(tmp_path, database, kafka, driver):
    """Neither engine emits the session of account b, which spans the rollback."""
    database.execute_sql("CREATE TABLE sessions (started timestamp, ended timestamp, account text PRIMARY KEY)")
    source = get_table_options(kafka, create_topic(driver)) | {"format": "csv"}
    events = (("a", "01:00"), ("b", "05:00"), ("b", "09:50"), ("b", "10:10"), ("c", "30:00"))
    driver.produce(source["topic"], [Message(f"{key},2024-01-01 00:{time}") for key, time in events])
    sql = f"""
        CREATE TABLE events (account STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ({format_options(source)});
        CREATE TABLE sessions (started TIMESTAMP(3), ended TIMESTAMP(3), account STRING,
            PRIMARY KEY (account) NOT ENFORCED) WITH ({format_options(database.get_table_options("sessions"))});
        INSERT INTO sessions SELECT window_start, window_end, account
        FROM SESSION(TABLE events PARTITION BY account, DESCRIPTOR(ts), INTERVAL '30' SECOND)
        GROUP BY window_start, window_end, account;"""
    (tmp_path / "flink.sql").write_text(sql)
    (tmp_path / "job.sql").write_text("SET 'lockstep.window-end.until' = '2024-01-01 00:10:00';" + sql)
    command = ["reconcile", "job.sql", "flink.sql", "--flink-until", "2024-01-01 00:20:00", "--trust-flink-retention"]
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: database.count_rows("sessions") == 2, "the sessions before the rollback")
        job.wait_until(lambda: "1 rows missing" in run_lockstep(tmp_path, *command, expected_status=1).stdout, "b")
        assert "Stop the job" in run_lockstep(tmp_path, *command, "--publish", expected_status=REFUSED_STATUS).stderr
        job.stop()
    run_lockstep(tmp_path, *command, "--publish")
    assert database.execute_sql("SELECT started FROM sessions WHERE account = 'b'") == ["2024-01-01 00:09:50"]
    run_lockstep(tmp_path, "verify", "job.sql")
