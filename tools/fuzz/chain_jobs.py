"""Generates chains of up to five keyed operators, over rows with many ties and with any degree of lateness."""

import json
from datetime import datetime, timedelta
from random import Random

from .idle_jobs import HOP, SESSION, TABLE_NAMES, TICK_MS, TUMBLE, WINDOW_COLUMNS, ViewList
from .job import Job, PartitionEntry, Table

CHAIN = "chain"
INTERVAL_JOIN_AFTER_OUTER_JOIN = "interval join after an outer one"
VERSIONS = "versions"
CUMULATE = "TABLE(CUMULATE(TABLE {}, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '{}' SECOND))"
SPAN_MS = 40_000
FRAMES = ("", "ROWS 2 PRECEDING", "ROWS UNBOUNDED PRECEDING", "RANGE INTERVAL '2' SECOND PRECEDING")


def generate_partition(random: Random, row_count: int, start: datetime, key_count: int) -> tuple[PartitionEntry, ...]:
    lag_ms = random.choice((0, 0, 0, 3000))
    resolution_ms = random.choice((1, 250, 1000))
    end_ms = random.choice((SPAN_MS, SPAN_MS, SPAN_MS // 3))
    lines = []
    for clock in sorted(random.randrange(end_ms) for _ in range(row_count)):
        time = clock - lag_ms - random.choice((0, 0, 0, 0, 0, 500, 1000, 2000, 4000, 9000))
        time = time // resolution_ms * resolution_ms - random.choice((0, 0, 1))
        text = (start + timedelta(milliseconds=time)).isoformat(" ", "milliseconds")
        lines.append(
            json.dumps({"k": random.randrange(key_count), "n": random.randrange(100), "ts": text, "clock": clock})
        )
    return tuple(lines)


def generate_table(random: Random, name: str, uses_append_order: bool, start: datetime, key_count: int) -> Table:
    primary_key = ", PRIMARY KEY (k) NOT ENFORCED" if name == VERSIONS else ""
    order = ", 'scan.order'='append', 'scan.order.timestamp-column'='clock'" if uses_append_order else ""
    definition = (
        f"CREATE TABLE {name} (k INT, n BIGINT, clock BIGINT, ts TIMESTAMP(3) NOT NULL,\n"
        f"  WATERMARK FOR ts AS ts - INTERVAL '{random.choice((0, 1, 1, 3))}' SECOND{primary_key})\n"
        f"  WITH ('connector'='filesystem', 'path'='input/{name}', 'format'='json'{order});"
    )
    row_counts = [random.choice((8, 8, 15)) * key_count] + random.choices((0, 10, 40), k=random.randrange(3))
    partitions = tuple(generate_partition(random, row_count, start, key_count) for row_count in row_counts)
    return Table(name, definition, "jsonl", partitions)


class ChainBuilder(ViewList):
    """Each method adds views over `source` and returns the name of the last."""

    allows_order_use = True  # Whether a function may show the order of rows with equal times or in one window.

    def __init__(self, random: Random, sink_name: str, key_count: int) -> None:
        super().__init__(sink_name)
        self.random = random
        self.key_count = key_count
        self.table_names: set[str] = set()
        self.operators = {CHAIN}
        self.has_outer_join = False
        self.remaining_count = random.randint(2, 5)

    def choose_table(self) -> str:
        return self.random.choice(TABLE_NAMES)

    def add_stream(self, max_length: int) -> str:
        stream = self.choose_table()
        self.table_names.add(stream)
        if self.random.random() < 0.1:
            stream = self.add_view(f"SELECT k, e AS n, ts FROM {stream} CROSS JOIN UNNEST(ARRAY[n, n + 20]) AS u(e)")
        for _ in range(max_length):
            if self.remaining_count == 0:
                break
            self.remaining_count -= 1
            methods = [self.add_deduplication, self.add_interval_join, self.add_temporal_join] * 2
            methods += [self.add_over, self.add_aggregate, self.add_session, self.add_union, self.add_window_join]
            method = self.random.choice(methods)
            self.operators.add(method.__name__.removeprefix("add_").replace("_", " "))
            stream = self.add_projection(method(stream))
        return stream

    def add_other_input(self) -> str:
        return self.add_stream(self.random.choice((0, 0, 1, 2)))

    def add_projection(self, source: str) -> str:
        selects = [
            f"SELECT CAST(MOD(n, {self.key_count}) AS INT) AS k, n, ts FROM {source}",
            f"SELECT k, n, ts FROM {source} WHERE MOD(n, 7) <> 0",
        ]
        return self.add_view(self.random.choice(selects))

    def add_deduplication(self, source: str) -> str:
        ttl_ms = self.random.choice((0, 0, 1, 1000, 3000, 10_000))
        self.operators.update(["state TTL"] if ttl_ms else [])
        hint = f"/*+ STATE_TTL('{source}' = '{ttl_ms} ms') */"
        order = self.random.choice(("ts", "ts", "PROCTIME()"))
        self.operators.add(f"deduplication by {order}")
        ranked = f"SELECT {hint} *, ROW_NUMBER() OVER (PARTITION BY k, MOD(n, 9) ORDER BY {order}) AS r FROM {source}"
        return self.add_view(f"SELECT k, n, ts FROM ({ranked}) WHERE r = 1")

    def add_interval_join(self, source: str) -> str:
        left, right = self.random.sample([source, self.add_other_input()], 2)
        if self.has_outer_join:
            self.operators.add(INTERVAL_JOIN_AFTER_OUTER_JOIN)
        join_type = self.random.choice(("INNER", "INNER", "LEFT", "RIGHT"))
        self.has_outer_join |= join_type != "INNER"
        side = {"LEFT": "a", "RIGHT": "b"}.get(join_type) or self.random.choice("ab")
        before, after = self.random.choice(((0, 1), (1, 0), (1, 2), (0, 3), (-1, 3)))
        residual = self.random.choice(("", " AND MOD(a.n + b.n, 3) <> 0"))
        return self.add_view(
            f"SELECT {side}.k, COALESCE(a.n, 5) * 3 + COALESCE(b.n, 7) AS n, {side}.ts "
            f"FROM {left} a {join_type} JOIN {right} b ON a.k = b.k "
            f"AND b.ts BETWEEN a.ts - INTERVAL '{before}' SECOND AND a.ts + INTERVAL '{after}' SECOND{residual}"
        )

    def add_temporal_join(self, source: str) -> str:
        self.table_names.add(VERSIONS)
        join_type = self.random.choice(("INNER", "LEFT"))
        return self.add_view(
            f"SELECT a.k, a.n * 3 + COALESCE(v.n, 7) AS n, a.ts FROM {source} a {join_type} "
            f"JOIN {VERSIONS} FOR SYSTEM_TIME AS OF a.ts v ON a.k = v.k"
        )

    def add_over(self, source: str) -> str:
        frames = [frame for frame in FRAMES if self.allows_order_use or not frame.startswith("ROWS")]
        window = f"PARTITION BY k ORDER BY ts {self.random.choice(frames)}"
        return self.add_view(f"SELECT k, SUM(n) OVER ({window}) AS n, ts FROM {source}")

    def add_aggregate(self, source: str) -> str:
        window = self.random.choice((TUMBLE, TUMBLE, HOP, CUMULATE, SESSION))
        calls = ["SUM(n)", "COUNT(DISTINCT n)"]
        calls += ["FIRST_VALUE(n)", "LAST_VALUE(n)"] if window == TUMBLE and self.allows_order_use else []
        rows = window.format(source, 1 if window == SESSION else 2)
        return self.add_view(
            f"SELECT k, {self.random.choice(calls)} AS n, window_time AS ts FROM {rows} GROUP BY k, {WINDOW_COLUMNS}"
        )

    def add_session(self, source: str) -> str:
        return self.add_view(f"SELECT k, n, window_time AS ts FROM {SESSION.format(source, 1)}")

    def add_union(self, source: str) -> str:
        left, right = self.random.sample([source, self.add_other_input()], 2)
        return self.add_view(f"SELECT k, n, ts FROM {left} UNION ALL SELECT k, n, ts FROM {right}")

    def add_window_join(self, source: str) -> str:
        left, right = (f"(SELECT * FROM {TUMBLE.format(rows, 2)})" for rows in (source, self.add_other_input()))
        return self.add_view(
            f"SELECT a.k, a.n * 3 + COALESCE(b.n, 7) AS n, a.window_time AS ts FROM {left} a LEFT JOIN {right} b "
            "ON a.k = b.k AND a.window_start = b.window_start AND a.window_end = b.window_end"
        )

    def add_order_probe(self, source: str) -> str:
        """Its rows show the order of the rows of all keys."""
        self.operators.add("order probe")
        digest = "CAST(HASH_CODE(LISTAGG(CAST(n AS STRING))) AS BIGINT)"
        rows = TUMBLE.format(source, 20)
        return self.add_view(f"SELECT 0 AS k, {digest} AS n, window_time AS ts FROM {rows} GROUP BY {WINDOW_COLUMNS}")


def generate_chain_job(seed: int, uses_append_order: bool) -> Job:
    random = Random(seed)
    key_count = random.choice((3, 8, 20))
    queries = []
    for index in range(3):
        builder = ChainBuilder(random, f"sink{index}", key_count)
        stream = builder.add_stream(max_length=5)
        if random.random() < 0.5:
            builder.add_order_probe(stream)
        queries.append(builder.create_query(frozenset(builder.table_names), frozenset(builder.operators)))
    start = datetime(1969, 12, 31, 23, 59, 50) if random.random() < 0.1 else datetime(2025, 1, 1)
    tables = tuple(
        generate_table(random, name, uses_append_order, start, key_count) for name in (*TABLE_NAMES, VERSIONS)
    )
    return Job(seed, "UTC", tables, tuple(queries), (("pipeline.auto-watermark-interval", f"{TICK_MS} ms"),))
