"""The earliest times at which the producer's records allowed each watermark."""

import bisect
import math
from collections import defaultdict

from .record import WATERMARK_DELAY_MS, Checkpoint, InputPartition, RunRecord

RESOLUTION_MS = 100
TICK_INTERVAL_MS = 200
MAX_CONFIRMATION_AGE_MS = 500  # Of a broker's confirmation that nothing is unread.
MIN_OUTAGE_MS = 1000  # Replication that stalls for this long ends a partition's idleness.
MAX_REACTIVATION_DELAY_MS = 2 * TICK_INTERVAL_MS  # Until the end of the last step that check_overrides accepts.


def find_idle_period(partition: InputPartition, offset: int) -> tuple[float, float] | None:
    """Returns the start and end of the pause before `offset`, or None if the partition did not pause there."""
    if offset >= partition.record_count:
        return partition.last_append_time, math.inf
    return partition.gaps.get(offset)


def get_max_idle_time(partition: InputPartition, offset: int) -> float:
    """Returns the time at which the record after a pause was readable, or its replication had stalled for too long."""
    if offset >= partition.record_count:
        return math.inf
    return min(partition.gaps[offset][1], partition.append_times[offset] + MIN_OUTAGE_MS + MAX_CONFIRMATION_AGE_MS)


def find_passing_record(partition: InputPartition, watermark: int) -> tuple[float, float]:
    """Returns the append time and the offset of the first record that allows `watermark`, or infinity for both."""
    index = bisect.bisect_left(partition.steps, watermark + WATERMARK_DELAY_MS, key=lambda step: step[1])
    if index == len(partition.steps):
        return math.inf, math.inf
    return partition.steps[index][0], partition.step_offsets[index]


class InputTimeline:
    def __init__(self, run: RunRecord) -> None:
        self._partitions = run.partitions
        self._is_bounded = run.settings.is_bounded
        self._closing_times: dict[int, float] = {}
        self._idle_periods: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)  # By partition.
        for override in run.overrides:
            partition = run.partitions[override.partition]
            period = find_idle_period(partition, override.offset)
            if period and override.kind == "idle":
                end_time = get_max_idle_time(partition, override.offset) + MAX_REACTIVATION_DELAY_MS
                self._idle_periods[override.partition].append((period[0], end_time))

    def get_closing_time(self, watermark: int) -> float:
        """Returns the time by which every partition had passed `watermark`, ended or been idle."""
        watermark -= watermark % RESOLUTION_MS
        if watermark not in self._closing_times:
            self._closing_times[watermark] = self._compute_closing_time(watermark)
        return self._closing_times[watermark]

    def list_lagging_partitions(self, checkpoint: Checkpoint) -> list[int]:
        """Returns those that were not idle, and whose records below the checkpoint do not allow its watermark."""
        passing_records = [find_passing_record(partition, checkpoint.watermark) for partition in self._partitions]
        first_passing_time = min(passing_records)[0]

        def is_exempt(index: int) -> bool:
            if self._is_bounded:
                return checkpoint.next_offsets[index] >= self._partitions[index].record_count
            return self._find_idle_start(index, first_passing_time) < passing_records[index][0]

        return [
            index
            for index, (_, offset) in enumerate(passing_records)
            if offset >= checkpoint.next_offsets[index] and not is_exempt(index)
        ]

    def _find_idle_start(self, index: int, min_end_time: float) -> float:
        return min((start for start, end in self._idle_periods[index] if end >= min_end_time), default=math.inf)

    def _compute_closing_time(self, watermark: int) -> float:
        passing_times = [find_passing_record(partition, watermark)[0] for partition in self._partitions]
        first_passing_time, release_times = min(passing_times), []
        for index, (partition, passing_time) in enumerate(zip(self._partitions, passing_times, strict=True)):
            idle_time = self._find_idle_start(index, first_passing_time)
            release_times.append(min(passing_time, partition.last_append_time if self._is_bounded else idle_time))
        # Idleness excuses a partition, but some partition must pass the watermark.
        return max(release_times) if self._is_bounded else max(*release_times, first_passing_time)
