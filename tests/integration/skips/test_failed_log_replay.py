"""Remedies for a query that would fail while the logged input of its spilled state is replayed."""

import json

from background_process import RunningJob
from event_jobs import ObservedJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, read_file_rows
from lockstep_command import FAILED_STATUS
from tumble_jobs import SOURCE_COLUMNS, START_MS

KEY_COUNT = 30_000
HOUR_MS = 3_600_000


class SessionJob:
    """Starts with one record for each of KEY_COUNT keys."""

    def __init__(self, kafka, driver, directory):
        self.topic = create_topic(driver)
        self._driver = driver
        self._directory = directory
        self._options = get_table_options(kafka, self.topic)
        self.produce_rows({"price": key, "ms": START_MS} for key in range(KEY_COUNT))

    def produce_rows(self, rows):
        self._driver.produce(self.topic, [Message(json.dumps(row), 0) for row in rows])

    def start_process(self, total, source_options=None, process_class=ObservedJob):
        (self._directory / "job.sql").write_text(f"""
            CREATE TABLE events ({SOURCE_COLUMNS}) WITH ({format_options(self._options | (source_options or {}))});
            CREATE TABLE totals (total BIGINT) WITH ({format_options(FILE_SINK)});
            INSERT INTO totals SELECT {total}
              FROM SESSION(TABLE events PARTITION BY price, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
              GROUP BY window_start, window_end, price;""")
        options = ["--memory-limit", "1MiB", "--parallelism", 1, "--checkpoint-interval", "20ms"]
        return process_class(self._directory, "--allow-changes", *options)


def test_a_record_without_an_event_time_is_skipped_although_its_key_has_spilled(kafka, driver, tmp_path):
    job = SessionJob(kafka, driver, tmp_path)
    entry = f"{job.topic}-0:{KEY_COUNT}"
    job.produce_rows([{"price": 0}])
    with job.start_process("COUNT(*)", process_class=RunningJob) as process:
        assert entry in process.wait_for_exit(FAILED_STATUS)
    job.produce_rows([{"price": 0, "ms": START_MS + HOUR_MS}])
    with job.start_process("COUNT(*)", {"scan.skip.records": entry}) as process:
        process.wait_until(lambda: len(read_file_rows(tmp_path)) >= KEY_COUNT, "all sessions")
    assert read_file_rows(tmp_path) == [{"total": 1}] * KEY_COUNT


def test_all_queries_of_an_operator_are_replaced_without_a_replay_of_its_log(kafka, driver, tmp_path):
    job = SessionJob(kafka, driver, tmp_path)
    with job.start_process("COUNT(*)") as process:
        process.wait_for_input(KEY_COUNT)
        process.wait_for_checkpoints(2)
    job.produce_rows({"price": 0, "k": "abc", "ms": START_MS + hour * HOUR_MS} for hour in [1, 2])
    with job.start_process("CHAR_LENGTH(MAX(k))") as process:
        process.wait_until(lambda: read_file_rows(tmp_path), "the first session")
        assert "'totals' is replaced" in process.stop()
    assert read_file_rows(tmp_path) == [{"total": 3}]
