"""Generates the settings of append order, its overrides and the Kafka timestamps of an archive."""

from dataclasses import dataclass, replace
from random import Random

from .job import Override, Table

DAY = 86_400_000


@dataclass(frozen=True)
class AppendTimeline:
    """The append timestamps of one job, which mostly lie within `tick_count` ticks from `start`."""

    start: int
    tick_interval: int
    tick_count: int
    step_offset_count: int

    def list_settings(self) -> tuple[tuple[str, str], ...]:
        return (
            ("pipeline.auto-watermark-interval", f"{self.tick_interval} ms"),
            ("lockstep.step-offsets", str(self.step_offset_count)),
        )

    def get_time(self, progress: float) -> int:
        return self.start + int(progress * self.tick_count * self.tick_interval)

    def generate_timestamps(self, random: Random, record_counts: list[int]) -> list[int | None]:
        """Returns those of all partitions of a table in turn: equal, missing, decreasing and far-future ones too."""
        is_loaded_in_turn = random.random() < 0.15
        timestamps: list[int | None] = []
        for partition_index, record_count in enumerate(record_counts):
            missing_fraction = random.choice((0, 0, 0, 0, 0, 0.05, 0.05, 0.5, 1))
            future_fraction = random.choice((0, 0, 0, 0, 0.01))
            disorder = self.tick_interval * random.choice((0, 0, 1, 10))
            resolution = random.choice((1, 1, self.tick_interval, 5 * self.tick_interval))
            duration = random.choice((0.5, 1, 1, 1))
            for index in range(record_count):
                time = self.get_time(duration * index / record_count + is_loaded_in_turn * partition_index)
                time -= time % resolution + int(disorder * random.random())
                if random.random() < future_fraction:
                    time = random.choice((time + 10 * self.tick_interval, time + 400 * DAY, 2**63 - 1))
                timestamps.append(random.choice((None, -1)) if random.random() < missing_fraction else time)
        return timestamps

    def generate_step(self, random: Random, progress: float) -> dict[str, int]:
        tick = self.get_time(progress) // self.tick_interval + random.randint(-1, 3)
        return {"tick": tick, "index": random.choice((0, 0, 1))}

    def add_overrides(
        self, random: Random, table: Table, allows_idle_table: bool, allows_idle_partition: bool
    ) -> Table:
        partitions = [list(entries) for entries in table.partitions]
        active_partition = None if allows_idle_table else max(partitions, key=len)
        for entries in partitions:
            kinds = ["raise_clock", "ignore_timestamps", "pass_table"]
            if allows_idle_partition and entries is not active_partition:
                kinds += ["idle", "idle", "idle", "active", "active"]
            unique_kinds = [kind for kind in ("shift_timestamps", "end_partition") if random.random() < 0.25]
            for kind in random.choices(kinds, k=random.randint(0, 5)) + unique_kinds:
                progress = random.random()
                fields: dict[str, object] = {"kind": kind}
                if kind == "ignore_timestamps":
                    fields["offset_count"] = random.choice((1, 5, 100))
                elif kind == "shift_timestamps":
                    fields["shift_ms"] = random.choice((1, 3, 30)) * random.choice((1, self.tick_interval))
                else:
                    is_new_partition = kind == "idle" and random.random() < 0.1
                    fields["step"] = None if is_new_partition else self.generate_step(random, progress)
                if kind == "pass_table":
                    fields["delayed_step"] = self.generate_step(random, progress + 0.2 * random.random())
                entries.insert(round(progress * len(entries)), Override(fields))
        return replace(table, partitions=tuple(map(tuple, partitions)))


def generate_append_timeline(random: Random, event_time_start: int) -> AppendTimeline:
    return AppendTimeline(
        start=max(0, event_time_start + random.choice((0, 0, 0, -30 * DAY, 30 * DAY))),
        tick_interval=random.choice((1, 7, 200, 200, 200, 60_000)),
        tick_count=random.choice((1, 10, 40, 150, 150, 1000)),
        step_offset_count=random.choice((1, 3, 16, 65536, 65536)),
    )
