"""Draws jobs and edits of them."""

import itertools
import random
from dataclasses import dataclass, replace
from typing import Literal, get_args

from .job import Destination, Job, Logic, Query, Shape

# "spill" adds queries that share operators, and memory limits. "avro" adds rolling Avro sinks. Each favours its edits.
# "cluster" takes one of the others, and edits the job while it runs. "branches" has a job of its own.
Profile = Literal["basic", "spill", "avro", "declarations", "cluster", "branches"]
MAX_WATERMARK_DELAY_SECONDS = 3
SHARED_SHAPES: list[Shape] = ["ordered", "session"]
EDIT_KINDS = [
    "unused column",
    "watermark",
    "source option",
    "sink option",
    "projection",
    "sink name",
    "destination",
    "remove or add again",
    "add",
    "logic",
    "logic",
]
PROFILE_EDIT_KINDS: dict[Profile, list[str]] = {
    "basic": [],
    "spill": ["query order", "query order", "remove or add again", "add"] * 3,
    "avro": ["codec", "codec", "destination", "remove or add again"] * 3,
    "declarations": ["declaration order", "dropped table", "hints", "sink name swap", "query order"] * 3,
}
SOURCE_OPTIONS = [
    ("scan.bounded.mode", "latest-offset"),
    ("scan.startup.mode", "latest-offset"),
    ("scan.fetch-interval", "20 ms"),
    ("properties.client.id", "edited"),
    ("json.fail-on-missing-field", "false"),
]
SINK_OPTIONS = {
    "filesystem": [("format", "csv"), ("sink.parallelism", "3")],
    "kafka": [
        ("format", "csv"),
        ("sink.transactional-id-prefix", "edited"),
        ("sink.partitioner", "fixed"),
        ("properties.compression.type", "lz4"),
        ("topic", "missing-topic"),  # The change fails after it is admitted.
    ],
}


@dataclass(frozen=True)
class Edit:
    kind: str
    job: Job
    restarted_table: str | None = None  # The sink whose gap Lockstep must announce.


