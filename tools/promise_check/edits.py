"""The promises about live edits, and the rows that an edited job owes each sink."""

import itertools
import math
import re
from collections import Counter
from collections.abc import Callable, Iterator

from .record import Checkpoint, RunRecord, parse_due_time, parse_timestamp
from .workload import ADDED_SINK, ADDED_WINDOW_MS, WORKLOADS, get_variant_sink


def find_last_checkpoint(run: RunRecord, edit_number: int) -> Checkpoint:
    """Returns the last one that was saved before the next edit was submitted. Edits are numbered from 1."""
    end_time = run.edits[edit_number].start_time if edit_number < len(run.edits) else math.inf
    return [checkpoint for entry, checkpoint in run.get_saves() if entry.seen_time <= end_time][-1]


def list_window_sizes(run: RunRecord, edit_number: int) -> dict[str, int]:
    """Returns those of the queries that the edit starts, by sink."""
    sizes = {sink: query.window_ms for sink, query in WORKLOADS[run.settings.workload].edited_queries.items()}
    return sizes | ({f"{ADDED_SINK}_{edit_number}": ADDED_WINDOW_MS} if edit_number % 2 else {})


def check_edits(run: RunRecord) -> Iterator[str]:
    """select_expected_rows relies on the stored start of each query. No event time is ahead of the wall clock."""
    if len(run.edits) != run.settings.edit_count:
        yield f"{len(run.edits)} of {run.settings.edit_count} edits were accepted"
    for number, edit in enumerate(run.edits, start=1):
        for sink, window_ms in list_window_sizes(run, number).items():
            start_time = find_last_checkpoint(run, number).min_window_starts.get(sink, math.inf)
            if not find_last_checkpoint(run, number - 1).watermark < start_time <= edit.end_time + window_ms:
                yield f"edit {number}, which returned at {edit.end_time}, starts the query of {sink} at {start_time}"
            # The repetition of an edit whose response was lost prints no change.
            match = re.search(rf"'{sink}' is (?:added|replaced).*?(\d+-\d+-\d+ [\d:.]*\d)", edit.output)
            if parse_timestamp(match[1]) != start_time if match else not edit.errors:
                yield f"edit {number} starts the query of {sink} at {start_time}, but printed: {match and match[0]}"


def select_expected_rows(run: RunRecord, sink: str, read_reference_rows: Callable[[str], list[str]]) -> Counter[str]:
    """Each window has the rows that the query of its time gives in a job without edits."""
    versions: list[tuple[float, str]] = [] if sink.startswith(ADDED_SINK) else [(-math.inf, sink)]
    window_ms = 0
    for number in range(1, len(run.edits) + 1):
        if sink in (window_sizes := list_window_sizes(run, number)):
            window_ms = window_sizes[sink]
            start_time = find_last_checkpoint(run, number).min_window_starts.get(sink, math.inf)
            versions.append((start_time, get_variant_sink(sink, number) if versions else ADDED_SINK))
    return Counter(
        row
        for (start_time, reference_sink), (end_time, _) in itertools.pairwise([*versions, (math.inf, "")])
        for row in read_reference_rows(reference_sink)
        if start_time <= parse_due_time(row) + 1 - window_ms < end_time
    )
