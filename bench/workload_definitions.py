"""The benchmark's workloads. To add one, list its job and its input in WORKLOADS."""

import subprocess
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random

import avro_events
import event_generators
from event_generators import PARTITION_COUNT, START_TIME_MS, UNSHARED_KEY_COUNT, EventGenerator

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
# Half of the synthetic tables' watermark delay.
MAX_DISORDER_MS = 2000


@dataclass(frozen=True)
class InputOptions:
    """Selects the size and the content of a workload's input."""

    binary: Path
    scale: float
    seconds: int
    seed: int


# Writes DIRECTORY/input/TABLE.
InputWriter = Callable[[Path, InputOptions], None]


def write_vireo_input(directory: Path, options: InputOptions, *extra_arguments: str) -> None:
    arguments = [f"--scale={options.scale}", f"--seconds={options.seconds}", f"--seed={options.seed}", *extra_arguments]
    subprocess.run([options.binary, "generate", f"--directory={directory}", *arguments], check=True)


def write_billing_input(directory: Path, options: InputOptions) -> None:
    write_vireo_input(directory, options, "--billing", f"--partitions={PARTITION_COUNT}")


@dataclass(frozen=True)
class SyntheticInput:
    """Writes the table `events`. At scale 1 it has events_per_second * seconds records."""

    generate_events: EventGenerator
    events_per_second: int
    # Spreads the same records over this many times the event time.
    time_stretch: int = 1

    def __call__(self, directory: Path, options: InputOptions) -> None:
        table_directory = directory / "input/events"
        table_directory.mkdir(parents=True)
        with ProcessPoolExecutor() as executor:
            list(executor.map(partial(self.write_partition, table_directory, options), range(PARTITION_COUNT)))

    def write_partition(self, directory: Path, options: InputOptions, partition_index: int) -> None:
        random = Random(options.seed * PARTITION_COUNT + partition_index)
        event_count = max(1, round(self.events_per_second * options.scale * options.seconds / PARTITION_COUNT))
        step_ms = options.seconds * self.time_stretch * 1000 / event_count
        times_ms = (
            START_TIME_MS + int(index * step_ms + random.random() * MAX_DISORDER_MS) for index in range(event_count)
        )
        with (directory / f"part-{partition_index:04}").open("wb", buffering=1 << 20) as file:
            file.writelines(self.generate_events(random, partition_index, times_ms))


@dataclass(frozen=True)
class Workload:
    """A job that reads input/TABLE and writes output/SINK. Workloads with equal writers share their input."""

    job_sql: str
    write_input: InputWriter
    # Set if Flink's connector needs the same records in another framing.
    write_flink_input: InputWriter | None = None
    flink_heap_gib: int = 10
    supports_duckdb: bool = True
    supports_jet: bool = False
    # Lengthens the input of a light job, so that the JVM engines run mostly compiled code.
    duration_factor: int = 2


def read_sql(*relative_paths: str) -> str:
    return "\n".join((PROJECT_DIRECTORY / "workloads" / path).read_text() for path in relative_paths)


def create_unshared_sql() -> str:
    """Returns 30 HOP queries of 60 slices, no two of which have the same key, filter, slide or size."""
    key_types = ["STRING" if index % 2 else "BIGINT" for index in range(UNSHARED_KEY_COUNT)]
    key_columns = ", ".join(f"key_{index} {key_type}" for index, key_type in enumerate(key_types))
    aggregates = [("SUM(amount)", "BIGINT"), ("MAX(amount)", "BIGINT"), ("AVG(score)", "DOUBLE")]
    sql = f"""CREATE TABLE events (
  {key_columns}, amount BIGINT, score DOUBLE, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'filesystem', 'path' = 'input/events', 'format' = 'json');
"""
    for index, key_type in enumerate(key_types):
        aggregate, aggregate_type = aggregates[index % len(aggregates)]
        slide = 11 + index
        sql += f"""
CREATE VIEW filtered_{index} AS SELECT * FROM events WHERE MOD(amount, {index + 3}) < {index // 2 + 2};
CREATE TABLE hop_{index} (window_end TIMESTAMP(3), group_key {key_type}, row_count BIGINT, metric {aggregate_type})
WITH ('connector' = 'filesystem', 'path' = 'output/hop_{index}', 'format' = 'json');
INSERT INTO hop_{index}
SELECT window_end, key_{index}, COUNT(*), {aggregate}
FROM TABLE(HOP(TABLE filtered_{index}, DESCRIPTOR(event_time), INTERVAL '{slide}' SECOND, INTERVAL '{slide}' MINUTE))
GROUP BY window_start, window_end, key_{index};
"""
    return sql


