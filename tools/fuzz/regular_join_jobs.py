"""Generates regular joins of tables, of other operators' results and of each other, with and without a TTL."""

from datetime import datetime
from random import Random

from .chain_jobs import VERSIONS, ChainBuilder, generate_partition, generate_table
from .idle_jobs import TABLE_NAMES, TICK_MS
from .job import Job, Query, Table

TTL_ABOVE_REGULAR_JOIN = "regular join with a TTL above another"
DIMENSION = "dimension"
DIMENSION_DEFINITION = (
    f"CREATE TABLE {DIMENSION} (k INT, n BIGINT, ts TIMESTAMP(3))\n"
    f"  WITH ('connector'='filesystem', 'path'='input/{DIMENSION}', 'format'='json');"
)
KEYS = ("k", "k", "NULLIF(k, 1)", "CONCAT('a key of more than 12 bytes ', CAST(k AS STRING))", "CAST(k AS DOUBLE) / 3")
CONDITIONS = (
    "a.j = b.j",
    "a.j = b.j",
    "a.j IS NOT DISTINCT FROM b.j",
    "a.j = b.j AND a.n = b.n",
    "a.j = b.j AND MOD(a.n + b.n, 3) <> 0",
    "a.j = b.j AND a.ts < b.ts + INTERVAL '2' SECOND",
    "a.k = b.n",
    "a.k > b.k AND MOD(a.n + b.k, 5) = 0",
)


class RegularJoinBuilder(ChainBuilder):
    """For Flink, no result depends on the order of timers, or of one table's paths."""

    def __init__(self, random: Random, sink_name: str, key_count: int, is_for_flink: bool) -> None:
        super().__init__(random, sink_name, key_count)
        self.is_for_flink = is_for_flink

    def choose_table(self) -> str:
        unused_names = [name for name in TABLE_NAMES if name not in self.table_names]
        if self.is_for_flink and not unused_names:
            self.operators.add("repeated table")
        return self.random.choice(unused_names if self.is_for_flink and unused_names else TABLE_NAMES)

    def add_deduplication(self, source: str) -> str:
        ranked = f"SELECT *, ROW_NUMBER() OVER (PARTITION BY k, n ORDER BY ts) AS r FROM {source}"
        return self.add_view(f"SELECT k, n, ts FROM ({ranked}) WHERE r = 1")

    def add_join_input(self) -> str:
        if DIMENSION not in self.table_names and self.random.random() < 0.15:
            self.table_names.add(DIMENSION)
            self.operators.add("table without a watermark")
            return DIMENSION
        self.remaining_count = self.random.choice((0, 0, 1, 1, 3))
        self.allows_order_use = not self.is_for_flink or self.remaining_count <= 1
        return self.add_stream(max_length=3)

    def add_regular_join(self, source: str) -> str:
        sources = self.random.sample([source, self.add_join_input()], 2)
        key = self.random.choice(KEYS)
        # Few distinct values give identical rows, which renew each other.
        left, right = (
            self.add_view(f"SELECT {key} AS j, k, MOD(n, {self.random.choice((2, 10, 1000))}) AS n, ts FROM {name}")
            for name in sources
        )
        hint = ""
        if self.random.random() < 0.6 and "repeated table" not in self.operators:
            left_ms, right_ms = self.random.choices((0, 1, 1000, 3000, 10_000), k=2)
            hint = f"/*+ STATE_TTL('a' = '{left_ms} ms', 'b' = '{right_ms} ms') */ "
            self.operators.add(
                TTL_ABOVE_REGULAR_JOIN if "regular join" in self.operators else "regular join with a TTL"
            )
        self.operators.add("regular join")
        time = self.random.choice(("a.ts", "b.ts", "TIMESTAMP '2025-01-01 00:00:20.000'"))
        return self.add_view(
            f"SELECT {hint}a.k, a.n * 1000 + b.n AS n, {time} AS ts "
            f"FROM {left} a JOIN {right} b ON {self.random.choice(CONDITIONS)}"
        )


def generate_regular_join_job(seed: int, uses_append_order: bool, is_for_flink: bool) -> Job:
    random = Random(seed)
    key_count = random.choice((3, 8, 20))
    queries: list[Query] = []
    while len(queries) < 3:
        builder = RegularJoinBuilder(random, f"sink{len(queries)}", key_count, is_for_flink)
        stream = builder.add_regular_join(builder.add_join_input())
        if random.random() < 0.25:
            builder.add_regular_join(builder.add_view(f"SELECT * FROM {stream} WHERE MOD(n, 11) = 0"))
        # Flink does not order the copies of a late row that reaches an interval join over two paths.
        if {"repeated table", "interval join"} <= builder.operators:
            continue
        queries.append(builder.create_query(frozenset(builder.table_names), frozenset(builder.operators)))
    start = datetime(2025, 1, 1)
    tables = [generate_table(random, name, uses_append_order, start, key_count) for name in (*TABLE_NAMES, VERSIONS)]
    dimension_rows = generate_partition(random, 2 * key_count, start, key_count)
    tables.insert(random.choice((0, 4)), Table(DIMENSION, DIMENSION_DEFINITION, "jsonl", (dimension_rows,)))
    return Job(seed, "UTC", tuple(tables), tuple(queries), (("pipeline.auto-watermark-interval", f"{TICK_MS} ms"),))
