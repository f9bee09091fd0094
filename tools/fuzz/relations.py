"""What the query generator knows about a window and about an intermediate relation."""

from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

from .columns import Column
from .tables import format_interval

TIMER_ORDER = "order of equal timers or of two paths"
DERIVED_STREAM = "a stream derived by a stateful operator"


def join_names(columns: Sequence[Column], *more_names: str) -> str:
    return ", ".join([*(column.name for column in columns), *more_names])


@dataclass(frozen=True)
class Window:
    kind: str
    size: int
    step: int = 0  # HOP and CUMULATE only.
    offset: int = 0

    def count_copies(self) -> int:
        """Returns the greatest number of windows that contain one row."""
        return self.size // self.step if self.step else 1

    def format_intervals(self) -> str:
        return ", ".join(format_interval(millis) for millis in (self.step, self.size, self.offset) if millis)

    def format_table_function(self, relation: "Relation", partition_keys: str = "") -> str:
        table = relation.name + (f" PARTITION BY ({partition_keys})" if partition_keys else "")
        return f"TABLE({self.kind}(TABLE {table}, DESCRIPTOR(ts), {self.format_intervals()}))"


def generate_window(random: Random, unit: int) -> Window:
    kind = random.choice(("TUMBLE", "TUMBLE", "TUMBLE", "HOP", "HOP", "CUMULATE", "SESSION", "SESSION"))
    length = unit * random.choice((1, 2, 2, 4, 5, 10))
    if kind == "SESSION":
        return Window(kind, unit * random.choice((1, 1, 2, 3)))
    offset = random.choice((-1, 1)) * random.choice((1, length // 2, unit)) if random.random() < 0.2 else 0
    offset = offset if abs(offset) < length else 0
    if kind == "TUMBLE":
        return Window(kind, length, offset=offset)
    return Window(kind, length * random.choice((1, 2, 2, 3, 4, 4, 9, 20)), length, offset)


@dataclass(frozen=True)
class SizeEstimate:
    """A relation has at most about `factor * n ** degree` rows if each table has n rows, all with one key."""

    factor: float = 1
    degree: int = 1

    def scale(self, factor: float) -> "SizeEstimate":
        return SizeEstimate(self.factor * factor, self.degree)

    def add(self, other: "SizeEstimate") -> "SizeEstimate":
        return SizeEstimate(self.factor + other.factor, max(self.degree, other.degree))

    def multiply(self, other: "SizeEstimate") -> "SizeEstimate":
        return SizeEstimate(self.factor * other.factor, self.degree + other.degree)

    def compute_max_table_rows(self, max_row_count: int) -> int:
        return int((max_row_count / self.factor) ** (1 / self.degree))


@dataclass(frozen=True)
class Relation:
    """A table or a named SELECT.

    Besides `columns` it has the time attribute `ts` if `window` is None, and otherwise window_start, window_end and
    window_time.
    """

    name: str
    columns: tuple[Column, ...]
    table_names: frozenset[str]
    window: Window | None = None
    has_open_order: bool = False  # Flink does not determine the order of its rows.
    may_be_late: bool = True  # A row can be behind the watermark.
    has_watermark_lag: bool = False
    size: SizeEstimate = SizeEstimate()

    def format_time_columns(self) -> str:
        return "ts" if self.window is None else "window_start, window_end, window_time"

    def format_columns(self, prefix: str = "") -> str:
        return ", ".join(prefix + column.name for column in self.columns)
