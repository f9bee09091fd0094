"""The earliest times at which the producer's records allowed each watermark."""

import bisect
import math
from collections import defaultdict

from .record import WATERMARK_DELAY_MS, InputPartition, RunRecord

RESOLUTION_MS = 100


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
        # By partition: (the start of the idle period, the override's watermark).
        self._override_steps: defaultdict[int, list[tuple[float, int]]] = defaultdict(list)
        for override in sorted(run.overrides, key=lambda override: override.watermark):
            period = find_idle_period(run.partitions[override.partition], override.offset)
            if period and not override.is_outlier:
                self._override_steps[override.partition].append((period[0], override.watermark))

    def get_closing_time(self, watermark: int) -> float:
        """Returns the time by which every partition had passed `watermark`, ended or been idle."""
        watermark -= watermark % RESOLUTION_MS
        if watermark not in self._closing_times:
            self._closing_times[watermark] = self._compute_closing_time(watermark)
        return self._closing_times[watermark]

    def _compute_closing_time(self, watermark: int) -> float:
        passing_times, release_times = [], []
        for index, partition in enumerate(self._partitions):
            step_index = bisect.bisect_left(partition.steps, watermark + WATERMARK_DELAY_MS, key=lambda step: step[1])
            passing_time = partition.steps[step_index][0] if step_index < len(partition.steps) else math.inf
            overrides = self._override_steps[index]
            override_index = bisect.bisect_left(overrides, watermark, key=lambda step: step[1])
            idle_time = overrides[override_index][0] if override_index < len(overrides) else math.inf
            passing_times.append(passing_time)
            release_times.append(min(passing_time, partition.last_append_time if self._is_bounded else idle_time))
        # Idleness excuses a partition, but some partition must pass the watermark.
        return max(release_times) if self._is_bounded else max(*release_times, min(passing_times))
