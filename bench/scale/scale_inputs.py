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
BURST_SECONDS = 30
COUNTRIES = ("US", "GB", "DE", "FR", "JP", "BR", "IN", "CA", "AU")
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


def create_burst_job(group_count: int, seed: int, is_real_time: bool) -> str:
    """Every bid of the first BURST_SECONDS is a group of one window. A small query has a window every 100 ms."""
    return f"""
CREATE TABLE bid (bid_id BIGINT, price DECIMAL(12, 4), event_time TIMESTAMP(3),
                  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '{group_count / BURST_SECONDS / 2e6}', 'seed' = '{seed}',
      'partitions' = '16', 'start-time' = '2027-01-06 11:59:{60 - BURST_SECONDS}',
      'duration' = '{BURST_SECONDS + 15} s', 'real-time' = '{str(is_real_time).lower()}');
CREATE TABLE large (window_end TIMESTAMP(3), bid_id BIGINT, bid_count BIGINT, total DECIMAL(38, 4))
WITH ('connector' = 'filesystem', 'path' = 'output/large', 'format' = 'json');
CREATE TABLE small (window_end TIMESTAMP(3), bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/small', 'format' = 'json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO large SELECT window_end, bid_id, COUNT(*), SUM(price)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, bid_id;
INSERT INTO small SELECT window_end, COUNT(*)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '0.1' SECOND)) GROUP BY window_start, window_end;
END;
"""


def multiply_vireo_queries(sql: str, variation: str) -> str:
    """Adds 9 copies of Vireo's views, sinks and queries.

    With the `variation` "windows", their window lengths and gaps are 2 to 10 times the original ones. With "filters",
    each copy reads the bids of one country.
    """
    header, body = sql.split("CREATE VIEW", 1)
    definitions, queries = ("CREATE VIEW" + body).removesuffix("END;\n").split("EXECUTE STATEMENT SET BEGIN")
    names = "|".join(["bid", *re.findall(r"CREATE (?:TABLE|VIEW) (\w+)", definitions)])

    def copy_text(text: str, factor: int) -> str:
        if variation == "windows":
            text = re.sub(
                r"INTERVAL '(\d+)' (\w+)", lambda match: format_interval(int(match[1]) * factor, match[2]), text
            )
        return re.sub(rf"\b({names})\b", rf"\1_{factor}", text)

    all_definitions, all_queries = [definitions], [queries]
    for factor, country in enumerate(COUNTRIES, start=2):
        condition = f" WHERE country = '{country}'" if variation == "filters" else ""
        all_definitions += [
            f"CREATE VIEW bid_{factor} AS SELECT * FROM bid{condition};\n",
            copy_text(definitions, factor),
        ]
        all_queries.append(copy_text(queries, factor))
    return "".join([header, *all_definitions, "EXECUTE STATEMENT SET BEGIN", *all_queries, "END;\n"])


def format_interval(count: int, unit: str) -> str:
    return f"INTERVAL '{count}' {unit}({max(len(str(count)), 2)})"
