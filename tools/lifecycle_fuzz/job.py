"""The jobs that the fuzzer runs, and their SQL."""

import dataclasses
from collections.abc import Mapping
from typing import Literal

SINK_COLUMNS = "version INT, group_key INT, start_time STRING, end_time STRING, total BIGINT, padding STRING"
WINDOW_KEY = "window_start, window_end, group_key"
# Plans that give the same rows with different operators and state.
Shape = Literal["aggregate", "ordered", "distinct", "cascade", "join", "regular_join", "ranking", "session"]
Options = tuple[tuple[str, str], ...]


@dataclasses.dataclass(frozen=True)
class Destination:
    connector: Literal["filesystem", "kafka"]
    name: str
    is_partitioned: bool = False
    rolls_files: bool = False
    file_format: Literal["json", "avro"] = "json"


@dataclasses.dataclass(frozen=True)
class Logic:
    """What determines a query's state. A `window_seconds` of 0 gives one row per event."""

    window_seconds: int
    slide_seconds: int
    key_count: int
    aggregate: Literal["SUM", "MAX"]
    excluded_remainder: int  # The query drops events whose id has this remainder modulo 5.
    is_split: bool  # Two tables with one destination each get half of the keys.
    shape: Shape

    def get_session_gap_seconds(self) -> int:
        """Returns how long after its end a window's rows may be due. Only a tumbling window can be a session."""
        return self.window_seconds if self.shape == "session" and self.slide_seconds == self.window_seconds else 0


@dataclasses.dataclass(frozen=True)
class Query:
    version: int  # A constant column, which is new after every edit of the query.
    logic: Logic
    destination: Destination
    table_name: str
    sink_options: Options = ()
    is_active: bool = True  # A removed query keeps its CREATE TABLE statements.
    first_required_second: int | None = None  # No window that starts here or later may be missing. None for all.
    until_required_second: int | None = None  # Of an outgoing version: its switch time.


@dataclasses.dataclass(frozen=True)
class Job:
    topic: str
    queries: tuple[Query, ...]
    watermark_delay_seconds: int = 1
    has_unused_column: bool = False
    source_options: Options = ()
    has_reversed_inserts: bool = False
    has_reversed_tables: bool = False
    has_dropped_table: bool = False  # It has the name of the source, which is then redeclared.
    has_hints: bool = False  # Harmless ones, on the source and the sink of every query.

    def get_destinations(self) -> set[Destination]:
        return {query.destination for query in self.queries if query.is_active}


def format_options(options: Mapping[str, str]) -> str:
    return ", ".join(f"'{key}' = '{value}'" for key, value in options.items())


def format_window(logic: Logic, table: str) -> str:
    is_sliding = logic.slide_seconds != logic.window_seconds
    lengths = [logic.slide_seconds, logic.window_seconds] if is_sliding else [logic.window_seconds]
    intervals = ", ".join(f"INTERVAL '{length}' SECOND" for length in lengths)
    return f"{'HOP' if is_sliding else 'TUMBLE'}({table}, DESCRIPTOR(event_time), {intervals})"


def format_sessions(logic: Logic, table: str) -> str:
    """Each tumbling window is part of the key, and has one session."""
    length = logic.window_seconds
    start, end = (
        f"TIMESTAMPADD(SECOND, {length} * (window_index + {n}), TIMESTAMP '2020-01-01 00:00:00.000')" for n in (0, 1)
    )
    return (
        f"SELECT group_key, {start} AS window_start, {end} AS window_end, "
        f"{logic.aggregate}(amount) + COUNT(*) AS total "
        f"FROM SESSION({table} PARTITION BY (group_key, window_index), DESCRIPTOR(event_time), "
        f"INTERVAL '{logic.get_session_gap_seconds()}' SECOND) GROUP BY {WINDOW_KEY}, window_index"
    )


