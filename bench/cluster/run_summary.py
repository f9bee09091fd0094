"""Computes the figures of one cluster run from the records of all its machines."""

import itertools
import json
import math
import re
import statistics
from pathlib import Path

from machine_records import Record, read_records
from sink_digests import SinkDigests

EVENTS_PER_SECOND_AT_SCALE_ONE = 2e6
HOUR_BOUNDARY_SECONDS = 1799236800  # The generator's stream reaches it after two thirds of its duration.
# The nearly idle partitions hold the first cut for about half a minute.
WARM_UP_SECONDS = 50
CHECKPOINT_PATTERN = re.compile(r"saved checkpoint \d+ \((\d+) bytes\) in (\d+) ms")
Interval = tuple[float, float]


def select_records(records: list[Record], kind: str, interval: Interval = (0, float("inf"))) -> list[Record]:
    return [record for record in records if record["kind"] == kind and interval[0] <= record["time"] <= interval[1]]


def compute_rate(samples: list[Record], counter: str) -> float:
    """A counter that decreases belongs to a new process."""
    if len(samples) < 2:
        return 0
    pairs = itertools.pairwise(sample[counter] for sample in samples)
    increase = sum(later - earlier if later >= earlier else later for earlier, later in pairs)
    return float(increase / (samples[-1]["time"] - samples[0]["time"]))


def describe_values(values: list[float]) -> Record:
    return {"median": round(statistics.median(values), 2), "max": round(max(values), 2)} if values else {}


class ClusterRun:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._nodes = [read_records(path) for path in directory.rglob("node-*.jsonl")]
        self._stores = [read_records(path) for path in directory.rglob("store-*.jsonl")]
        self._job = read_records(next(directory.rglob("job.jsonl")))
        self._submission = select_records(self._job, "submit")[-1]
        all_records = sorted(itertools.chain(*self._nodes), key=lambda record: record["time"])
        self._logs = select_records(all_records, "log")
        self._start = next(record["time"] for record in self._logs if "starting attempt" in record["text"])
        statuses = select_records(self._job, "status")
        self._end = next(item["time"] for item in statuses if item["input_events"] == statuses[-1]["input_events"])
        self._kill_times = [record["time"] for record in select_records(all_records, "kill", (0, self._end))]
        self._checkpoints = [
            {"time": record["time"], "kind": "checkpoint", "bytes": int(match[1]), "seconds": int(match[2]) / 1e3}
            for record in self._logs
            if (match := CHECKPOINT_PATTERN.search(record["text"]))
        ]

    def summarize(self) -> Record:
        first_kill_time = min(self._kill_times, default=self._end)
        summary = {
            "machines": len(self._nodes) + len(self._stores),
            "nodes": len(self._nodes),
            "state": self._job[-1].get("state"),
            "input_events": self._job[-1].get("input_events"),
            "late_rows": self._job[-1].get("late_rows"),
            "seconds_until_finished": round(self._job[-1]["time"] - self._start),
            "attempts": sum("starting attempt" in record["text"] for record in self._logs),
            "without_kills": self._describe_interval((self._start + WARM_UP_SECONDS, first_kill_time)),
        }
        if self._kill_times:
            summary["with_kills"] = self._describe_interval((first_kill_time, self._end))
            recoveries = [self._measure_recovery(time) for time in self._kill_times]
            summary["seconds_from_kill_to_commit"] = describe_values(recoveries) | {"series": recoveries}
        return summary

    def _measure_recovery(self, kill_time: float) -> float:
        """Returns the time until an attempt that started after the kill has saved a checkpoint."""
        texts = ((record["time"], record["text"]) for record in self._logs if record["time"] > kill_time)
        texts_from_restart = itertools.dropwhile(lambda item: "starting attempt" not in item[1], texts)
        return next(
            (round(time - kill_time, 1) for time, text in texts_from_restart if "saved check" in text), math.inf
        )

    def _measure_lags(self, statuses: list[Record]) -> list[float]:
        """Returns how far the least completeness marker is behind the generator's clock."""
        offset = HOUR_BOUNDARY_SECONDS - self._submission["seconds"] * 2 / 3 - self._start
        return [status["time"] + offset - status["watermark"] / 1e3 for status in statuses if status["watermark"] > 0]

    def _describe_interval(self, interval: Interval) -> Record:
        samples = [select_records(node, "sample", interval) for node in self._nodes]
        traffic = [select_records(node, "traffic", interval) for node in self._nodes]
        store_samples = [select_records(store, "sample", interval) for store in self._stores]
        statuses = select_records(self._job, "status", interval)
        checkpoints = select_records(self._checkpoints, "checkpoint", interval)
        cores = [compute_rate(node, "cpu") for node in samples]
        lags = self._measure_lags(statuses)
        counted_statuses = [status for status in statuses if status["input_events"] is not None]
        # A cluster that falls behind must not be credited with the offered rate.
        million_events_per_second = max(compute_rate(counted_statuses, "input_events"), 1) / 1e6
        machine_cores = sum(compute_rate(machine, "machine_cpu") for machine in samples + store_samples)
        return {
            "seconds": round(interval[1] - interval[0]),
            "offered_events_per_second": round(self._submission["scale"] * EVENTS_PER_SECOND_AT_SCALE_ONE),
            "committed_events_per_second": round(million_events_per_second * 1e6),
            "open_groups": describe_values([status["open_groups"] for status in statuses]),
            "lag_seconds": describe_values(lags) | {"series": [round(lag) for lag in lags[::5]]},
            "cpu_seconds_per_million_events": round(sum(cores) / million_events_per_second, 2),
            "machine_cpu_seconds_per_million_events": round(machine_cores / million_events_per_second, 2),
            "node_cores": describe_values(cores),
            "machine_cores": describe_values([compute_rate(node, "machine_cpu") for node in samples]),
            "store_machine_cores": describe_values([compute_rate(store, "machine_cpu") for store in store_samples]),
            "checkpoint_seconds": describe_values([checkpoint["seconds"] for checkpoint in checkpoints]),
            "checkpoint_megabytes": describe_values([checkpoint["bytes"] / 1e6 for checkpoint in checkpoints]),
            "rss_megabytes": describe_values([max(item["rss"] for item in node) / 1e6 for node in samples if node]),
            "sockets": describe_values([max(item["sockets"] for item in node) for node in samples if node]),
            "control_bytes_per_second": describe_values([compute_rate(node, "control_bytes") for node in traffic]),
            "frame_bytes_per_second": describe_values([compute_rate(node, "frame_bytes") for node in traffic]),
            "store_requests_per_node_second": round(
                sum(compute_rate(store, "requests") for store in store_samples) / len(self._nodes), 2
            ),
        }

    def compare_output(self) -> Record:
        """Compares the stores' digests with each expected-*.json among the records."""
        digests = SinkDigests()
        for path in self._directory.rglob("digests-*.json"):
            for sink, digest in json.loads(path.read_text()).items():
                digests.add_digest(sink, digest)
        comparisons = {}
        for path in self._directory.rglob("expected-*.json"):
            expected = {sink: digest for sink, digest in json.loads(path.read_text()).items() if digest[0]}
            is_sample = path.stem == "expected-sample"
            actual = {
                sink: digest for sink, digest in digests.sinks.items() if digest[0] and (" " in sink) == is_sample
            }
            comparisons[path.stem] = {
                "rows": sum(digest[0] for digest in actual.values()),
                "differing_sinks": [
                    sink for sink in sorted(expected | actual) if expected.get(sink) != actual.get(sink)
                ],
            }
        return comparisons
