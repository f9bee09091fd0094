"""Judges committed rows against a model of each query version. It shares nothing with Lockstep."""

import math
from collections.abc import Iterable, Mapping, Sequence
from types import MappingProxyType
from typing import NamedTuple

from .edits import MAX_WATERMARK_DELAY_SECONDS
from .job import Logic, Query

PARTITION_COUNT = 2


class ViolationError(Exception):
    def __init__(self, kind: str, detail: str) -> None:
        super().__init__(f"{kind}: {detail}")
        self.kind = kind


class Event(NamedTuple):
    """An event's index in the input is its id, and its event time in seconds."""

    amount: int
    is_oversized: bool  # Kafka rejects the row that copies it.


class Row(NamedTuple):
    version: int
    key: int
    start_second: int
    end_second: int  # Equals `start_second` without a window.
    total: int


def list_event_ids(logic: Logic, key: int, start_second: int) -> list[int]:
    ids = range(max(start_second, 0), start_second + max(logic.window_seconds, 1))
    return [id_ for id_ in ids if id_ % logic.key_count == key and id_ % 5 != logic.excluded_remainder]


def compute_rows(query: Query, events: Sequence[Event]) -> set[Row]:
    """Returns the rows of every window whose events have all been sent."""
    logic, rows = query.logic, set()
    last_start_second = len(events) - max(logic.window_seconds, 1)
    for start_second in range(-logic.window_seconds, last_start_second + 1, max(logic.slide_seconds, 1)):
        for key in range(logic.key_count):
            amounts = [events[id_].amount for id_ in list_event_ids(logic, key, start_second)]
            if amounts:
                total = sum(amounts) if logic.aggregate == "SUM" else max(amounts)
                total += len(amounts) if logic.window_seconds else 0
                rows.add(Row(query.version, key, start_second, start_second + logic.window_seconds, total))
    return rows


def check_rows(rows: Iterable[Row], versions: Mapping[int, Query], events: Sequence[Event]) -> None:
    """Every row of one destination is from a whole window of one of its `versions`, and counts nothing twice."""
    expected_rows = {version: compute_rows(query, events) for version, query in versions.items()}
    rows_by_event: dict[int, list[Row]] = {}
    for row in rows:
        if row.version not in versions:
            raise ViolationError("row of a refused version", str(row))
        switch_second = versions[row.version].until_required_second
        if switch_second is not None and row.start_second >= switch_second:
            raise ViolationError("row after the switch time", f"{row} starts at or after second {switch_second}")
        if row not in expected_rows[row.version]:
            raise ViolationError("partial or wrong window", f"{row} of {versions[row.version]}")
        for id_ in list_event_ids(versions[row.version].logic, row.key, row.start_second):
            for other in rows_by_event.setdefault(id_, []):
                # Only different sliding windows of one length share events.
                start_shift, end_shift = row.start_second - other.start_second, row.end_second - other.end_second
                if start_shift == 0 or start_shift != end_shift:
                    raise ViolationError("repeated row", f"event {id_} is in {other} and in {row}")
            rows_by_event[id_].append(row)


def check_disjoint_rows(rows_by_destination: Iterable[Iterable[Row]]) -> None:
    """A version whose sink has moved writes each row to only one of its destinations."""
    seen_rows: set[Row] = set()
    for rows in map(set, rows_by_destination):
        if repeated_rows := seen_rows & rows:
            raise ViolationError("repeated row", f"{min(repeated_rows)} is in two destinations")
        seen_rows |= rows


def find_missing_rows(query: Query, rows: Iterable[Row], events: Sequence[Event]) -> list[Row]:
    """Returns the rows that are due and in no announced gap, but that no version of `query` has committed."""
    watermark_second = len(events) - PARTITION_COUNT - MAX_WATERMARK_DELAY_SECONDS

    def is_required(row: Row) -> bool:
        if query.first_required_second is not None and row.start_second < query.first_required_second:
            return False
        if query.until_required_second is not None and row.start_second >= query.until_required_second:
            return False
        if query.logic.window_seconds == 0:
            return not (events[row.start_second].is_oversized and query.destination.connector == "kafka")
        return row.end_second + query.logic.get_session_gap_seconds() <= watermark_second

    committed_rows = {row._replace(version=query.version) for row in rows}
    return sorted(filter(is_required, compute_rows(query, events) - committed_rows))


class Marker(NamedTuple):
    complete_second: float = -math.inf  # It stays before a gap, since the fuzzer acknowledges none.
    output_second: float = -math.inf

    def is_behind(self, other: "Marker") -> bool:
        return self.complete_second < other.complete_second or self.output_second < other.output_second


class Snapshot(NamedTuple):
    """What a consumer reads from a destination: first the completeness marker, and then the rows."""

    marker: Marker
    rows: list[Row]
    high_watermarks: Sequence[int] = ()  # Of a topic's partitions, after the marker was read and before the rows.
    positions: Mapping[Row, tuple[int, int]] = MappingProxyType({})  # In a topic: each row's partition and offset.


def is_window_due(row: Row, query: Query, second: float) -> bool:
    return row.start_second < row.end_second <= second - query.logic.get_session_gap_seconds()


def check_completeness(snapshot: Snapshot, versions: Mapping[int, Query], events: Sequence[Event]) -> None:
    """Each event that every version would have counted by the marker's watermark is in a committed row."""

    def collect_event_ids(rows: Iterable[Row]) -> set[int]:
        return {id_ for row in rows for id_ in list_event_ids(versions[row.version].logic, row.key, row.start_second)}

    def is_due(row: Row) -> bool:
        return is_window_due(row, versions[row.version], snapshot.marker.complete_second)

    due_ids = [collect_event_ids(filter(is_due, compute_rows(query, events))) for query in versions.values()]
    if due_ids and (missing_ids := set.intersection(*due_ids) - collect_event_ids(snapshot.rows)):
        raise ViolationError("marker passed a gap", f"event {min(missing_ids)} is missing at {snapshot.marker}")


def list_rows_after_marker(earlier: Snapshot, later: Snapshot) -> set[Row]:
    """Returns the rows of `later` that a consumer who follows the marker of `earlier` does not read.

    In a topic the offset decides, because an open transaction hides the committed rows after it from one read.
    """
    if not earlier.high_watermarks:
        return set(later.rows) - set(earlier.rows)
    return {row for row, (partition, offset) in later.positions.items() if offset >= earlier.high_watermarks[partition]}


def check_progress(snapshots: Sequence[Snapshot], versions: Mapping[int, Query]) -> None:
    """Checks the last of all reads of one destination. It meets every marker, since rows can stay hidden."""
    for earlier in snapshots:
        check_snapshot_pair(earlier, snapshots[-1], versions)


def check_snapshot_pair(earlier: Snapshot, later: Snapshot, versions: Mapping[int, Query]) -> None:
    if later.marker.is_behind(earlier.marker):
        raise ViolationError("marker moved backward", f"from {earlier.marker} to {later.marker}")
    if retracted_rows := set(earlier.rows) - set(later.rows):
        raise ViolationError("retracted row", str(min(retracted_rows)))
    for row in list_rows_after_marker(earlier, later):
        if is_window_due(row, versions[row.version], earlier.marker.output_second):
            raise ViolationError("row behind the marker", f"{row} appeared after {earlier.marker}")