def format_totals(logic: Logic, table: str) -> str:
    """Returns a query with the columns of WINDOW_KEY and `total`."""

    def format_aggregate(total: str, source: str = table) -> str:
        return f"SELECT {WINDOW_KEY}, {total} AS total FROM {format_window(logic, source)} GROUP BY {WINDOW_KEY}"

    function = logic.aggregate
    match logic.shape:
        case "ordered":
            return format_aggregate(f"CAST({function}(CAST(amount AS DOUBLE)) + SUM(1E0) AS BIGINT)")
        case "distinct":
            return format_aggregate(f"{function}(amount) + COUNT(DISTINCT id)")
        case "cascade":
            seconds = (
                f"SELECT group_key, window_time AS event_time, SUM(amount) AS amount FROM TUMBLE({table}, "
                f"DESCRIPTOR(event_time), INTERVAL '1' SECOND) GROUP BY {WINDOW_KEY}, window_time"
            )
            return format_aggregate(f"{function}(amount) + COUNT(*)", f"({seconds})")
        case "join" | "regular_join":
            same_start = " AND a.window_start = b.window_start" if logic.shape == "join" else ""
            return (
                "SELECT a.group_key, a.window_start, a.window_end, a.total + b.total AS total "
                f"FROM ({format_aggregate(f'{function}(amount)')}) a JOIN ({format_aggregate('COUNT(*)')}) b "
                f"ON a.group_key = b.group_key{same_start} AND a.window_end = b.window_end"
            )
        case "ranking":
            return (
                f"SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY {WINDOW_KEY} ORDER BY total) AS row_index "
                f"FROM ({format_aggregate(f'{function}(amount) + COUNT(*)')})) WHERE row_index <= 2"
            )
        case "session" if logic.get_session_gap_seconds():
            return format_sessions(logic, table)
    return format_aggregate(f"{function}(amount) + COUNT(*)")


def format_select(query: Query, source: str, condition: str) -> str:
    logic = query.logic
    key = f"MOD(id, {logic.key_count})"
    condition = f"MOD(id, 5) <> {logic.excluded_remainder}{condition}"
    if logic.window_seconds == 0:
        time = "CAST(event_time AS STRING)"
        return f"SELECT {query.version}, {key}, {time}, {time}, amount, padding FROM {source} WHERE {condition}"
    return (
        f"WITH selected AS (SELECT id, amount, event_time, {key} AS group_key, "
        f"id / {logic.window_seconds} AS window_index FROM {source} WHERE {condition}) "
        f"SELECT {query.version}, group_key, CAST(window_start AS STRING), CAST(window_end AS STRING), total, '' "
        f"FROM ({format_totals(logic, 'TABLE selected')})"
    )


def format_job(job: Job, brokers: str, skip_options: Mapping[str, str]) -> str:
    def get_kafka_options(topic: str, skip_prefix: str) -> dict[str, str]:
        options = {"connector": "kafka", "topic": topic, "properties.bootstrap.servers": brokers, "format": "json"}
        return options | {key: value for key, value in skip_options.items() if key.startswith(skip_prefix)}

    options = get_kafka_options(job.topic, "scan.") | {"scan.startup.mode": "earliest-offset"}
    statements = [
        f"CREATE TABLE events ({'unused STRING, ' if job.has_unused_column else ''}id INT, amount BIGINT, "
        "padding STRING, event_time TIMESTAMP(3), "
        f"WATERMARK FOR event_time AS event_time - INTERVAL '{job.watermark_delay_seconds}' SECOND) "
        f"WITH ({format_options(options | dict(job.source_options))})"
    ]
    source = "events /*+ OPTIONS('properties.client.id' = 'hinted') */" if job.has_hints else "events"
    sink_hint = " /*+ OPTIONS('sink.parallelism' = '1') */" if job.has_hints else ""
    inserts: list[str] = []
    for query in job.queries:
        name = query.table_name
        if query.destination.connector == "kafka":
            options = get_kafka_options(query.destination.name, "sink.") | {"properties.transaction.timeout.ms": "8000"}
        else:
            options = {"connector": "filesystem", "path": query.destination.name, "format": "json"}
        is_avro = query.destination.file_format == "avro"
        if is_avro:
            options |= {"format": "avro", "avro.codec": "null"}
        if query.destination.is_partitioned:
            options["sink.partition-commit.policy.kind"] = "success-file"
            options["sink.partition-commit.delay"] = "0 s"
        if query.destination.rolls_files:
            options["sink.rolling-policy.rollover-interval"] = "3 s" if is_avro else "700 ms"
        partitioning = "PARTITIONED BY (version) " if query.destination.is_partitioned else ""
        options |= dict(query.sink_options)
        statements.append(f"CREATE TABLE {name} ({SINK_COLUMNS}) {partitioning}WITH ({format_options(options)})")
        statements[-1] += f";\nCREATE TABLE {name}_twin LIKE {name}"
        key = f"MOD(id, {query.logic.key_count})"
        conditions = (
            {name: f" AND {key} = 0", f"{name}_twin": f" AND {key} > 0"} if query.logic.is_split else {name: ""}
        )
        if query.is_active:
            inserts += [
                f"INSERT INTO {table}{sink_hint} {format_select(query, source, text)}"
                for table, text in conditions.items()
            ]
    if job.has_reversed_tables:
        statements.reverse()
    if job.has_dropped_table:
        statements[:0] = ["CREATE TABLE events (id INT) WITH ('connector' = 'blackhole')", "DROP TABLE events"]
    statements += reversed(inserts) if job.has_reversed_inserts else inserts
    return "".join(f"{statement};\n" for statement in statements)
