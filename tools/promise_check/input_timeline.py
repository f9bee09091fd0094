"""The earliest times at which the producer's records allowed each watermark."""

import bisect
import math
from collections import defaultdict

from .record import WATERMARK_DELAY_MS, InputPartition, RunRecord

RESOLUTION_MS = 100
MAX_REACTIVATION_DELAY_MS = 1000  # The age that a broker's confirmation of an idle partition can have.


def find_idle_period(partition: InputPartition, offset: int) -> tuple[float, float] | None:
    """Returns the start and end of the pause before `offset`, or None if the partition did not pause there."""
    if offset >= partition.record_count:
        return partition.last_append_time, math.inf
    return partition.gaps.get(offset)


class InputTimeline:
    def __init__(self, run: RunRecord) -> None:
        self._partitions = run.partitions
        self._is_bounded = run.settings.is_bounded
        self._closing_times: dict[int, float] = {}
        self._idle_periods: defaultdict[int, list[tuple[float, float]]] = defaultdict(list)  # By partition.
        for override in run.overrides:
            period = find_idle_period(run.partitions[override.partition], override.offset)
            if period and override.kind == "idle":
                self._idle_periods[override.partition].append(period)

    def get_closing_time(self, watermark: int) -> float:
        """Returns the time by which every partition had passed `watermark`, ended or been idle."""
        watermark -= watermark % RESOLUTION_MS
        if watermark not in self._closing_times:
            self._closing_times[watermark] = self._compute_closing_time(watermark)
        return self._closing_times[watermark]

    def _compute_closing_time(self, watermark: int) -> float:
        passing_times, release_times = [], []
        for partition in self._partitions:
            step_index = bisect.bisect_left(partition.steps, watermark + WATERMARK_DELAY_MS, key=lambda step: step[1])
            passing_times.append(partition.steps[step_index][0] if step_index < len(partition.steps) else math.inf)
        min_idle_end = min(passing_times) - MAX_REACTIVATION_DELAY_MS
        for index, (partition, passing_time) in enumerate(zip(self._partitions, passing_times, strict=True)):
            idle_time = min(
                (start for start, end in self._idle_periods[index] if end >= min_idle_end), default=math.inf
            )
            release_times.append(min(passing_time, partition.last_append_time if self._is_bounded else idle_time))
        # Idleness excuses a partition, but some partition must pass the watermark.
        return max(release_times) if self._is_bounded else max(*release_times, min(passing_times))
