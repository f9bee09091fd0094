"""The TTL clock follows timestamps that lag, also if the job has seen the topic empty."""

import json
import time

from event_jobs import ObservedJob
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options
from ttl_clock_jobs import MINUTE_MS, format_deduplication, read_numbers, write_campaigns, write_ttl_job

TTL_SECONDS = 2


def test_state_expires_although_timestamps_lag_behind_the_empty_time(kafka, driver, tmp_path):
    """The timestamps are 10 minutes old and advance in real time, so the records are two TTLs apart by every clock."""
    topic = create_topic(driver)
    write_campaigns(tmp_path, [0])
    query = format_deduplication("events")
    write_ttl_job(tmp_path, {"events": get_table_options(kafka, topic)}, {"first_rows": query})
    path = tmp_path / "job.sql"
    path.write_text(path.read_text().replace("'1 h'", f"'{TTL_SECONDS} s'"))
    with ObservedJob(tmp_path) as job:
        job.wait_for_checkpoints(20)
        for number in range(2):
            time.sleep(2 * TTL_SECONDS * number)
            timestamp = round(time.time() * 1000) - 10 * MINUTE_MS
            driver.produce(topic, [Message(json.dumps({"id": 0, "number": number, "ms": 0}), timestamp=timestamp)])
            job.wait_for_input(number + 1)
        job.wait_for_checkpoints(2)
        job.stop()
    assert read_numbers(tmp_path, "first_rows") == [0, 1]
