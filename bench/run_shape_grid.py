#!/usr/bin/env python3
"""Measures window aggregates over a grid of traffic, windows, functions, key counts and output sizes.

Prints the shapes by descending CPU time for each input event or window result, and runs Flink on the first few.
"""

import argparse
import datetime
import itertools
import json
import re
import secrets
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

from engines import check_output, measure_process, run_flink, run_reference
from workload_definitions import PROJECT_DIRECTORY

START_TIME = datetime.datetime(2025, 1, 1)
MAX_KEY_COUNT = 100_000
MAX_GROUP_COUNT = 4_000_000
TIMEOUT_STATUS = 124

# The number of events, and their seconds of event time.
TRAFFIC = {"dense": (400_000, 3_600), "sparse": (40_000, 3 * 86_400)}
# The kind, the step and the size in seconds.
WINDOWS = [
    ("TUMBLE", 1, 1),
    ("TUMBLE", 3_600, 3_600),
    ("HOP", 10, 60),
    ("HOP", 60, 3_600),
    ("HOP", 1, 3_600),
    ("HOP", 60, 86_400),
    ("HOP", 1, 86_400),
    ("CUMULATE", 60, 3_600),
    ("CUMULATE", 60, 86_400),
    ("CUMULATE", 1, 86_400),
    ("SESSION", 10, 10),
    ("SESSION", 1_800, 1_800),
]
FUNCTIONS = {
    "sum": "SUM(price)",
    "double-sum": "SUM(score)",
    "string-max": "MAX(visitor)",
    "count-distinct": "COUNT(DISTINCT visitor)",
    "sum-distinct": "SUM(DISTINCT price)",
}
KEY_COUNTS = [1, 10, 1_000, MAX_KEY_COUNT]
OUTPUT_FILTERS = {"all": "", "few": "HAVING MOD(COUNT(*), 1000) = 999"}


def format_interval(seconds: int) -> str:
    units = [("DAY", 86_400), ("HOUR", 3_600), ("MINUTE", 60), ("SECOND", 1)]
    return next(f"INTERVAL '{seconds // length}' {unit}" for unit, length in units if seconds % length == 0)


@dataclass(frozen=True)
class Shape:
    traffic: str
    window: tuple[str, int, int]
    function: str
    key_count: int
    output: str

    def is_valid(self) -> bool:
        """Flink cannot merge SUM(DISTINCT)."""
        return self.function != "sum-distinct" or self.window[0] == "TUMBLE"

    def format_name(self) -> str:
        kind, step, size = self.window
        return f"{self.traffic}/{kind.lower()}-{step}-{size}/{self.function}/{self.key_count}-keys/{self.output}"

    def format_job(self) -> str:
        kind, step, size = self.window
        intervals = ", ".join(map(format_interval, [step, size] if kind in ("HOP", "CUMULATE") else [size]))
        partitioning = "PARTITION BY group_key" if kind == "SESSION" else ""
        return f"""
CREATE TABLE events (k BIGINT, visitor STRING, price DECIMAL(12, 2), score DOUBLE, event_time TIMESTAMP(3),
                     WATERMARK FOR event_time AS event_time - INTERVAL '1' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');
CREATE TABLE results (window_end TIMESTAMP(3), group_key BIGINT, total STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json');
CREATE VIEW keyed AS SELECT *, MOD(k, {self.key_count}) AS group_key FROM events;
INSERT INTO results SELECT window_end, group_key, CAST({FUNCTIONS[self.function]} AS STRING)
FROM TABLE({kind}(TABLE keyed {partitioning}, DESCRIPTOR(event_time), {intervals}))
GROUP BY window_start, window_end, group_key {OUTPUT_FILTERS[self.output]};
"""


@dataclass(frozen=True)
class ShapeCost:
    shape: Shape
    group_count: int
    cpu_seconds: float  # Infinite after a timeout.

    def compute_nanos_per_row(self) -> float:
        return self.cpu_seconds * 1e9 / (TRAFFIC[self.shape.traffic][0] + self.group_count)


