"""The promises about time."""

import dataclasses
import itertools
import math
from collections.abc import Iterator

from .record import WATERMARK_DELAY_MS, Fault, RunRecord, SinkRecord

MAX_RECOVERY_MS = 10_000
MAX_PUBLISH_MS = 1000


@dataclasses.dataclass
class Recovery:
    """The times are milliseconds after the fault, and infinite for what never happened."""

    fault: Fault
    was_leader: bool
    restart_ms: float  # Until the log named a new attempt.
    save_ms: float  # Until such an attempt saved a checkpoint.
    commit_ms: float  # Until the consumer had every row of that checkpoint.
    output_ms: float  # The same for the first such checkpoint that has new rows.
    catch_up_ms: float  # The same for the first that has every window that the input had closed before the fault.


class CommitTimes:
    """The time at which the consumer had all rows of each saved checkpoint, once every sink has been added."""

    def __init__(self, run: RunRecord) -> None:
        self._run = run
        self._saves = run.get_saves()
        self.times: list[float] = [entry.seen_time for entry, _ in self._saves]

    def add_sink(self, sink: SinkRecord) -> None:
        for index, (_, checkpoint) in enumerate(self._saves):
            if row_count := checkpoint.row_counts.get(sink.name):
                receive_time = sink.rows[row_count - 1].receive_time if row_count <= len(sink.rows) else math.inf
                self.times[index] = max(self.times[index], receive_time)

    def measure_recovery(self, fault: Fault) -> Recovery:
        """After an outage, a checkpoint of the interrupted attempt does not count, even if it is saved later."""
        previous = next(entry for entry in reversed(self._run.log) if entry.seen_time <= fault.time)
        restart_times = (entry.seen_time for entry in self._run.log if entry.attempt_id > previous.attempt_id)
        indexes = [
            index
            for index, (entry, _) in enumerate(self._saves)
            if entry.seen_time > fault.time and (entry.attempt_id > previous.attempt_id or not fault.is_outage)
        ]
        row_counts = [0, *(sum(checkpoint.row_counts.values()) for _, checkpoint in self._saves)]
        due_watermark = fault.time - WATERMARK_DELAY_MS
        times = (
            next(restart_times, math.inf),
            next((self._saves[index][0].seen_time for index in indexes), math.inf),
            next((self.times[index] for index in indexes), math.inf),
            next((self.times[index] for index in indexes if row_counts[index + 1] > row_counts[index]), math.inf),
            next((self.times[i] for i in indexes if self._saves[i][1].watermark >= due_watermark), math.inf),
        )
        was_leader = fault.node in (previous.leader_address, previous.leader_address.rpartition(":")[0])
        return Recovery(fault, was_leader, *(time - fault.time for time in times))

    def check_recoveries(self) -> Iterator[str]:
        interval_ms = self._run.settings.checkpoint_interval_ms
        for recovery in map(self.measure_recovery, self._run.faults):
            limit_ms = MAX_RECOVERY_MS if recovery.fault.is_outage else interval_ms + MAX_PUBLISH_MS
            limit_ms += recovery.fault.blocked_ms
            # Without an idle timeout, a sparse partition can hold back all rows for any length of time.
            delay_ms = recovery.commit_ms
            if self._run.settings.idle_timeout_ms:
                delay_ms = max(recovery.output_ms, recovery.catch_up_ms)
            if delay_ms > limit_ms:
                yield f"commits resumed {delay_ms} ms after {recovery.fault}; the limit is {limit_ms} ms"
        # This covers what the list of faults omits, such as a node's return.
        for previous_time, commit_time in itertools.pairwise(self.times):
            blocked_ms = sum(fault.blocked_ms for fault in self._run.faults if previous_time < fault.time < commit_time)
            if commit_time - previous_time > interval_ms + MAX_RECOVERY_MS + blocked_ms:
                yield f"nothing was committed between {previous_time} and {commit_time}"
