"""Generates source tables: random schemas, and records with hostile times and values."""

import json
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from random import Random

from .append_order import AppendTimeline
from .columns import SCALAR_KINDS, TYPE_KINDS, Column, Kind, generate_key_values, generate_value
from .job import Override, PartitionEntry, Table

SECOND = 1000
MINUTE = 60 * SECOND
HOUR = 60 * MINUTE
DAY = 24 * HOUR
YEAR_9999 = 253_386_000_000_000

# (zone, an instant shortly after which the zone's offset changes, if it ever does).
ZONE_TRANSITIONS = (
    ("America/Los_Angeles", datetime(2024, 3, 10, 10, tzinfo=UTC)),
    ("America/Los_Angeles", datetime(2024, 11, 3, 9, tzinfo=UTC)),
    ("Europe/Berlin", datetime(2024, 10, 27, 1, tzinfo=UTC)),
    ("Asia/Shanghai", datetime(2024, 1, 1, tzinfo=UTC)),
    ("Asia/Kolkata", datetime(2024, 1, 1, tzinfo=UTC)),
)


@dataclass(frozen=True)
class Timeline:
    """The event times of one job. Windows, delays and gaps are small multiples of `unit`."""

    time_zone: str
    time_kind: Kind
    unit: int
    start: int
    unit_count: int
    skips_local_hour: bool

    def get_time_type(self) -> str:
        return "TIMESTAMP_LTZ(3)" if self.time_kind == Kind.INSTANT else "TIMESTAMP(3)"


