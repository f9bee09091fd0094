"""The record of one run, and its files.

Times are milliseconds since 1970. A bid's append time is from the broker's clock, and all others from the recorder's.
The partitions of all tables are numbered consecutively, in the order of the tables.
"""

import bisect
import copy
import dataclasses
import functools
import json
from collections import Counter
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple

MAX_WATERMARK = 2**63 - 1
WATERMARK_DELAY_MS = 4000  # Of every table.


class Row(NamedTuple):
    receive_time: int
    partition: int
    offset: int
    due_time: int  # The least watermark that fires the row's window.
    text: str


class Marker(NamedTuple):
    """A completeness marker. Each end offset is the lesser of its own and the high watermark after its receipt."""

    receive_time: int
    end_offsets: list[int]
    watermark: int


@dataclasses.dataclass
class SinkRecord:
    name: str
    rows: list[Row]  # Received while the job ran, in that order.
    reread_rows: list[Row]  # Received by a new consumer after the job had ended.
    markers: list[Marker]
    expected_rows: Counter[str]


class Outage(NamedTuple):
    """A period of at least 200 ms in which no broker reported a partition's high watermark, although each was asked."""

    start_time: int
    end_time: int
    high_watermark: int  # The last one before it, for tracing a report. It is stale after a recorder pause.
    fetched_end_offset: int  # The high watermark 500 ms before it. A node had time to fetch the records below.


@dataclasses.dataclass
class InputPartition:
    # (append time, greatest event time so far, rounded up to 100 ms), whenever the latter rises.
    steps: list[tuple[int, int]] = dataclasses.field(default_factory=list)
    step_offsets: list[int] = dataclasses.field(default_factory=list)  # Of the records in `steps`.
    # By offset, (the previous record's append time, the last time at which this one was known to be invisible), if they
    # are at least 200 ms apart. Offset 0 has no previous record, and the first value is 0.
    gaps: dict[int, tuple[int, int]] = dataclasses.field(default_factory=dict)
    # By offset, of the records in `gaps` and of those that an override names.
    append_times: dict[int, int] = dataclasses.field(default_factory=dict)
    outages: list[Outage] = dataclasses.field(default_factory=list)
    record_count: int = 0
    last_append_time: int = 0
    checksum: int = 0
    expected_checksum: int = 0


@dataclasses.dataclass
class Checkpoint:
    checkpoint_id: int
    watermark: int  # The least of the tables'.
    row_counts: dict[str, int]  # By sink, since the job began.
    next_offsets: list[int]  # By partition.
    record_counts: list[int]  # By partition: the records that the job has counted.
    output_shards: list[int] = dataclasses.field(default_factory=list)  # Those whose parts have output.
    table_watermarks: list[int] = dataclasses.field(default_factory=list)
    min_window_starts: dict[str, int] = dataclasses.field(default_factory=dict)  # Of each present sink's newest query.
    spilled_bytes: int = 0  # Since the job began.


@dataclasses.dataclass
class LogEntry:
    """An entry of the store's log, which was created between `absent_time` and `seen_time`."""

    absent_time: int
    seen_time: int
    leader_address: str
    state: str
    attempt_id: int
    error: str = ""
    checkpoint: Checkpoint | None = None  # The one that this entry saves.


@dataclasses.dataclass
class Listing:
    time: int
    sizes: dict[str, int]
    # By key: the bytes of the last checkpoint's state blocks. None if it was replaced before they were read.
    live_sizes: dict[str, int] | None = dataclasses.field(default_factory=dict)


@dataclasses.dataclass
class Override:
    """In the JSON form of docs/equality.md."""

    partition: int
    offset: int
    kind: str
    step: dict[str, int] | None = None
    offset_count: int = 0
    delayed_step: dict[str, int] | None = None
    shift_ms: int = 0


@dataclasses.dataclass
class Fault:
    time: int
    kind: str
    node: str = ""  # The node's advertised address or host.
    is_outage: bool = True  # False for a fault that should not interrupt the job, such as a clock change.
    blocked_ms: int = 0  # For how long the store or a sink was unavailable, which no limit on time counts.


@dataclasses.dataclass
class Edit:
    """An accepted `submit --allow-changes`."""

    start_time: int  # Of the first command.
    end_time: int
    output: str
    errors: list[str] = dataclasses.field(default_factory=list)  # Of the commands that had to be repeated.


@dataclasses.dataclass
class Settings:
    seed: int
    rate: int
    seconds: int
    start_time: int
    checkpoint_interval_ms: int
    idle_timeout_ms: int  # 0 if there is none.
    partition_count: int = 256  # Of each table.
    workload: str = "vireo"
    edit_count: int = 0
    postgres: str = ""  # HOST:PORT/DATABASE, or empty if all sinks are topics.

    @property
    def is_bounded(self) -> bool:
        """A bounded job also fires the hourly windows, but its partitions never become idle."""
        return self.idle_timeout_ms == 0

    @property
    def end_time(self) -> int:
        return self.start_time + self.seconds * 1000

    @property
    def final_watermark(self) -> int:
        """The output must become complete up to here."""
        return MAX_WATERMARK if self.is_bounded else self.end_time - 1000 - WATERMARK_DELAY_MS


