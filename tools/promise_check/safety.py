"""The promises that hold however slow the machines are. Each function yields one text per violation."""

import bisect
import itertools
import math
import re
import statistics
from collections import Counter
from collections.abc import Iterator

from .input_timeline import (
    InputTimeline,
)
from .record import Row, RunRecord, SinkRecord, parse_due_time
from .workload import ADDED_SINK, WORKLOADS

MAX_PRODUCER_LAG_MS = 5000
MAX_LOG_ENTRY_COUNT = 48
MAX_MANIFEST_COUNT = 4
MAX_OBSOLETE_CHECKPOINT_COUNT = 3  # Of later attempts, while a part of an earlier one stays in the store.
FREE_DEAD_BYTES_PER_SHARD = 1 << 20


def check_job_finished(run: RunRecord) -> Iterator[str]:
    if not run.log:
        yield "the job was never submitted"
    elif run.log[-1].state != ("finished" if run.settings.is_bounded else "stopped"):
        yield f"the job's last state is '{run.log[-1].state}': {run.log[-1].error}"


def check_input(run: RunRecord) -> Iterator[str]:
    for index, partition in enumerate(run.partitions):
        if partition.checksum != partition.expected_checksum:
            yield f"the {partition.record_count} records of partition {index} differ from the reference's input"


def check_input_rate(run: RunRecord) -> Iterator[str]:
    """A producer that falls behind its schedule tests a lower rate than the record states."""
    # The median, because the first record after a sparse partition's pause can be a delayed one.
    lag_ms = statistics.median_high(
        max((append_time - event_time for append_time, event_time in partition.steps), default=0)
        for partition in run.partitions
    )
    if lag_ms > MAX_PRODUCER_LAG_MS:
        yield f"the producer was {lag_ms} ms behind its schedule; the limit is {MAX_PRODUCER_LAG_MS} ms"


def check_checkpoint_sequence(run: RunRecord) -> Iterator[str]:
    """No checkpoint is behind an earlier one, and each has counted every record below its offsets once."""
    checkpoints = [checkpoint for _, checkpoint in run.get_saves()]
    for checkpoint in checkpoints:
        for index, counts in enumerate(zip(checkpoint.record_counts, checkpoint.next_offsets, strict=True)):
            if counts[0] != counts[1]:
                yield f"checkpoint {checkpoint.checkpoint_id} has (record count, offset) {counts} in partition {index}"
    for earlier, later in itertools.pairwise(checkpoints):
        values = (
            [item.watermark, *(item.row_counts.get(sink, 0) for sink in earlier.row_counts), *item.next_offsets]
            for item in (earlier, later)
        )
        if any(earlier_value > later_value for earlier_value, later_value in zip(*values, strict=True)):
            yield f"checkpoint {later.checkpoint_id} is behind checkpoint {earlier.checkpoint_id}"


def check_saved_rows_received(sink: SinkRecord, run: RunRecord) -> Iterator[str]:
    """Unlike check_equality, this also covers the rows beyond the last marker."""
    for _, checkpoint in run.get_saves()[-1:]:
        if len(sink.rows) < checkpoint.row_counts.get(sink.name, 0):
            yield f"received {len(sink.rows)} of the last checkpoint's {checkpoint.row_counts[sink.name]} rows"


def add_publication_times(sink: SinkRecord, run: RunRecord, publication_times: dict[int, int]) -> None:
    """Raises `publication_times`, by checkpoint id, to the time at which the consumer had the checkpoint's rows."""
    for _, checkpoint in run.get_saves():
        if 0 < (row_count := checkpoint.row_counts.get(sink.name, 0)) <= len(sink.rows):
            previous_time = publication_times.get(checkpoint.checkpoint_id, 0)
            publication_times[checkpoint.checkpoint_id] = max(previous_time, sink.rows[row_count - 1].receive_time)


