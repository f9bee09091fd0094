"""A window job that tests restore from its earlier checkpoints."""

import datetime
import json

from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, read_file_rows
from lockstep_command import FAILED_STATUS

RESTORE = ("--store", "restored", "--from-savepoint", "savepoint")


class WindowJob:
    """Counts one event per second in windows of 10 seconds."""

    def __init__(self, kafka, driver, directory, connector):
        self.directory, self.driver, self._event_count = directory, driver, 0
        self._source = get_table_options(kafka, create_topic(driver))
        self.sink = get_table_options(kafka, create_topic(driver)) if connector == "kafka" else FILE_SINK
        self.write_sql("results")

    def write_sql(self, sink_name):
        (self.directory / "job.sql").write_text(f"""
            CREATE TABLE events (event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
              WITH ({format_options(self._source)});
            CREATE TABLE {sink_name} (window_start TIMESTAMP(3), event_count BIGINT) WITH ({format_options(self.sink)});
            INSERT INTO {sink_name} SELECT window_start, COUNT(*)
            FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECOND)
            GROUP BY window_start, window_end;""")

    def close_windows(self, window_count):
        seconds = range(self._event_count, 10 * window_count + 2)
        times = [datetime.datetime(2020, 1, 1) + datetime.timedelta(seconds=second) for second in seconds]
        self.driver.produce(self._source["topic"], [Message(json.dumps({"event_time": str(time)})) for time in times])
        self._event_count = seconds.stop

    def read_rows(self):
        if self.sink is FILE_SINK:
            return read_file_rows(self.directory)
        return [json.loads(message.value) for message in self.driver.consume(self.sink["topic"])]

    def publish_windows(self, window_count, *arguments, idle_checkpoint_count=0):
        self.close_windows(window_count)
        with RunningJob(self.directory, *arguments) as process:
            process.wait_until(lambda: len(self.read_rows()) >= window_count, f"{window_count} rows")
            process.wait_for_checkpoints(1 + idle_checkpoint_count)
            process.stop()
        self.check_rows(window_count)

    def check_rows(self, window_count):
        rows = self.read_rows()
        assert [row["event_count"] for row in rows] == [10] * window_count
        assert len({row["window_start"] for row in rows}) == window_count

    def run_until_failure(self, *arguments):
        with RunningJob(self.directory, *arguments) as process:
            return process.wait_for_exit(FAILED_STATUS)
