"""Applies every check to a record."""

import dataclasses
from collections import Counter
from collections.abc import Iterable

from . import safety
from .edits import check_edits
from .input_timeline import InputTimeline
from .overrides import check_overrides
from .record import RunRecord, SinkRecord
from .recovery import CommitTimes, Recovery
from .workload import WORKLOADS

MAX_EXAMPLE_COUNT = 3


@dataclasses.dataclass
class Report:
    event_count: int
    override_count: int
    checkpoint_count: int
    peak_store_bytes: int
    spilled_bytes: int
    row_count: int = 0
    marker_count: int = 0
    violation_counts: dict[str, int] = dataclasses.field(default_factory=dict)  # By check.
    examples: list[str] = dataclasses.field(default_factory=list)
    recoveries: list[Recovery] = dataclasses.field(default_factory=list)

    def add_violations(self, check_name: str, violations: Iterable[str], subject: str = "job") -> None:
        count = self.violation_counts.get(check_name, 0)
        for violation in violations:
            count += 1
            if count <= MAX_EXAMPLE_COUNT:
                self.examples.append(f"{check_name}: {subject}: {violation}")
        self.violation_counts[check_name] = count

    def get_failed_checks(self) -> set[str]:
        return set(+Counter(self.violation_counts))


def check_record(run: RunRecord, sinks: Iterable[SinkRecord]) -> Report:
    report = Report(
        event_count=sum(partition.record_count for partition in run.partitions),
        override_count=len(run.overrides),
        checkpoint_count=len(run.get_saves()),
        peak_store_bytes=max(sum(listing.sizes.values()) for listing in run.listings),
        spilled_bytes=max((checkpoint.spilled_bytes for _, checkpoint in run.get_saves()), default=0),
    )
    report.add_violations("finished", safety.check_job_finished(run))
    report.add_violations("input", safety.check_input(run))
    report.add_violations("input_rate", safety.check_input_rate(run))
    report.add_violations("edits", check_edits(run))
    workload, tables = WORKLOADS[run.settings.workload], run.split_tables()
    timelines = [InputTimeline(table) for table in tables]
    for name, table, timeline in zip(workload.table_names, tables, timelines, strict=True):
        report.add_violations("durability", safety.check_checkpoint_sequence(table), name)
        report.add_violations("overrides", check_overrides(table), name)
        report.add_violations("after_checkpoint", safety.check_saved_watermarks(table, timeline), name)
    publication_times: dict[int, int] = {}
    commit_times = CommitTimes(run)
    for sink in sinks:
        report.row_count += len(sink.rows)
        report.marker_count += len(sink.markers)
        report.add_violations("equality", safety.check_equality(sink), sink.name)
        report.add_violations("no_duplicates", safety.check_no_duplicates(sink), sink.name)
        report.add_violations("no_retraction", safety.check_no_retraction(sink), sink.name)
        for index in workload.sink_table_indexes.get(sink.name, [0]):
            report.add_violations("after_watermark", safety.check_after_watermark(sink, timelines[index]), sink.name)
            report.add_violations("after_checkpoint", safety.check_after_checkpoint(sink, tables[index]), sink.name)
        report.add_violations("completeness", safety.check_completeness(sink, run), sink.name)
        report.add_violations("durability", safety.check_saved_rows_received(sink, run), sink.name)
        commit_times.add_sink(sink)
        safety.add_publication_times(sink, run, publication_times)
    report.add_violations("store_size", safety.check_store_size(run, publication_times))
    report.add_violations("recovery_time", commit_times.check_recoveries())
    report.recoveries = [commit_times.measure_recovery(fault) for fault in run.faults]
    return report
