"""Compares a finished run's counts and audit trail with the rows that the reference engine reports as late."""

import json
import operator
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from .engines import BINARY, TIMEOUT_SECONDS, run_process
from .outcome import Difference


def find_late_record_difference(case: Path, entries: list[dict[str, Any]]) -> Difference | None:
    """Compares the position, the drops and the sinks of each late record with the reference's late.jsonl."""
    get_position = operator.itemgetter("table", "partition", "offset", "row")
    reports = defaultdict(list)
    for report in map(json.loads, (case / "late.jsonl").read_bytes().splitlines()):
        reports[get_position(report)].append(report)
    expected = {
        position: (
            sum(not item["is_partial"] for item in group),
            {item["sink"] for item in group},
            {item["sink"] for item in group if item["is_partial"]},
        )
        for position, group in reports.items()
    }
    actual = {
        get_position(entry): (entry["drops"], set(entry["sinks"]), set(entry.get("partial_sinks", [])))
        for entry in entries
        if entry["kind"] == "late"
    }
    for position in sorted(expected.keys() | actual.keys()):
        if actual.get(position) != expected.get(position):
            values = f"{actual.get(position)}, expected {expected.get(position)}"
            return Difference("audit", f"(drops, sinks, partial_sinks) of the record {position}: {values}")
    return None


def find_audit_difference(
    case: Path, report: dict[str, Any], reference_report: dict[str, Any], counts: Counter[str]
) -> Difference | None:
    exit_status, output = run_process(case, [BINARY, "audit", "job.sql", "--records"], TIMEOUT_SECONDS)
    if exit_status != 0:
        return Difference("audit", f"exit status {exit_status}: {output[-1500:]}")
    entries = [json.loads(line) for line in output.split("\n") if line]
    counts.update(f"audit entries: {entry['kind']}" for entry in entries)
    counts["audit entries with partial_sinks"] += sum("partial_sinks" in entry for entry in entries)
    if difference := find_late_record_difference(case, entries):
        return difference
    entry_counts = Counter(
        (entry["kind"], sink)
        for entry in entries
        for sink in entry["sinks"]
        if entry["kind"] != "late_result" or entry["drops"]
    )
    late_row_counts = {query["sink"]: query["late_rows"] for query in report["queries"]}

    comparisons = [("drops in the trail", sum(entry.get("drops", 0) for entry in entries), report["late_rows"])]
    partly_late_count = sum(query["partly_late_rows"] for query in reference_report["queries"])
    comparisons.append(("partly late rows", report["partly_late_rows"], partly_late_count))
    # One entry stands for every use of a shared operator, so late results are compared by their drops.
    result_drop_count = sum(entry["drops"] for entry in entries if entry["kind"] == "late_result")
    expected_count = sum(query["late_results"] for query in reference_report["queries"])
    comparisons.append(("drops of late results", result_drop_count, expected_count))
    for query in reference_report["queries"]:
        sink = query["sink"]
        comparisons += [
            (f"late rows of {sink}", late_row_counts[sink], query["late_rows"]),
            (f"late records of {sink}", entry_counts["late", sink], query["late_records"]),
            (f"{sink} has late results", entry_counts["late_result", sink] > 0, query["late_results"] > 0),
            (f"{sink} has skipped results", entry_counts["skipped_result", sink] > 0, query["skipped_results"] > 0),
        ]
    for name, actual, expected in comparisons:
        if actual != expected:
            return Difference("audit", f"{name}: {actual}, expected {expected}")
    return None
