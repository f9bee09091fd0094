"""Running totals with a state TTL write all their keys to a new destination."""

import json

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options

KEY_COUNT = 20_000  # More than one call of Operator::Advance rewrites.
WATERMARK = ", ts AS TO_TIMESTAMP_LTZ(k, 3), WATERMARK FOR ts AS ts"


@pytest.mark.parametrize(
    ("ttl", "watermark"), [("1 d", ""), ("0 s", ""), ("1 d", WATERMARK)], ids=["ttl", "no_ttl", "ttl_and_watermark"]
)
def test_a_moved_sink_gets_every_key(ttl, watermark, tmp_path, kafka, driver, database):
    topic = create_topic(driver)
    driver.produce(topic, [Message(json.dumps({"k": key})) for key in range(KEY_COUNT)])

    def run_until_all_keys(table_name):
        database.execute_sql(f"CREATE TABLE {table_name} (k bigint PRIMARY KEY, n bigint)")
        (tmp_path / "job.sql").write_text(
            f"SET 'table.exec.state.ttl' = '{ttl}';"
            f"CREATE TABLE events (k BIGINT{watermark}) WITH ({format_options(get_table_options(kafka, topic))});"
            "CREATE TABLE totals (k BIGINT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) "
            f"WITH ({format_options(database.get_table_options(table_name))});"
            "INSERT INTO totals SELECT k, COUNT(*) FROM events GROUP BY k;"
        )
        with RunningJob(tmp_path, "--allow-changes", "--parallelism", 1) as job:
            job.wait_until(lambda: database.count_rows(table_name) == KEY_COUNT, f"all keys in {table_name}")
            job.stop()

    run_until_all_keys("first_totals")
    run_until_all_keys("second_totals")