class JobGenerator:
    def __init__(self, generator: random.Random, name_prefix: str, has_plain_files: bool, profile: Profile) -> None:
        self._profile = profile
        self._has_plain_files = has_plain_files
        self._generator = generator
        self._name_prefix = name_prefix
        self._numbers = itertools.count(1)
        self._shared_logic: Logic | None = None
        if profile == "spill":
            shape = generator.choice(SHARED_SHAPES)
            self._shared_logic = replace(self._draw_logic(), window_seconds=20, slide_seconds=20, shape=shape)

    def draw_job(self) -> Job:
        return Job(f"{self._name_prefix}-in", tuple(self._draw_query() for _ in range(self._generator.randint(1, 3))))

    def draw_edit(self, job: Job, event_count: int) -> Edit:
        """The job has read at most `event_count` events."""
        generator = self._generator
        index = generator.randrange(len(job.queries))
        query = job.queries[index]

        def keep_state(kind: str, edited: Query) -> Edit:
            return Edit(kind, replace(job, queries=(*job.queries[:index], edited, *job.queries[index + 1 :])))

        def restart(kind: str, edited: Query) -> Edit:
            first_second = event_count + MAX_WATERMARK_DELAY_SECONDS + edited.logic.get_session_gap_seconds()
            edited = replace(edited, version=next(self._numbers), first_required_second=first_second)
            is_running = edited.is_active or query.is_active
            return replace(keep_state(kind, edited), restarted_table=edited.table_name if is_running else None)

        match generator.choice(EDIT_KINDS + PROFILE_EDIT_KINDS[self._profile]):
            case "unused column":
                return Edit("unused column", replace(job, has_unused_column=not job.has_unused_column))
            case "watermark":
                delay_seconds = generator.randint(1, MAX_WATERMARK_DELAY_SECONDS)
                return Edit("watermark", replace(job, watermark_delay_seconds=delay_seconds))
            case "source option":
                return Edit("source option", replace(job, source_options=(generator.choice(SOURCE_OPTIONS),)))
            case "sink option":
                option = generator.choice(
                    SINK_OPTIONS[query.destination.connector] if query.is_active else [("sink.parallelism", "2")]
                )
                return keep_state("sink option", replace(query, sink_options=(option,)))
            case "projection":
                return keep_state("projection", replace(query, version=next(self._numbers)))
            case "sink name":
                return keep_state("sink name", replace(query, table_name=f"sink_{next(self._numbers)}"))
            case "destination":
                edit = restart("destination", replace(query, destination=self._draw_destination(), sink_options=()))
                return replace(edit, restarted_table=None)
            case "remove or add again":
                return restart("remove or add again", replace(query, is_active=not query.is_active))
            case "add":
                index = len(job.queries)
                return restart("add", self._draw_query())
            case "query order":
                return Edit("query order", replace(job, has_reversed_inserts=not job.has_reversed_inserts))
            case "declaration order":
                return Edit("declaration order", replace(job, has_reversed_tables=not job.has_reversed_tables))
            case "dropped table":
                return Edit("dropped table", replace(job, has_dropped_table=not job.has_dropped_table))
            case "hints":
                return Edit("hints", replace(job, has_hints=not job.has_hints))
            case "sink name swap" if len(job.queries) > 1:
                queries = list(job.queries)
                queries[index] = replace(query, table_name=queries[index - 1].table_name)
                queries[index - 1] = replace(queries[index - 1], table_name=query.table_name)
                return Edit("sink name swap", replace(job, queries=tuple(queries)))
            case "codec" if query.destination.file_format == "avro":
                options = () if query.sink_options else (("avro.codec", "deflate"),)
                return keep_state("codec", replace(query, sink_options=options))
            case _:
                return restart("logic", replace(query, logic=self._edit_logic(query.logic)))

    def _edit_logic(self, logic: Logic) -> Logic:
        other = self._draw_logic()
        return self._generator.choice(
            [
                other,
                replace(logic, window_seconds=other.window_seconds, slide_seconds=other.slide_seconds),
                replace(logic, shape=other.shape),
                replace(logic, key_count=other.key_count),
                replace(logic, aggregate=other.aggregate),
                replace(logic, excluded_remainder=other.excluded_remainder),
            ]
        )

    def _draw_logic(self) -> Logic:
        generator = self._generator
        window_seconds, slide_seconds = generator.choice([(0, 0), (4, 4), (10, 10), (6, 3), (8, 2)])
        logic = Logic(
            window_seconds,
            slide_seconds,
            key_count=generator.randint(2, 3),
            aggregate="SUM" if generator.random() < 0.7 else "MAX",
            excluded_remainder=generator.randrange(5),
            is_split=generator.random() < 0.2,
            shape=generator.choice(get_args(Shape)),
        )
        if self._shared_logic is None or generator.random() < 0.2:
            return logic
        # Sessions and order-sensitive aggregates with one key share an operator, whatever their filters are.
        return replace(
            self._shared_logic,
            aggregate=logic.aggregate,
            excluded_remainder=logic.excluded_remainder,
            is_split=logic.is_split,
        )

    def _draw_destination(self) -> Destination:
        name = f"{self._name_prefix}-out-{next(self._numbers)}"
        if self._profile == "avro" and self._generator.random() < 0.8:
            has_options = not self._has_plain_files
            is_partitioned = has_options and self._generator.random() < 0.2
            return Destination(
                "filesystem", name, is_partitioned, has_options and self._generator.random() < 0.8, "avro"
            )
        if self._generator.random() < 0.45:
            return Destination("kafka", name)
        if self._has_plain_files:
            return Destination("filesystem", name)
        return Destination("filesystem", name, self._generator.random() < 0.3, self._generator.random() < 0.4)

    def _draw_query(self) -> Query:
        version = next(self._numbers)
        return Query(version, self._draw_logic(), self._draw_destination(), f"sink_{version}")
