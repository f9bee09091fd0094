"""`reconcile --publish` writes a key of an upsert topic to the partition that the job writes it to."""

from kafka_jobs import create_topic, format_options
from lockstep_command import run_lockstep
from upsert_jobs import get_upsert_options

ACCOUNT_COUNT = 20


def test_reconciled_sessions_replace_the_earlier_ones(kafka, driver, tmp_path):
    """Each account has one session before the rollback, and one that spans it."""
    times = ("05:00", "09:50", "10:10")
    lines = [f"a{index},2024-01-01 00:{time}\n" for time in times for index in range(ACCOUNT_COUNT)]
    (tmp_path / "events.csv").write_text("".join(lines))
    topic = create_topic(driver, 13)
    sql = f"""
        CREATE TABLE events (account STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'events.csv', 'format' = 'csv');
        CREATE TABLE sessions (started TIMESTAMP(3), ended TIMESTAMP(3), account STRING PRIMARY KEY NOT ENFORCED)
        WITH ({format_options(get_upsert_options(kafka, topic) | {"sink.partitioner": "fixed"})});
        INSERT INTO sessions SELECT window_start, window_end, account
        FROM SESSION(TABLE events PARTITION BY account, DESCRIPTOR(ts), INTERVAL '30' SECOND)
        GROUP BY window_start, window_end, account;"""
    (tmp_path / "flink.sql").write_text(sql)
    (tmp_path / "job.sql").write_text("SET 'lockstep.window-end.until' = '2024-01-01 00:10:00';" + sql)
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    options = ("--flink-until", "2024-01-01 01:00:00", "--trust-flink-retention", "--publish")
    run_lockstep(tmp_path, "reconcile", "job.sql", "flink.sql", *options)
    assert [message.partition for message in driver.consume(topic)] == [0] * (2 * ACCOUNT_COUNT)
