"""The jobs and the seeded input of the scale benchmark."""

import datetime
import re
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from typing import Literal

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
PARTITION_COUNT = 16
SECOND_COUNT = 600
KEY_COUNT = 100_000
HOT_SHARE = 0.4
HOT_PERIOD_SECONDS = 60
START_TIME = datetime.datetime(2025, 1, 1)

# With "unique" every event has a key of its own. The hot key or partition changes every HOT_PERIOD_SECONDS.
Traffic = Literal["unique", "uniform", "hot_key", "hot_partition"]


def write_partition(directory: Path, traffic: Traffic, event_count: int, seed: int, partition_index: int) -> None:
    random = Random(seed * PARTITION_COUNT + partition_index)
    unique_key = partition_index
    with (directory / f"part-{partition_index:02}").open("w") as file:
        for second in range(SECOND_COUNT):
            period = second // HOT_PERIOD_SECONDS
            share = 1 / PARTITION_COUNT
            if traffic == "hot_partition":
                share = HOT_SHARE if period == partition_index else (1 - HOT_SHARE) / (PARTITION_COUNT - 1)
            time_text = str(START_TIME + datetime.timedelta(seconds=second))
            count = round(event_count * share / SECOND_COUNT)
            for index in range(count):
                if traffic == "unique":
                    key = unique_key = unique_key + PARTITION_COUNT
                else:
                    is_hot = traffic == "hot_key" and random.random() < HOT_SHARE
                    key = period if is_hot else int(random.random() * KEY_COUNT)
                value = random.random()
                file.write(
                    f'{{"k":{key * 2654435761},"price":{value * 100:.2f},"score":{value:.6f},'
                    f'"t":"{time_text}.{index * 1000 // count:03}"}}\n'
                )


def write_events(directory: Path, traffic: Traffic, event_count: int, seed: int) -> None:
    (directory / "input").mkdir(parents=True)
    with ProcessPoolExecutor(8) as executor:
        write = partial(write_partition, directory / "input", traffic, event_count, seed)
        list(executor.map(write, range(PARTITION_COUNT)))


def write_aggregate_job(directory: Path, key: str, total: str, window: str) -> None:
    """Counts the events and computes `total` for each value of the expression `key` in each tumbling `window`."""
    (directory / "job.sql").write_text(f"""
CREATE TABLE events (k BIGINT, price DECIMAL(12, 4), score DOUBLE, t TIMESTAMP(3),
                     WATERMARK FOR t AS t - INTERVAL '1' SECOND)
WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');
CREATE TABLE results (window_end TIMESTAMP(3), k BIGINT, event_count BIGINT, total STRING)
WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'csv');
CREATE VIEW keyed AS SELECT *, {key} AS group_key FROM events;
INSERT INTO results
SELECT window_end, {"group_key" if key == "k" else "MAX(k)"}, COUNT(*), CAST({total} AS STRING)
FROM TABLE(TUMBLE(TABLE keyed, DESCRIPTOR(t), INTERVAL {window})) GROUP BY window_start, window_end, group_key;
""")


def write_vireo_job(directory: Path, options: dict[str, object]) -> None:
    """Writes the 40 queries over the generator source with `options`."""
    source = ", ".join(f"'{key}' = '{value}'" for key, value in {"connector": "vireo-generator", **options}.items())
    sql = (PROJECT_DIRECTORY / "workloads/vireo/job.sql").read_text()
    directory.mkdir(parents=True)
    (directory / "job.sql").write_text(re.sub(r"'connector' = 'filesystem', 'path' = 'input/bid'[^)]*", source, sql))
