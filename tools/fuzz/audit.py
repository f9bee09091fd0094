"""Compares a finished run's counts and audit trail with the rows that the reference engine dropped."""

import json
from collections import Counter
from pathlib import Path
from typing import Any

from .engines import BINARY, TIMEOUT_SECONDS, run_process
from .outcome import Difference


def find_audit_difference(
    case: Path, report: dict[str, Any], reference_report: dict[str, Any], counts: Counter[str]
) -> Difference | None:
    exit_status, output = run_process(case, [BINARY, "audit", "job.sql", "--records"], TIMEOUT_SECONDS)
    if exit_status != 0:
        return Difference("audit", f"exit status {exit_status}: {output[-1500:]}")
    entries = [json.loads(line) for line in output.split("\n") if line]
    counts.update(f"audit entries: {entry['kind']}" for entry in entries)
    entry_counts = Counter((entry["kind"], sink) for entry in entries for sink in entry["sinks"])
    late_row_counts = {query["sink"]: query["late_rows"] for query in report["queries"]}

    comparisons = [("drops in the trail", sum(entry.get("drops", 0) for entry in entries), report["late_rows"])]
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
        ]
    for name, actual, expected in comparisons:
        if actual != expected:
            return Difference("audit", f"{name}: {actual}, expected {expected}")
    return None
