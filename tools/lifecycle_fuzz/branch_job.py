"""The job of the `branches` profile, and a model of its sinks that shares nothing with Lockstep."""

import collections
import dataclasses
import json
from collections.abc import Sequence
from typing import Literal, NamedTuple

from kafka_driver import Message
from postgres_server import PostgresDatabase

from .job import format_options

# The first records are this old, so a shorter TTL has expired their keys when any later record arrives.
BACKLOG_AGE_HOURS = 2
GROUP_COUNT = 7
SLOT_COUNT = 3


class Record(NamedTuple):
    """Its index in the input is its offset."""

    key: int
    is_backlog: bool
    is_straggler: bool = False  # Its event time precedes all others, so it may be late.


@dataclasses.dataclass(frozen=True)
class BranchJob:
    topic: str
    deduplication_ttl_hours: tuple[int, ...]
    join_ttl_hours: tuple[int, ...]
    totals_connector: Literal["upsert-kafka", "jdbc"] | None
    has_shared_marker_topic: bool
    key_columns: tuple[str, ...] = ("group_key", "slot")  # Of the totals.
    generation: int = 0  # Each has its own sinks.
    first_offset: int = 0  # Of the first record that those get.

    def get_totals_topic(self) -> str:
        return f"{self.topic}-totals-{self.generation}"

    def get_totals_table(self) -> str:
        return self.get_totals_topic().replace("-", "_")

    def get_marker_topic(self) -> str:
        return f"{self.topic}-markers" if self.has_shared_marker_topic else f"_lockstep.{self.get_totals_topic()}"

    def get_sink_path(self, table_name: str) -> str:
        return f"output-{self.generation}/{table_name}"


def encode_record(offset: int, record: Record, wall_time_ms: int) -> Message:
    fields = {"id": f"{record.key:08}" * 25, "n": offset, "is_backlog": record.is_backlog}
    fields["ms"] = 0 if record.is_straggler else 1000 * (offset + 100)
    age_ms = BACKLOG_AGE_HOURS * 3_600_000 if record.is_backlog else 0
    return Message(json.dumps(fields), partition=0, timestamp=wall_time_ms - age_ms)


def format_branch_job(job: BranchJob, brokers: str, database: PostgresDatabase) -> str:
    kafka_options = {"properties.bootstrap.servers": brokers}
    source = {"connector": "kafka", "topic": job.topic, "format": "json", "scan.startup.mode": "earliest-offset"}
    statements = [
        "CREATE TABLE events (id STRING, n BIGINT, is_backlog BOOLEAN, ms BIGINT, arrival AS PROCTIME(), "
        "event_time AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR event_time AS event_time) "
        f"WITH ({format_options(source | kafka_options)})",
        "CREATE TABLE counts (total BIGINT) WITH ('connector' = 'blackhole')",
        "INSERT INTO counts SELECT COUNT(*) FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '10' SECOND) "
        "GROUP BY window_start, window_end",
    ]
    selects = {"offsets": "SELECT n FROM events"}
    for hours in job.deduplication_ttl_hours:
        selects[f"first_{hours}"] = (
            f"SELECT n FROM (SELECT /*+ STATE_TTL('events' = '{hours} h') */ *, "
            "ROW_NUMBER() OVER (PARTITION BY id ORDER BY arrival) AS row_index FROM events) WHERE row_index = 1"
        )
    for hours in job.join_ttl_hours:
        selects[f"joined_{hours}"] = (
            f"SELECT /*+ STATE_TTL('a' = '{hours} h', 'b' = '{hours} h') */ b.n FROM events a JOIN events b "
            "ON a.id = b.id WHERE a.is_backlog AND NOT b.is_backlog"
        )
    for name, select in selects.items():
        options = {"connector": "filesystem", "path": job.get_sink_path(name), "format": "csv"}
        statements += [
            f"CREATE TABLE {name} (n BIGINT) WITH ({format_options(options)})",
            f"INSERT INTO {name} {select}",
        ]
    if job.totals_connector:
        options = {"connector": "upsert-kafka", "topic": job.get_totals_topic(), "key.format": "json"}
        options |= {"value.format": "json", "sink.marker-topic": job.get_marker_topic()} | kafka_options
        options["properties.transaction.timeout.ms"] = "8000"
        if job.totals_connector == "jdbc":
            options = database.get_table_options(job.get_totals_table())
        keys = f"MOD(n, {GROUP_COUNT}), MOD(n / {GROUP_COUNT}, {SLOT_COUNT})"
        statements += [
            "CREATE TABLE totals (group_key BIGINT, slot BIGINT, total BIGINT, "
            f"PRIMARY KEY ({', '.join(job.key_columns)}) NOT ENFORCED) WITH ({format_options(options)})",
            f"INSERT INTO totals SELECT {keys}, SUM(n) FROM events GROUP BY {keys}",
        ]
    return "".join(f"{statement};\n" for statement in statements)


def compute_sink_offsets(job: BranchJob, records: Sequence[Record]) -> dict[str, list[int]]:
    """Returns the sorted rows of each file sink, by table name. The backlog has distinct keys."""
    rows = {"offsets": list(range(len(records)))}
    for hours in job.deduplication_ttl_hours:
        first_offsets: dict[tuple[int, bool], int] = {}
        for offset, record in enumerate(records):
            first_offsets.setdefault((record.key, record.is_backlog and hours < BACKLOG_AGE_HOURS), offset)
        rows[f"first_{hours}"] = sorted(first_offsets.values())
    for hours in job.join_ttl_hours:
        live_keys = {record.key for record in records if record.is_backlog and hours > BACKLOG_AGE_HOURS}
        rows[f"joined_{hours}"] = [
            offset for offset, record in enumerate(records) if not record.is_backlog and record.key in live_keys
        ]
    return {name: [offset for offset in offsets if offset >= job.first_offset] for name, offsets in rows.items()}


def compute_totals(record_count: int) -> list[tuple[int, ...]]:
    totals: dict[tuple[int, int], int] = collections.defaultdict(int)
    for offset in range(record_count):
        totals[offset % GROUP_COUNT, offset // GROUP_COUNT % SLOT_COUNT] += offset
    return sorted((*key, total) for key, total in totals.items())