def write_events(directory: Path, traffic: str, seed: int) -> list[tuple[int, int]]:
    """Returns the second and the key of each event. Keys and visitors have a log-uniform distribution."""
    event_count, second_count = TRAFFIC[traffic]
    random = Random(seed)
    events = []
    (directory / "events").mkdir(parents=True)
    with (directory / "events/part-0").open("w") as file:
        for millis in sorted(random.randrange(second_count * 1000) for _ in range(event_count)):
            key = int(MAX_KEY_COUNT ** random.random())
            event = {
                "k": key,
                "visitor": f"visitor-{int(1e6 ** random.random())}",
                "price": random.randrange(100_000) / 100,
                "score": round(random.random(), 6),
                "event_time": (START_TIME + datetime.timedelta(milliseconds=millis)).isoformat(" ", "milliseconds"),
            }
            print(json.dumps(event), file=file)
            events.append((millis // 1000, key))
    return events


def count_groups(events: list[tuple[int, int]], window: tuple[str, int, int], key_count: int) -> int:
    """Returns the number of window results before HAVING; for sessions, with times rounded to seconds."""
    kind, step, size = window
    last_ends: dict[int, int] = {}
    group_count = 0
    for second, key in events:
        last_end = last_ends.get(key % key_count, -1)
        if kind == "SESSION":
            end = second + size
            group_count += second > last_end
        else:
            end = second - second % (size if kind == "CUMULATE" else step) + size
            group_count += (end - max(last_end, second - second % step)) // step
        last_ends[key % key_count] = end
    return group_count


def write_job(root: Path, shape: Shape) -> Path:
    directory = Path(tempfile.mkdtemp(dir=root))
    (directory / "input").symlink_to(root / shape.traffic)
    (directory / "job.sql").write_text(shape.format_job())
    return directory


def measure_shape(arguments: argparse.Namespace, root: Path, shape: Shape, group_count: int) -> ShapeCost:
    directory = write_job(root, shape)
    # SIGTERM would first emit every window that is due.
    command = ["timeout", "--signal=ALRM", str(arguments.timeout), str(arguments.binary), "run", "job.sql"]
    try:
        cpu_seconds = measure_process([*command, "--parallelism=1"], directory)[0].cpu_seconds
        if arguments.check:
            run_reference(arguments.binary, directory)
            check_output(arguments.binary, directory)
    except subprocess.CalledProcessError as error:
        if error.returncode != TIMEOUT_STATUS:
            raise
        cpu_seconds = float("inf")
    shutil.rmtree(directory)
    return ShapeCost(shape, group_count, cpu_seconds)


def select_shapes(root: Path, pattern: str, seed: int) -> dict[Shape, int]:
    """Writes the input, and returns the group count of each shape that matches `pattern` and is not too large."""
    group_counts = {}
    for traffic in TRAFFIC:
        events = write_events(root / traffic, traffic, seed)
        for window, key_count in itertools.product(WINDOWS, KEY_COUNTS):
            variants = itertools.product(FUNCTIONS, OUTPUT_FILTERS)
            shapes = [Shape(traffic, window, function, key_count, output) for function, output in variants]
            shapes = [shape for shape in shapes if shape.is_valid() and re.search(pattern, shape.format_name())]
            if shapes and (group_count := count_groups(events, window, key_count)) <= MAX_GROUP_COUNT:
                group_counts.update(dict.fromkeys(shapes, group_count))
    return group_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "--binary", type=lambda path: Path(path).resolve(), default=PROJECT_DIRECTORY / "build/lockstep"
    )
    parser.add_argument("--shapes", default="", help="a regular expression that selects shapes by name")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--workers", type=int, default=2, help="shapes that run at the same time")
    parser.add_argument("--timeout", type=int, default=60, help="seconds for each run of Lockstep")
    parser.add_argument("--check", action="store_true", help="compare every row with the reference")
    parser.add_argument("--flink", type=int, default=0, metavar="COUNT", help="run Flink on this many worst shapes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="lockstep-bench-") as temporary_directory:
        root = Path(temporary_directory)
        group_counts = select_shapes(root, arguments.shapes, arguments.seed)
        with ThreadPoolExecutor(arguments.workers) as executor:
            costs = list(executor.map(partial(measure_shape, arguments, root), group_counts, group_counts.values()))
        print("| Shape | Window results | CPU-s | ns per event or result | Flink's CPU-s |\n|---|---|---|---|---|")
        for rank, cost in enumerate(sorted(costs, key=ShapeCost.compute_nanos_per_row, reverse=True)):
            flink_text = ""
            if rank < arguments.flink:
                flink_text = f"{run_flink(write_job(root, cost.shape), 'tuned', heap_gib=4).cpu_seconds:.1f}"
            print(
                f"| {cost.shape.format_name()} | {cost.group_count} | {cost.cpu_seconds:.2f} "
                f"| {cost.compute_nanos_per_row():.0f} | {flink_text} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
