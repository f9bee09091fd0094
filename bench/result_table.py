"""Collects the benchmark's runs, and formats them as text."""

import statistics
from dataclasses import dataclass, field

from engines import Measurement

LOCKSTEP = "Lockstep"
BASELINE = "baseline"
FLINK = "Flink"
JET = "Jet"
DUCKDB = "DuckDB"
REFERENCE = "reference"


@dataclass
class WorkloadResult:
    """The runs of one workload, by engine and thread count. The reference's run has the thread count 0."""

    runs: dict[tuple[str, int], list[Measurement]] = field(default_factory=dict)

    def add_run(self, engine: str, thread_count: int, measurement: Measurement) -> None:
        self.runs.setdefault((engine, thread_count), []).append(measurement)

    def get_event_count(self) -> int:
        return max(run.event_count for runs in self.runs.values() for run in runs)

    def compute_costs(self, engine: str, thread_count: int) -> list[float]:
        """Returns the CPU-seconds per million events of each run."""
        runs = self.runs.get((engine, thread_count), [])
        return [run.cpu_seconds * 1e6 / (self.get_event_count() - run.excluded_event_count) for run in runs]


def describe_run(result: WorkloadResult, run: Measurement) -> str:
    """Returns the figures that only some engines report. Row counts are compared with the reference's."""
    notes = [f"{run.excluded_cpu_seconds:.0f} CPU-s excluded"] if run.excluded_cpu_seconds else []
    if group_count := run.peak_open_groups:
        notes.append(f"{group_count} groups of {run.peak_state_bytes / group_count:.0f} B")
    if run.sink_row_counts is not None and (REFERENCE, 0) in result.runs:
        expected_counts = result.runs[REFERENCE, 0][0].sink_row_counts or {}
        expected_count = sum(expected_counts[sink] for sink in run.sink_row_counts)
        notes.append(f"{sum(run.sink_row_counts.values())} of {expected_count} rows")
        if len(run.sink_row_counts) < len(expected_counts):
            notes.append(f"{len(run.sink_row_counts)} of {len(expected_counts)} queries")
    elif run.sink_row_counts is not None:
        notes.append(f"{sum(run.sink_row_counts.values())} rows")
    return ", ".join(notes)


def format_results(results: dict[str, WorkloadResult]) -> str:
    """Returns one line for each workload, engine and thread count."""
    lines = ["engine, threads | CPU-s per million events of each run | median wall s | peak RSS, MB | notes"]
    for name, result in results.items():
        lines.append(f"{name}: {result.get_event_count()} events")
        for (engine, thread_count), runs in sorted(result.runs.items()):
            if engine == REFERENCE:
                continue
            largest_run = max(runs, key=lambda run: run.peak_rss_bytes)
            cells = [
                f"  {engine}, {thread_count}",
                " ".join(f"{cost:.3f}" for cost in result.compute_costs(engine, thread_count)),
                f"{statistics.median(run.wall_seconds for run in runs):.2f}",
                f"{largest_run.peak_rss_bytes / 1e6:.0f}",
                describe_run(result, largest_run),
            ]
            lines.append(" | ".join(cells))
    return "\n".join(lines)
