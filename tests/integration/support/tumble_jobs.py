"""Builds small Kafka jobs over one record for each second, for the tests of edits, restores and incidents."""

import json

from background_process import RunningJob
from event_jobs import START_TIME
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import read_committed_rows

START_MS = round(START_TIME.timestamp() * 1000)
SOURCE_COLUMNS = (
    "k STRING, price INT, ms BIGINT, received_ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), "
    "WATERMARK FOR ts AS ts - INTERVAL '1' SECOND"
)
UNION_VIEW = """
CREATE VIEW events AS
SELECT k, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY price ORDER BY ts) AS row_num FROM bids) WHERE row_num = 1
UNION ALL SELECT k, ts FROM wins;
"""


class EventTopic:
    def __init__(self, kafka, driver, partition_count=1, settings=None):
        self.name = create_topic(driver, partition_count, settings=settings)
        self._driver = driver
        self._options = get_table_options(kafka, self.name)

    def declare_table(self, name="events", options=None):
        return f"CREATE TABLE {name} ({SOURCE_COLUMNS}) WITH ({format_options(self._options | (options or {}))});\n"

    def produce_seconds(self, seconds, partition=0, **fields):
        """`seconds` count from START_TIME. Each record's `received_ms` is 30 s later; `fields` replace its values."""
        times = [START_MS + second * 1000 for second in seconds]
        rows = [{"k": "a", "price": 1, "ms": time, "received_ms": time + 30_000} | fields for time in times]
        self._driver.produce(self.name, [Message(json.dumps(row), partition) for row in rows])


def produce_pairs(driver, topic_name, seconds, first_timestamp_ms, key="a"):
    """Each second has two records in consecutive ticks. The second one is 1 s older, and so at the watermark."""
    messages = []
    for index in range(2 * seconds.start, 2 * seconds.stop):
        row = {"k": key, "price": index, "ms": START_MS + 1000 * (index // 2 + 1 - index % 2)}
        messages.append(Message(json.dumps(row), 0, timestamp=first_timestamp_ms + 250 * index))
    driver.produce(topic_name, messages)


def declare_sink(name, directory_name=None, options=None):
    options = options or FILE_SINK | {"path": f"output/{directory_name or name}"}
    return f"CREATE TABLE {name} (start_time TIMESTAMP(3), total BIGINT) WITH ({format_options(options)});\n"


def format_insert(sink, table="events", total="COUNT(*)", where="", having=""):
    """A whole window of 10 s has the total 10."""
    return (
        f"INSERT INTO {sink} SELECT window_start, {total} FROM TUMBLE(TABLE {table}, DESCRIPTOR(ts), "
        f"INTERVAL '10' SECOND) {where} GROUP BY window_start, window_end, k {having};\n"
    )


def read_totals(directory, directory_name):
    """Returns each window's total by its start, in seconds from START_TIME."""
    rows = map(json.loads, read_committed_rows(directory / "output").get(directory_name, []))
    return {int(row["start_time"][14:16]) * 60 + int(row["start_time"][17:19]): row["total"] for row in rows}


def run_until_window(directory, sql, directory_name, start_second, *arguments):
    """Stops the job once the window that starts at `start_second` is committed, and returns the log."""
    (directory / "job.sql").write_text(sql)
    with RunningJob(directory, *arguments) as job:
        job.wait_until(lambda: start_second in read_totals(directory, directory_name), f"window {start_second}")
        job.wait_for_checkpoints(2)
        return job.stop()
