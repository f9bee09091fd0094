"""Computes the figures of one cluster run from the records of all its machines."""

import itertools
import json
import math
import re
import statistics
from collections import defaultdict
from operator import itemgetter
from pathlib import Path

from kafka_output import HOUR_BOUNDARY_MS
from machine_records import Record, read_records
from sink_digests import SinkDigests

EVENTS_PER_SECOND_AT_SCALE_ONE = 2e6
WARM_UP_SECONDS = 10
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


def describe_waits(nodes: list[list[Record]]) -> Record:
    """Returns the share of its time that a node's next epoch waited for each cause."""
    shares: dict[str, list[float]] = defaultdict(list)
    for records in filter(None, nodes):
        names = [name for name in records[0] if name.endswith("_ms") and name != "busy_ms"]
        times_ms = {name: sum(record[name] for record in records) for name in names}
        for name, time_ms in times_ms.items():
            shares[name.removesuffix("_ms")].append(time_ms / sum(times_ms.values()))
    return {name: describe_values(values) for name, values in shares.items()}


class ClusterRun:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._nodes = [read_records(path) for path in directory.rglob("node-*.jsonl")]
        self._stores = [read_records(path) for path in directory.rglob("store-*.jsonl")]
        self._brokers = [read_records(path) for path in directory.rglob("broker-*.jsonl")]
        job = read_records(next(directory.rglob("job.jsonl")))
        self._stream = select_records(job, "stream")[-1]
        self._statuses = [status for status in select_records(job, "status") if status["input_events"] is not None]
        self._logs = select_records(sorted(itertools.chain(*self._nodes), key=lambda record: record["time"]), "log")
        self._attempt_times = [record["time"] for record in self._logs if "starting attempt" in record["text"]]
        self._start = self._stream["start_at"] or self._attempt_times[0]
        if not self._stream["start_at"] and not self._stream["backlog"]:
            # The generator's clock starts during the submission, so lags and delays are upper bounds.
            self._start = [status for status in select_records(job, "status", (0, self._start)) if not status["state"]][
                -1
            ]["time"]
        # The first status after each checkpoint that has new input.
        self._commits = [next(group) for _, group in itertools.groupby(self._statuses, itemgetter("input_events"))]
        self._checkpoints = [
            {"time": record["time"], "kind": "checkpoint", "bytes": int(match[1]), "seconds": int(match[2]) / 1e3}
            for record in self._logs
            if (match := CHECKPOINT_PATTERN.search(record["text"]))
        ]

    def summarize(self) -> Record:
        end = self._find_end_of_input()
        first_restart_time = min([*self._attempt_times[1:], end])
        return {
            "machines": len(self._nodes) + len(self._stores),
            "nodes": len(self._nodes),
            **{name: self._statuses[-1][name] for name in ["state", "input_events", "late_rows"]},
            "seconds_until_read": round(end - self._start),
            "seconds_until_finished": round(self._statuses[-1]["time"] - self._start),
            "attempts": len(self._attempt_times),
            "first_attempt": self._describe_interval((self._start + WARM_UP_SECONDS, first_restart_time)),
            "all_attempts": self._describe_interval((self._start + WARM_UP_SECONDS, end)),
        }

    def _find_end_of_input(self) -> float:
        """On a backlog, returns a time just after the nodes' last log lines that precede their last rows."""
        if not self._stream["backlog"]:
            return float(self._start + self._stream["seconds"])
        end_times = []
        for records in filter(None, (select_records(node, "epochs") for node in self._nodes)):
            end_times += [record["time"] for record in records if record["rows"] != records[-1]["rows"]][-1:]
        return float(statistics.median(end_times) + 1 if end_times else self._commits[-1]["time"])

    def _measure_commit_delays(self, interval: Interval) -> list[float]:
        """Returns for each second of event time how long after the input closed it all sinks' markers had passed it."""
        clock_offset = self._start - (HOUR_BOUNDARY_MS / 1e3 - self._stream["seconds"] * 2 / 3)
        delays = []
        for (_, old_watermark), (arrival_time_ms, watermark) in itertools.pairwise(self._stream["watermark_changes"]):
            closing_time = arrival_time_ms / 1e3 + clock_offset
            if not interval[0] <= closing_time < interval[1]:
                continue
            for second in range(old_watermark // 1000 + 1, watermark // 1000 + 1):
                times = (status["time"] for status in self._statuses if status["watermark"] >= second * 1000 - 1)
                delays.append(next(times, math.inf) - closing_time)
        return delays

    def _describe_live_input(self, interval: Interval) -> Record:
        rate = self._stream["scale"] * EVENTS_PER_SECOND_AT_SCALE_ONE
        commits = select_records(self._commits, "status", interval)
        # The age of a checkpoint's newest record when the checkpoint is saved.
        lags = [commit["time"] - self._start - commit["input_events"] / rate for commit in commits]
        return {
            "offered_events_per_second": round(rate),
            "committed_events_per_second": round(compute_rate(commits, "input_events")),
            "lag_seconds": describe_values(lags) | {"series": [round(lag, 1) for lag in lags]},
            "commit_delay_seconds": describe_values(self._measure_commit_delays(interval)),
        }

    def _describe_interval(self, interval: Interval) -> Record:
        samples, traffic, epochs = (
            [select_records(node, kind, interval) for node in self._nodes] for kind in ["sample", "traffic", "epochs"]
        )
        store_samples = [select_records(store, "sample", interval) for store in self._stores]
        broker_samples = [select_records(broker, "sample", interval) for broker in self._brokers]
        statuses = select_records(self._statuses, "status", interval)
        checkpoints = select_records(self._checkpoints, "checkpoint", interval)
        cores = [compute_rate(node, "cpu") for node in samples]
        rates = {"read_events_per_second": round(sum(compute_rate(node, "rows") for node in epochs))}
        if not self._stream["backlog"]:
            rates |= self._describe_live_input(interval)
        # Events that are read again after a restart count once.
        has_restart = any(interval[0] <= time < interval[1] for time in self._attempt_times[1:])
        event_rate = rates["read_events_per_second"]
        if has_restart:
            event_rate = round(compute_rate(select_records(self._commits, "status", interval), "input_events"))
        million_events_per_second = max(event_rate, 1) / 1e6
        machine_cores = sum(compute_rate(machine, "machine_cpu") for machine in samples + store_samples)
        return {
            "seconds": round(interval[1] - interval[0]),
            **rates,
            "open_groups": describe_values([status["open_groups"] for status in statuses]),
            "epochs_per_second": describe_values([compute_rate(node, "epochs") for node in epochs]),
            "wait_shares": describe_waits(epochs),
            "busy_workers": describe_values([compute_rate(node, "busy_ms") / 1e3 for node in epochs]),
            "broker_machine_cores": describe_values([compute_rate(broker, "machine_cpu") for broker in broker_samples]),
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