def check_store_size(run: RunRecord, publication_times: dict[int, int]) -> Iterator[str]:
    """A saved part with output must stay until that is published.

    Any other part counts from the first listing at which the last checkpoint has no state in it.
    """
    saves = [entry for entry, _ in run.get_saves()]
    part_publication_times = {
        (shard, entry.attempt_id, checkpoint.checkpoint_id): publication_times.get(checkpoint.checkpoint_id, 0)
        for entry, checkpoint in run.get_saves()
        for shard in checkpoint.output_shards
    }
    first_listing_times: dict[str, int] = {}
    for listing in run.listings:
        counts = Counter(key.partition("/")[0] for key in listing.sizes)
        if counts["log"] > MAX_LOG_ENTRY_COUNT or counts["manifests"] > MAX_MANIFEST_COUNT:
            yield f"at {listing.time} the store has {counts['log']} log entries and {counts['manifests']} manifests"
        if listing.live_sizes is None:
            continue
        for key in listing.live_sizes:
            first_listing_times.pop(key, None)
        for key in sorted(key for key in listing.sizes.keys() - listing.live_sizes if key.startswith("parts/")):
            shard, attempt_id, checkpoint_id = map(int, re.split("[-/]", key)[2:5])
            publication_time = part_publication_times.get((shard, attempt_id, checkpoint_id), 0)
            start_time = max(first_listing_times.setdefault(key, listing.time), publication_time)
            count = sum(save.attempt_id > attempt_id and start_time < save.seen_time < listing.time for save in saves)
            if count > MAX_OBSOLETE_CHECKPOINT_COUNT:
                yield f"{key} has outlived {count} checkpoints of later attempts"
    yield from check_dead_bytes(run)
    if run.settings.is_bounded:
        yield from (f"{key} remains after the job" for key in run.listings[-1].sizes if key.startswith("parts/"))


def check_dead_bytes(run: RunRecord) -> Iterator[str]:
    """The parts of earlier attempts that have state must shrink while they exceed twice the job's state."""
    saves = [entry for entry, _ in run.get_saves()]
    if 2 * (unread_count := sum(listing.live_sizes is None for listing in run.listings)) > len(run.listings):
        yield f"the part indexes could not be read for {unread_count} of {len(run.listings)} listings"
    start_time, min_retained_bytes = 0, math.inf
    for listing in run.listings:
        if not listing.live_sizes:
            continue
        attempt_id = max((save.attempt_id for save in saves if save.seen_time <= listing.time), default=0)
        key_fields = {key: re.split("[-/]", key) for key in listing.live_sizes}
        retained_bytes = sum(listing.sizes.get(key, 0) for key in key_fields if int(key_fields[key][3]) < attempt_id)
        shard_count = len({fields[2] for fields in key_fields.values()})
        max_bytes = 2 * sum(listing.live_sizes.values()) + shard_count * FREE_DEAD_BYTES_PER_SHARD
        if retained_bytes <= max_bytes:
            min_retained_bytes = math.inf
        elif retained_bytes < min_retained_bytes:
            start_time, min_retained_bytes = listing.time, retained_bytes
        elif sum(start_time < save.seen_time < listing.time for save in saves) > MAX_OBSOLETE_CHECKPOINT_COUNT:
            yield f"at {listing.time} earlier attempts retain {retained_bytes} bytes; the limit is {max_bytes}"


def get_complete_watermark(sink: SinkRecord) -> float:
    return max((marker.watermark for marker in sink.markers), default=-math.inf)


def check_equality(sink: SinkRecord) -> Iterator[str]:
    """The reference ends its input, so beyond the last marker an unbounded job has only some of its rows."""
    watermark = get_complete_watermark(sink)
    received_rows = Counter(row.text for row in sink.rows)
    yield from (f"missing: {text}" for text in sink.expected_rows - received_rows if parse_due_time(text) <= watermark)
    yield from (f"not in the reference: {text}" for text in received_rows if text not in sink.expected_rows)


