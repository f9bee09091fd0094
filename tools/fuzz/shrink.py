"""Reduces a job while it still shows a difference."""

import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import TypeVar

from .job import Job, Override, PartitionEntry

Item = TypeVar("Item")


class Shrinker:
    """Tries candidates with `shows_difference` until none is smaller or `timeout` seconds have passed."""

    def __init__(
        self, job: Job, shows_difference: Callable[[Job], bool], timeout: float, keeps_overrides: bool
    ) -> None:
        self.keeps_overrides = keeps_overrides
        self.job = job
        self.shows_difference = shows_difference
        self.deadline = time.monotonic() + timeout

    def shrink_items(self, items: Sequence[Item], build_job: Callable[[tuple[Item, ...]], Job], min_count: int) -> None:
        """Removes halves of `items`, then quarters, and so on. `build_job` returns the job with the given items."""
        remaining = tuple(items)
        chunk_size = len(remaining)
        while chunk_size > 0:
            begin = 0
            while begin < len(remaining) and time.monotonic() < self.deadline:
                candidate = remaining[:begin] + remaining[begin + chunk_size :]
                if len(candidate) >= min_count and self.shows_difference(job := build_job(candidate)):
                    self.job, remaining = job, candidate
                else:
                    begin += chunk_size
            chunk_size = 0 if chunk_size == 1 else (min(chunk_size, len(remaining)) + 1) // 2

    def shrink_outputs(self, index: int) -> None:
        before, (query, *after) = self.job.queries[:index], self.job.queries[index:]
        self.shrink_items(
            query.outputs,
            lambda outputs: replace(self.job, queries=(*before, replace(query, outputs=outputs), *after)),
            min_count=1,
        )

    def shrink_records(self) -> None:
        tables = self.job.list_used_tables()

        entries = [(t.name, index, entry) for t in tables for index, part in enumerate(t.partitions) for entry in part]
        fixed_numbers = {
            n for n, (_, _, entry) in enumerate(entries) if self.keeps_overrides and isinstance(entry, Override)
        }

        def build_job(numbers: Sequence[int]) -> Job:
            partitions: dict[str, list[list[PartitionEntry]]] = {t.name: [[] for _ in t.partitions] for t in tables}
            for name, index, entry in (entries[number] for number in sorted(fixed_numbers.union(numbers))):
                partitions[name][index].append(entry)
            shrunk_tables = (replace(t, partitions=tuple(map(tuple, partitions[t.name]))) for t in tables)
            return replace(self.job, tables=tuple(shrunk_tables))

        self.shrink_items([n for n in range(len(entries)) if n not in fixed_numbers], build_job, min_count=0)

    def shrink_job(self) -> Job:
        self.shrink_items(self.job.queries, lambda queries: replace(self.job, queries=queries), min_count=1)
        for index in range(len(self.job.queries)):
            self.shrink_outputs(index)
        self.shrink_records()
        return self.job