@dataclasses.dataclass
class RunRecord:
    """Everything but the sinks' rows, which are loaded one sink at a time."""

    settings: Settings
    partitions: list[InputPartition]
    log: list[LogEntry]
    listings: list[Listing]
    overrides: list[Override]
    faults: list[Fault]
    edits: list[Edit] = dataclasses.field(default_factory=list)

    def get_saves(self) -> list[tuple[LogEntry, Checkpoint]]:
        return [(entry, entry.checkpoint) for entry in self.log if entry.checkpoint]

    def split_tables(self) -> list["RunRecord"]:
        """Returns for each table the record with only its partitions, overrides and watermarks."""
        table_count = len(self.partitions) // self.settings.partition_count
        return [self._select_table(index) for index in range(table_count)] if table_count > 1 else [self]

    def _select_table(self, table_index: int) -> "RunRecord":
        begin = table_index * self.settings.partition_count
        end = begin + self.settings.partition_count
        log = copy.deepcopy(self.log)
        for checkpoint in filter(None, (entry.checkpoint for entry in log)):
            checkpoint.watermark = checkpoint.table_watermarks[table_index]
            checkpoint.next_offsets = checkpoint.next_offsets[begin:end]
            checkpoint.record_counts = checkpoint.record_counts[begin:end]
        overrides = [
            dataclasses.replace(override, partition=override.partition - begin)
            for override in self.overrides
            if begin <= override.partition < end
        ]
        return dataclasses.replace(self, partitions=self.partitions[begin:end], log=log, overrides=overrides)


def write_json_lines(path: Path, items: Iterable[Any]) -> None:
    path.write_text("".join(json.dumps(dataclasses.asdict(item)) + "\n" for item in items))


def read_lines(path: Path) -> list[str]:
    """The recorder creates a file at its first line, so a missing file is an empty one."""
    return path.read_text().splitlines() if path.exists() else []


def read_json_lines(path: Path) -> list[Any]:
    return [json.loads(line) for line in read_lines(path)]


@functools.cache
def parse_timestamp(text: str) -> int:
    return round(datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp() * 1000)


def parse_due_time(text: str) -> int:
    return parse_timestamp(text.partition('"window_end":"')[2].partition('"')[0]) - 1


def parse_row(line: str) -> Row:
    receive_time, partition, offset, text = line.split(" ", 3)
    return Row(int(receive_time), int(partition), int(offset), parse_due_time(text), text)


def parse_marker(line: str) -> Marker:
    receive_time, high_watermarks, value = line.split(" ", 2)
    fields = json.loads(value)
    offset_pairs = zip(fields["end_offsets"], map(int, high_watermarks.split(",")), strict=True)
    return Marker(int(receive_time), [min(pair) for pair in offset_pairs], fields["watermark"])


def load_partitions(directory: Path, overrides: list[Override]) -> list[InputPartition]:
    def read_numbers(name: str) -> list[list[int]]:
        return [[int(field) for field in line.split()] for line in read_lines(directory / "sent" / name)]

    checksums = json.loads((directory / "input_checksums.json").read_text())
    partitions = [InputPartition(expected_checksum=checksum) for checksum in checksums]
    for index, append_time, event_time, offset in read_numbers("steps"):
        partitions[index].step_offsets.append(offset)
        partitions[index].steps.append((append_time, event_time))
    for index, offset, start_time, end_time, append_time in read_numbers("gaps"):
        partitions[index].append_times[offset] = append_time
        partitions[index].gaps[offset] = (start_time, end_time)
    for index, *totals in read_numbers("ends"):
        partition = partitions[index]
        partition.record_count, partition.last_append_time, partition.checksum = totals
    for index, *fields in read_numbers("outages"):
        partitions[index].outages.append(Outage(*fields))
    for index, partition in enumerate(partitions):
        offsets = [
            item.offset for item in overrides if item.partition == index and item.offset < partition.record_count
        ]
        timestamps = read_numbers(f"timestamps-{index}") if offsets else []  # (offset, time) at each change of time.
        for offset in offsets:
            partition.append_times[offset] = timestamps[bisect.bisect_left(timestamps, [offset + 1]) - 1][1]
    return partitions


def load_settings(directory: Path) -> Settings:
    return Settings(**json.loads((directory / "settings.json").read_text()))


def load_run(directory: Path) -> RunRecord:
    overrides = [Override(**fields) for fields in read_json_lines(directory / "overrides.jsonl")]
    return RunRecord(
        load_settings(directory),
        load_partitions(directory, overrides),
        log=[
            LogEntry(**fields | {"checkpoint": fields["checkpoint"] and Checkpoint(**fields["checkpoint"])})
            for fields in read_json_lines(directory / "log.jsonl")
        ],
        listings=[Listing(**fields) for fields in read_json_lines(directory / "listings.jsonl")],
        overrides=overrides,
        faults=[Fault(**fields) for fields in read_json_lines(directory / "faults.jsonl")],
        edits=[Edit(**fields) for fields in read_json_lines(directory / "edits.jsonl")],
    )
