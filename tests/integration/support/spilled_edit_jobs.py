"""A job whose queries share an operator with spilled state."""

import collections
import json

from event_jobs import ObservedJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep
from tumble_jobs import START_MS

KEY_COUNT = 30_000
MEMORY_LIMIT = ["--memory-limit", "1MiB"]
WINDOWS = {
    "session": "SESSION(TABLE bids PARTITION BY k, DESCRIPTOR(ts), INTERVAL '10' MINUTE)",
    "tumble": "TUMBLE(TABLE bids, DESCRIPTOR(ts), INTERVAL '1' HOUR)",
}
VALUES = {"fee": 1, "price": 100, "tax": 7}  # Each sink has the sums of the column with its name.
EDITS = {"reorder": ["price", "fee"], "remove": ["price"], "add": ["tax", "fee", "price"]}
SPILL_REFUSAL = "spilled input rows"


class SharedJob:
    """Each key gets two records before the edit and one after it, all in one window."""

    def __init__(self, kafka, driver, directory, window="session"):
        self.directory = directory
        self._driver = driver
        self._window = WINDOWS[window]
        self._topic = create_topic(driver)
        self._source_options = format_options(get_table_options(kafka, self._topic))
        self.write_queries(["fee", "price"])
        self._produce_round()
        self._produce_round()

    def write_queries(self, sinks):
        self._sinks = sinks
        sql = (
            "CREATE TABLE bids (k INT, fee DOUBLE, price DOUBLE, tax DOUBLE, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), "
            f"WATERMARK FOR ts AS ts - INTERVAL '1' SECOND) WITH ({self._source_options});\n"
        )
        for name in VALUES:
            options = format_options(FILE_SINK | {"path": f"output/{name}"})
            sql += f"CREATE TABLE {name} (total DOUBLE) WITH ({options});\n"
        for name in sinks:
            sql += f"INSERT INTO {name} SELECT SUM({name}) FROM {self._window} GROUP BY window_start, window_end, k;\n"
        (self.directory / "job.sql").write_text(sql)

    def _produce_round(self):
        rows = (VALUES | {"k": key, "ms": START_MS} for key in range(KEY_COUNT))
        self._driver.produce(self._topic, [Message(json.dumps(row), 0) for row in rows])

    def read_first_rounds(self, is_killed=False):
        with ObservedJob(self.directory, *MEMORY_LIMIT) as process:
            process.wait_for_input(2 * KEY_COUNT)
            process.wait_for_checkpoints(2)
            if not is_killed:
                process.stop()

    def produce_malformed_record(self):
        self._driver.produce(self._topic, [Message("{", 0)])

    def produce_last_round(self):
        self._produce_round()
        self._driver.produce(self._topic, [Message(json.dumps({"k": -1, "ms": START_MS + 5 * 3_600_000}), 0)])

    def count_totals(self):
        rows = read_committed_rows(self.directory / "output")
        return {name: collections.Counter(json.loads(row)["total"] for row in rows[name]) for name in rows}

    def get_expected_totals(self):
        return {name: {3 * VALUES[name]: KEY_COUNT} for name in self._sinks if name != "tax"}

    def has_all_rows(self):
        totals = self.count_totals()
        return all(sum(totals.get(name, {}).values()) >= KEY_COUNT for name in self.get_expected_totals())

    def check_edited_job(self, *arguments):
        self.produce_last_round()
        with ObservedJob(self.directory, "--allow-changes", *arguments) as process:
            process.wait_until(self.has_all_rows, "all windows")
            assert "'price' is unchanged" in process.stop()
        assert self.count_totals() == self.get_expected_totals()

    def read_refusal(self, *arguments):
        arguments = ["run", "job.sql", "--allow-changes", *arguments]
        return run_lockstep(self.directory, *arguments, expected_status=REFUSED_STATUS, timeout=30).stderr