def check_no_duplicates(sink: SinkRecord) -> Iterator[str]:
    for text, count in Counter(row.text for row in sink.rows).items():
        if count > max(sink.expected_rows[text], 1):
            yield f"received {count} times: {text}"


def check_no_retraction(sink: SinkRecord) -> Iterator[str]:
    received, reread = (
        {(row.partition, row.offset, row.text) for row in rows} for rows in (sink.rows, sink.reread_rows)
    )
    yield from (f"no longer readable: {row}" for row in received - reread)
    yield from (f"readable only afterwards: {row}" for row in reread - received)


def check_after_watermark(sink: SinkRecord, timeline: InputTimeline) -> Iterator[str]:
    for row in sink.rows:
        if (margin := row.receive_time - timeline.get_closing_time(row.due_time)) < 0:
            yield f"received {-margin} ms before the input closed its window: {row.text}"


def check_saved_watermarks(run: RunRecord, timeline: InputTimeline) -> Iterator[str]:
    """check_after_checkpoint relies on these watermarks. A negative one is the initial value."""
    for _, checkpoint in run.get_saves():
        if checkpoint.watermark >= 0 and (indexes := timeline.list_lagging_partitions(checkpoint)):
            yield f"the watermark of checkpoint {checkpoint.checkpoint_id} is ahead of the partitions {indexes}"


def check_after_checkpoint(sink: SinkRecord, run: RunRecord) -> Iterator[str]:
    """A row must be covered by the last checkpoint that may have been saved when it was received."""
    saves = run.get_saves()
    absent_times = [entry.absent_time for entry, _ in saves]
    for row_count, row in enumerate(sink.rows, start=1):
        save_count = bisect.bisect_right(absent_times, row.receive_time)
        checkpoint = saves[save_count - 1][1] if save_count else None
        saved_row_count = checkpoint.row_counts.get(sink.name, 0) if checkpoint else 0
        if not checkpoint or row_count > saved_row_count or row.due_time > checkpoint.watermark:
            yield f"row {row_count}, received at {row.receive_time}, is in no checkpoint saved by then: {row.text}"


def get_final_watermark(sink: SinkRecord, run: RunRecord) -> int:
    """A sink that an edit has removed must be complete up to its last checkpoint. Edits remove only added sinks."""
    if not sink.name.startswith(ADDED_SINK):
        return run.settings.final_watermark
    for (_, earlier), (_, later) in itertools.pairwise(run.get_saves()):
        if sink.name in earlier.min_window_starts.keys() - later.min_window_starts:
            return earlier.watermark - WORKLOADS[run.settings.workload].added_query_delay_ms
    return run.settings.final_watermark


def check_completeness(sink: SinkRecord, run: RunRecord) -> Iterator[str]:
    """With check_equality, this shows that every due row of the reference lay below a marker's end offsets."""
    if get_complete_watermark(sink) < (final_watermark := get_final_watermark(sink, run)):
        yield f"no marker has reached the watermark {final_watermark}"
    for earlier, later in itertools.pairwise(sink.markers):
        if later.watermark < earlier.watermark:
            yield f"the marker's watermark fell from {earlier.watermark} to {later.watermark}"
    pending_rows = sorted(sink.rows, key=lambda row: row.due_time, reverse=True)
    last_due_rows: dict[int, Row] = {}  # By partition, the one with the greatest offset.
    for marker in sorted(sink.markers, key=lambda marker: marker.watermark):
        while pending_rows and pending_rows[-1].due_time <= marker.watermark:
            row = pending_rows.pop()
            last_due_rows[row.partition] = max(row, last_due_rows.get(row.partition, row), key=lambda row: row.offset)
        for row in last_due_rows.values():
            if row.offset >= marker.end_offsets[row.partition]:
                yield f"written after the marker with watermark {marker.watermark}: {row.text}"
