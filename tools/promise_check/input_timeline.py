"""The earliest times at which the producer's records allowed each watermark."""

import bisect
import math
from collections import defaultdict

from .record import InputPartition, Override, RunRecord

WATERMARK_DELAY_MS = 4000  # Of the table `bid`.
RESOLUTION_MS = 100


def find_idle_period(partition: InputPartition, override: Override) -> tuple[float, float] | None:
    """Returns the send times around the override's offset, or None if the producer did not pause there."""
    if override.offset >= partition.record_count:
        return partition.last_send_time, math.inf
    return partition.gaps.get(override.offset)


class InputTimeline:
    def __init__(self, run: RunRecord) -> None:
        self._partitions = run.partitions
        self._closing_times: dict[int, float] = {}
        # By partition: (the start of the idle period, the override's watermark).
        self._override_steps: defaultdict[int, list[tuple[float, int]]] = defaultdict(list)
        for override in sorted(run.overrides, key=lambda override: override.watermark):
            if period := find_idle_period(run.partitions[override.partition], override):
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
            release_times.append(min(passing_time, idle_time, partition.last_send_time))
        # Idleness excuses a partition, but some partition must pass the watermark unless the input has ended.
        input_end_time = max(partition.last_send_time for partition in self._partitions)
        return max(*release_times, min(*passing_times, input_end_time))
