"""A job whose rows depend on the order of two topics, and a model that computes those rows from the topics' logs."""

import collections
import contextlib
import itertools
import json
import threading
from typing import NamedTuple

from event_jobs import read_audit
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import read_committed_rows

TABLE_NAMES = ("orders", "payments")
TICK_MS = 200
WINDOW_MS = 1000
WATERMARK_DELAY_MS = 100
SOURCE_COLUMNS = (
    "k BIGINT, id BIGINT, t TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', arrival AS PROCTIME(), "
    f"WATERMARK FOR t AS t - INTERVAL '{WATERMARK_DELAY_MS / 1000}' SECOND"
)
QUERIES = {
    "counts": "SELECT k, MIN(id), COUNT(*) FROM TABLE(TUMBLE(TABLE united, DESCRIPTOR(t), INTERVAL '1' SECOND)) "
    "GROUP BY k, window_start, window_end",
    "pairs": "SELECT o.k, o.id, p.id FROM orders o JOIN payments p ON o.k = p.k",
    "first_rows": "SELECT k, id, id FROM "
    "(SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival) AS row_index FROM united) WHERE row_index = 1",
}


class LoggedRecord(NamedTuple):
    """The fields up to `offset` give the canonical order."""

    tick: int
    table_index: int
    partition: int
    offset: int
    key: int
    id: int
    timestamp: int


def compute_model_rows(records, partition_count, ttl_ms):
    """Returns the sorted rows of each sink if no partition is ever idle and no table is passed."""
    rows = {name: [] for name in QUERIES}
    window_ids, emission_times, join_rows = collections.defaultdict(list), {}, collections.defaultdict(list)
    max_timestamps = dict.fromkeys(itertools.product(range(len(TABLE_NAMES)), range(partition_count)), 0)
    for tick, step_records in itertools.groupby(sorted(records), lambda record: record.tick):
        clock, watermark = tick * TICK_MS, min(max_timestamps.values()) - WATERMARK_DELAY_MS
        for record in step_records:
            partition = (record.table_index, record.partition)
            max_timestamps[partition] = max(max_timestamps[partition], record.timestamp)
            window_end = (record.timestamp // WINDOW_MS + 1) * WINDOW_MS
            if window_end - 1 > watermark:
                window_ids[record.key, window_end].append(record.id)
            if clock >= emission_times.get(record.key, 0) + ttl_ms:
                emission_times[record.key] = clock
                rows["first_rows"].append((record.key, record.id, record.id))
            for other_time, other_id in join_rows[record.key, 1 - record.table_index]:
                if clock < other_time + ttl_ms:
                    ids = (other_id, record.id) if record.table_index == 1 else (record.id, other_id)
                    rows["pairs"].append((record.key, *ids))
            join_rows[record.key, record.table_index].append((clock, record.id))
    rows["counts"] = [(key, min(ids), len(ids)) for (key, _), ids in window_ids.items()]
    return {name: sorted(row for row in sink_rows if row[0] >= 0) for name, sink_rows in rows.items()}


class TimingJob:
    """Records with a negative key only advance the clocks and watermarks."""

    def __init__(self, kafka, driver, directory, partition_count=1, timestamp_type="CreateTime", ttl_seconds=4):
        self._kafka, self._driver, self._directory = kafka, driver, directory
        self._partition_count, self._ttl_seconds = partition_count, ttl_seconds
        settings = {"message.timestamp.type": timestamp_type, "retention.ms": -1}
        self._topics = {name: create_topic(driver, partition_count, settings=settings) for name in TABLE_NAMES}
        self._ids = itertools.count()

    def write_sql(self, order_options, payment_options, payment_listener="PLAINTEXT"):
        options = {
            "orders": get_table_options(self._kafka, self._topics["orders"]) | order_options,
            "payments": get_table_options(self._kafka, self._topics["payments"], payment_listener) | payment_options,
        }
        statements = [f"SET 'table.exec.state.ttl' = '{self._ttl_seconds} s'"]
        statements += [
            f"CREATE TABLE {name} ({SOURCE_COLUMNS}) WITH ({format_options(options[name])})" for name in options
        ]
        statements.append("CREATE VIEW united AS SELECT * FROM orders UNION ALL SELECT * FROM payments")
        for name, query in QUERIES.items():
            sink_options = format_options(FILE_SINK | {"path": f"output/{name}"})
            statements.append(f"CREATE TABLE {name} (k BIGINT, x BIGINT, y BIGINT) WITH ({sink_options})")
            statements.append(f"INSERT INTO {name} {query}")
        (self._directory / "job.sql").write_text(";\n".join(statements) + ";\n")

    def produce(self, table_name, records):
        """A record is (key, partition, timestamp or None for now)."""
        messages = [
            Message(json.dumps({"k": key, "id": next(self._ids)}), partition, timestamp=timestamp)
            for key, partition, timestamp in records
        ]
        self._driver.produce(self._topics[table_name], messages)

    def advance_clock(self, table_name, timestamp=None):
        key = -1 - TABLE_NAMES.index(table_name)
        self.produce(table_name, [(key, partition, timestamp) for partition in range(self._partition_count)])

    def read_log(self, overrides=()):
        """Of `overrides`, only raised clocks apply."""
        min_ticks = {
            (entry["table"], entry["partition"], entry["offset"]): entry["step"]["tick"]
            for entry in overrides
            if entry["kind"] == "raise_clock"
        }
        records = []
        for table_index, name in enumerate(TABLE_NAMES):
            ticks = collections.defaultdict(int)
            for message in sorted(self._driver.consume(self._topics[name]), key=lambda message: message.offset):
                partition, fields = message.partition, json.loads(message.value)
                min_tick = min_ticks.get((name, partition, message.offset), 0)
                ticks[partition] = max(ticks[partition], message.timestamp // TICK_MS, min_tick)
                position = (ticks[partition], table_index, partition, message.offset)
                records.append(LoggedRecord(*position, fields["k"], fields["id"], message.timestamp))
        return records

    def read_rows(self, sink_name):
        lines = read_committed_rows(self._directory / "output").get(sink_name, [])
        return sorted((row["k"], row["x"], row["y"]) for row in map(json.loads, lines))

    def close_windows(self, process):
        """Stops `process` once it has emitted the windows of all records so far."""
        records = self.read_log()
        timestamps = itertools.count(max(record.timestamp for record in records) + 2 * WINDOW_MS, TICK_MS)
        last_id = max(record.id for record in records)

        def advance_and_find_later_window():
            timestamp = next(timestamps)
            for name in TABLE_NAMES:
                self.advance_clock(name, timestamp)
            return any(min_id > last_id for _, min_id, _ in self.read_rows("counts"))

        process.wait_until(advance_and_find_later_window, "a window after the last record")
        process.stop()

    def check_rows(self, allows_outages=False):
        """With `allows_outages`, a record takes effect when the job saw it become readable."""
        records = self.read_log(read_audit(self._directory, "--overrides") if allows_outages else ())
        for name, expected_rows in compute_model_rows(records, self._partition_count, self._ttl_seconds * 1000).items():
            rows = [row for row in self.read_rows(name) if row[0] >= 0]
            assert rows == expected_rows, f"'{name}' has {rows} instead of {expected_rows}"


@contextlib.contextmanager
def call_periodically(function, interval_seconds):
    has_ended = threading.Event()

    def run_loop():
        while not has_ended.wait(interval_seconds):
            function()

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
