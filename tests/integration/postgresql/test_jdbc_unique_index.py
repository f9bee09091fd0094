"""An upsert never appends a second row with its key, whatever happens to the table's unique index."""

import json

from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options, write_job
from lockstep_command import FAILED_STATUS
from server_process import wait_until


def test_dropped_unique_index_fails_the_job_until_it_is_restored(tmp_path, kafka, driver, database):
    topic = create_topic(driver)
    index_sql = "CREATE UNIQUE INDEX total_key ON totals (id)"
    database.execute_sql(f"CREATE TABLE totals (id int, total bigint); {index_sql}")
    write_job(
        tmp_path,
        get_table_options(kafka, topic),
        database.get_table_options("totals"),
        sink_columns="id INT PRIMARY KEY NOT ENFORCED, total BIGINT",
        query="SELECT id, COUNT(*) FROM events GROUP BY id",
    )
    messages = [Message(json.dumps({"id": 7}))]
    driver.produce(topic, messages)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: database.count_rows("totals") == 1, "the first total")
        database.execute_sql("DROP INDEX total_key")
        driver.produce(topic, messages)
        wait_until(lambda: job.process.poll() is not None or database.count_rows("totals") > 1, "the second write")
        assert database.dump_table("totals") == ["7\t1"]
        assert "no unique or exclusion constraint" in job.wait_for_exit(FAILED_STATUS)
    database.execute_sql(index_sql)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: database.dump_table("totals") == ["7\t2"], "the second total")