NEXMARK_INPUT = SyntheticInput(event_generators.generate_nexmark_events, 1_000_000)
ORDER_INPUT = SyntheticInput(event_generators.generate_order_events, 600_000)
PAYMENT_INPUT = SyntheticInput(event_generators.generate_payments, 600_000)

WORKLOADS = {
    "vireo": Workload(read_sql("vireo/job.sql"), write_vireo_input, flink_heap_gib=20, duration_factor=1),
    "billing": Workload(
        # Flink has no TTL for one deduplication, and no key of this input reaches the hint's.
        read_sql("billing/tables.sql", "billing/invoices.sql", "billing/reports.sql").replace(
            "/*+ STATE_TTL('bids' = '1 h') */", ""
        ),
        write_billing_input,
        flink_heap_gib=20,
        supports_duckdb=False,
        duration_factor=1,
    ),
    "unshared": Workload(
        create_unshared_sql(),
        SyntheticInput(event_generators.generate_unshared_events, 600_000, time_stretch=40),
        flink_heap_gib=20,
        supports_duckdb=False,
        duration_factor=1,
    ),
    **{
        f"nexmark-{query}": Workload(
            read_sql("nexmark/tables.sql", f"nexmark/{query}.sql"), NEXMARK_INPUT, supports_jet=query != "q7"
        )
        for query in ("q5", "q7", "q8", "q11")
    },
    "nested": Workload(
        read_sql("nested/job.sql"), SyntheticInput(event_generators.generate_nested_events, 400_000), supports_jet=True
    ),
    "window-join": Workload(read_sql("joins/tables.sql", "joins/window.sql"), ORDER_INPUT, supports_jet=True),
    "interval-join": Workload(read_sql("joins/tables.sql", "joins/interval.sql"), ORDER_INPUT),
    **{
        name: Workload(read_sql("payments/tables.sql", f"payments/{name}.sql"), PAYMENT_INPUT, supports_duckdb=False)
        for name in ("over", "lag", "temporal-join", "array-agg")
    },
    "sessions": Workload(
        read_sql("sessions/job.sql"), SyntheticInput(event_generators.generate_page_views, 600_000), supports_jet=True
    ),
    "csv": Workload(
        read_sql("trades/job.sql"), SyntheticInput(event_generators.generate_csv_trades, 1_000_000), supports_jet=True
    ),
    "avro": Workload(
        read_sql("trades/job.sql").replace("'format' = 'csv'", "'format' = 'avro'"),
        SyntheticInput(avro_events.generate_trade_container, 1_000_000),
        SyntheticInput(avro_events.generate_trade_messages, 1_000_000),
        supports_duckdb=False,
    ),
    "arrays-json": Workload(
        read_sql("baskets/job.sql"),
        SyntheticInput(event_generators.generate_json_baskets, 400_000),
        supports_duckdb=False,
    ),
    "arrays-avro": Workload(
        read_sql("baskets/job.sql").replace("'input/events', 'format' = 'json'", "'input/events', 'format' = 'avro'"),
        SyntheticInput(avro_events.generate_basket_container, 400_000),
        SyntheticInput(avro_events.generate_basket_messages, 400_000),
        supports_duckdb=False,
    ),
}