def generate_timeline(random: Random) -> Timeline:
    time_zone, transition = random.choice(ZONE_TRANSITIONS)
    unit = random.choice((1, 100, SECOND, SECOND, SECOND, SECOND, MINUTE, 15 * MINUTE, 6 * HOUR))
    unit_count = random.choice((10, 40, 40, 150))
    center = 0 if random.random() < 0.06 else int(transition.timestamp()) * SECOND
    time_kind = Kind.INSTANT if random.random() < 0.3 else Kind.TIMESTAMP
    time_zone = time_zone if random.random() < 0.6 else "UTC"
    skips_local_hour = time_kind == Kind.INSTANT and time_zone != "UTC" and transition.month == 3
    return Timeline(time_zone, time_kind, unit, center - unit * (unit_count // 2), unit_count, skips_local_hour)


def format_interval(millis: int) -> str:
    for length, name in ((DAY, "DAY"), (HOUR, "HOUR"), (MINUTE, "MINUTE"), (SECOND, "SECOND")):
        if millis % length == 0:
            count = millis // length
            return f"INTERVAL '{count}' {name}{'(6)' if abs(count) > 99 else ''}"
    return f"INTERVAL '{millis / SECOND:.3f}' SECOND"


@lru_cache(maxsize=4096)
def format_second(second: int) -> str:
    return (datetime(1970, 1, 1) + timedelta(seconds=second)).isoformat(" ")


def generate_times(random: Random, timeline: Timeline, count: int, has_outliers: bool) -> list[int]:
    """Returns one partition's event times: mostly ascending, with ties, window edges and late records."""
    unit = timeline.unit
    disorder = unit * random.choice((0, 1, 3))
    late_fraction = random.choice((0, 0.02, 0.15))
    edge_fraction = random.choice((0.05, 0.3, 0.9))
    span = unit * timeline.unit_count * random.choice((0.5, 1, 1, 1))
    times = []
    for index in range(count):
        time = timeline.start + int(span * index / count - disorder * random.random())
        if random.random() < late_fraction:
            time -= int(unit * 15 * random.random())
        if random.random() < edge_fraction:
            time += random.choice((-1, 0, 0, 1)) - time % unit
        times.append(time)
    for _ in range(random.randint(0, 2) if has_outliers and times else 0):
        index = random.choice((0, random.randrange(count), max(0, count - random.randint(1, 10))))
        times[index] = random.choice((times[index] + 55 * SECOND, times[index] + 2 * HOUR, YEAR_9999))
    return times


def generate_columns(random: Random, is_flat: bool) -> list[Column]:
    columns = [
        Column("k", Kind.INTEGER, random.choice(("INT", "BIGINT", "BIGINT")), is_key=True),
        Column("tag", Kind.STRING, "STRING", is_key=True),
    ]
    types = [sql_type for sql_type, kind in TYPE_KINDS.items() if not is_flat or kind in SCALAR_KINDS]
    decimal_type = random.choice([sql_type for sql_type in types if TYPE_KINDS[sql_type] == Kind.DECIMAL])
    for index, sql_type in enumerate(("INT", "DOUBLE", decimal_type, *random.choices(types, k=random.randint(0, 5)))):
        has_special_values, may_overflow = random.random() < 0.5, sql_type.startswith("DECIMAL(38")
        columns.append(
            Column(f"c{index}", TYPE_KINDS[sql_type], sql_type, False, True, has_special_values, may_overflow)
        )
    return columns


def generate_fields(random: Random, column: Column, count: int, extreme_fraction: float) -> list[str]:
    """Returns `count` JSON values, of which a few are far more frequent than the rest."""
    if column.is_key:
        pool = generate_key_values(random, column, random.choice((1, 3, 8, 30, max(300, count // 4))))
    else:
        is_extreme = random.random() < extreme_fraction
        pool = [generate_value(random, column, is_extreme) for _ in range(random.choice((3, 12, 40)))]
    weights = [1 / (rank + 1) for rank in range(len(pool))]
    null_weight = sum(weights) * random.choice((0, 0.05, 0.05, 0.8))
    return random.choices([*pool, "null"], [*weights, null_weight], k=count)


@lru_cache(maxsize=4096)
def convert_to_csv(json_value: str) -> str:
    return '"' + json.loads(json_value).replace('"', '""') + '"' if json_value.startswith('"') else json_value


class TableGenerator:
    """Generates one table. Its event time column is `ts`."""

    def __init__(
        self, random: Random, timeline: Timeline, name: str, favors_extremes: bool, has_primary_key: bool = False
    ) -> None:
        self.append_timeline: AppendTimeline | None = None  # If set, the table is an archive in append order.
        self.random = random
        self.timeline = timeline
        self.name = name
        self.has_primary_key = has_primary_key
        self.extreme_fraction = 0.9 if favors_extremes else 0.4
        self.is_csv = random.random() < 0.1
        self.has_computed_time = timeline.time_kind == Kind.INSTANT and random.random() < 0.5
        self.has_sub_millisecond_digits = random.random() < 0.1
        self.null_time_fraction = 0.02 if random.random() < 0.01 else 0
        self.stored_columns = generate_columns(random, is_flat=self.is_csv)
        self.columns = [Column("id", Kind.INTEGER, "BIGINT"), *self.stored_columns, Column("twice", Kind.INTEGER)]

    def format_definition(self) -> str:
        time_type = self.timeline.get_time_type()
        lines = ["id BIGINT", "ms BIGINT" if self.has_computed_time else f"ts {time_type}"]
        lines += [f"{column.name} {column.sql_type}" for column in self.stored_columns]
        lines += ["append_time BIGINT"] if self.append_timeline else []
        lines += ["twice AS c0 * 2", *(["ts AS TO_TIMESTAMP_LTZ(ms, 3)"] if self.has_computed_time else [])]
        lines += ["PRIMARY KEY (k) NOT ENFORCED"] if self.has_primary_key else []
        delay = self.timeline.unit * self.random.choice((0, 1, 2, 5))
        lines.append("WATERMARK FOR ts AS ts" + (f" - {format_interval(delay)}" if delay else ""))
        options = f"'connector'='filesystem', 'path'='input/{self.name}', "
        options += "'format'='csv', 'csv.null-literal'='null'" if self.is_csv else "'format'='json'"
        if self.append_timeline:
            options += ", 'scan.order'='append', 'scan.order.timestamp-column'='append_time'"
            if self.random.random() < 0.3:
                options += f", 'scan.watermark.max-lead'='{self.timeline.unit * self.random.choice((0, 2, 10))} ms'"
        return f"CREATE TABLE {self.name} (\n  " + ",\n  ".join(lines) + f"\n) WITH ({options});"

    def format_time(self, time: int) -> str:
        if self.null_time_fraction and self.random.random() < self.null_time_fraction:
            return "null"
        if self.has_computed_time:
            return str(time)
        digits = str(self.random.randrange(10)) if self.has_sub_millisecond_digits else ""
        suffix = "Z" if self.timeline.time_kind == Kind.INSTANT else ""
        return f'"{format_second(time // SECOND)}.{time % SECOND:03}{digits}{suffix}"'

    def format_records(self, times: list[int], partition_sizes: list[int]) -> list[str]:
        fields = [list(map(str, range(len(times)))), list(map(self.format_time, times))]
        fields += [
            generate_fields(self.random, column, len(times), self.extreme_fraction) for column in self.stored_columns
        ]
        names = ["id", "ms" if self.has_computed_time else "ts", *(column.name for column in self.stored_columns)]
        if self.has_primary_key:
            fields[names.index("k")] = [key.replace("null", "0") for key in fields[names.index("k")]]
        if self.append_timeline:
            names.append("append_time")
            fields.append(list(map(json.dumps, self.append_timeline.generate_timestamps(self.random, partition_sizes))))
        if self.is_csv:
            return [",".join(map(convert_to_csv, values)) for values in zip(*fields, strict=True)]
        template = "{" + ",".join(f'"{name}":%s' for name in names) + "}"
        return [template % values for values in zip(*fields, strict=True)]

    def generate_table(self, row_count: int, has_advances: bool) -> Table:
        random = self.random
        partition_count = random.choice((1, 2, 3, 3, 5, 12))
        weights = [1.0, *random.choices((0, 0.02, 0.3, 1, 1), k=partition_count - 1)]
        random.shuffle(weights)
        has_outliers = random.random() < (0.25 if partition_count > 1 else 0.15)
        counts = [round(row_count * weight / sum(weights)) for weight in weights]
        partition_times = [generate_times(random, self.timeline, count, has_outliers) for count in counts]
        records = iter(self.format_records([time for times in partition_times for time in times], counts))
        partitions = []
        for times in partition_times:
            entries: list[PartitionEntry] = [next(records) for _ in times]
            for _ in range(random.randint(0, 3) if has_advances else 0):
                progress = random.random()
                unit_index = int(progress * self.timeline.unit_count) + random.randint(-1, 4)
                watermark = self.timeline.start + unit_index * self.timeline.unit - random.randint(0, 1)
                entries.insert(round(progress * len(entries)), Override({"kind": "advance", "watermark": watermark}))
            partitions.append(tuple(entries))
        return Table(self.name, self.format_definition(), "csv" if self.is_csv else "jsonl", tuple(partitions))
