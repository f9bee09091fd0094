"""Jobs that count a topic's events per second or copy its ids, for the tests of incidents."""

import json
import re

from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, read_file_ids, write_job

COLUMNS = "ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts"
COUNT_QUERY = """SELECT CAST(COUNT(*) AS INT) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
    GROUP BY window_start, window_end"""


def make_events(*times_ms):
    return [Message(json.dumps({"ms": time_ms})) for time_ms in times_ms]


def write_count_job(directory, source):
    return write_job(directory, source, FILE_SINK, COLUMNS, query=COUNT_QUERY)


def run_until_counts(directory, expected_counts):
    with RunningJob(directory) as job:
        job.wait_until(lambda: len(read_file_ids(directory)) >= len(expected_counts), "the closed windows")
        log = job.stop()
    assert read_file_ids(directory) == expected_counts
    return log


def open_second_window(driver, topic, directory, source):
    """Stops the job with one event in a closed window, and one, at offset 1, in an open window."""
    driver.produce(topic, make_events(0, 1000))
    run_until_counts(write_count_job(directory, source), [1])


def parse_remedy(error):
    value, key = re.search(r"keep the job's state, add '(.+)' to the option '(.+)' of table 'events'", error).groups()
    return {key: value}


def wait_for_ids(job, directory, id_count):
    job.wait_until(lambda: len(read_file_ids(directory)) >= id_count, f"{id_count} rows")
    assert read_file_ids(directory) == list(range(id_count))
