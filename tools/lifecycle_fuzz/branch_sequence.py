"""Runs one seeded sequence of deletions, rollbacks, trials and handovers, which reuse a job's name and its store."""

import collections
import dataclasses
import itertools
import json
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from kafka_driver import KafkaDriver
from postgres_server import PostgresDatabase

from .branch_job import BranchJob, Record, compute_sink_offsets, compute_totals, encode_record, format_branch_job
from .checker import ViolationError
from .job_process import JobProcess
from .sequence import Settings

BACKLOG_RECORD_COUNT = 3000
# The first limits flush the backlog's keys to runs.
MEMORY_LIMITS = ["1MiB", "2MiB", "1GiB"]
CHECKPOINT_INTERVALS = ["20ms", "100ms", "300ms"]  # So the branches reuse checkpoint ids for other records.
TTL_HOURS = [(), (1, 24), (24, 1), (1, 24, 48)]
REFUSED_STATUS = 2


class Position(NamedTuple):
    """Of a stopped job."""

    record_count: int
    late_row_count: int


class Savepoint(NamedTuple):
    path: str
    job: BranchJob
    record_count: int


class BranchSequence:
    """Between steps, the job is running on a standing cluster."""

    def __init__(
        self, settings: Settings, driver: KafkaDriver, database: PostgresDatabase, directory: Path, seed: int
    ) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._settings, self._driver, self._directory = settings, driver, directory
        self._database = database
        self._random = random.Random(seed)
        self._job = BranchJob(
            f"seed-{seed}",
            deduplication_ttl_hours=self._random.choice(TTL_HOURS),
            join_ttl_hours=self._random.choice(TTL_HOURS),
            totals_connector=self._random.choice(["upsert-kafka", "upsert-kafka", "jdbc", None]),
            has_shared_marker_topic=self._random.random() < 0.5,
        )
        self._memory_limit = self._random.choice(MEMORY_LIMITS)
        self._ids = itertools.count(1)
        self._store = "store-0"
        self._clusters: dict[str, JobProcess] = {}  # By store.
        self._records: list[Record] = []
        self._savepoints: list[Savepoint] = []  # Of the current store.
        self._store_start = Position(0, 0)  # The store has the audit trail from here on.
        self._table_generations: set[int] = set()
        self.topics = {self._job.topic}

    def run_steps(self) -> None:
        steps = {
            "kill": self._kill_cluster,
            "restore after delete": self._restore_deleted_job,
            "rollback": self._roll_back_job,
            "handover after a trial": self._hand_over_after_trial,
            "key edit": self._reorder_key,
        }
        self._driver.create_topic(self._job.topic, 1)
        try:
            self._send_records([Record(key, is_backlog=True) for key in range(BACKLOG_RECORD_COUNT)])
            self._start_cluster(self._store)
            self._submit_job(self._store, self._job)
            for kind in self._random.choices(list(steps), k=self._settings.step_count // 2):
                self._record_step(kind)
                steps[kind]()
                self._run_jobs({self._store: self._job})
            self._stop_job()
        finally:
            for cluster in self._clusters.values():
                cluster.kill_all_nodes()

    def _kill_cluster(self) -> None:
        self._send_live_records()
        time.sleep(self._random.uniform(0, 0.3))
        self._clusters[self._store].kill_all_nodes()
        self._start_cluster(self._store)

    def _restore_deleted_job(self) -> None:
        savepoint = self._create_savepoint()
        self._run_client(self._store, "delete", "job")
        self._submit_job(self._store, self._job, "--from-savepoint", savepoint.path)

    def _roll_back_job(self) -> None:
        self._create_savepoint()
        self._submit_job(self._store, self._job)
        self._run_jobs({self._store: self._job})
        self._stop_job()
        self._run_client(self._store, "delete", "job")
        savepoint = self._random.choice(self._savepoints)
        self._job = self._move_sinks(savepoint.job, savepoint.record_count)
        self._submit_job(self._store, self._job, "--from-savepoint", savepoint.path, "--allow-changes")

    def _hand_over_after_trial(self) -> None:
        new_store = f"store-{next(self._ids)}"
        self._start_cluster(new_store)
        position = self._stop_job()
        trial = self._move_sinks(self._job, position.record_count)
        self._submit_job(new_store, trial, "--predecessor", self._store, "--trial", "--allow-changes")
        if self._random.random() < 0.5:
            self._submit_job(self._store, self._job)
            self._run_jobs({self._store: self._job, new_store: trial})
            position = self._stop_job()
        else:
            self._run_jobs({new_store: trial})
        self._run_client(new_store, "stop", "job")
        self._run_client(new_store, "delete", "job")
        self._submit_job(new_store, self._job, "--predecessor", self._store)
        if self._try_client(self._store, "delete", "job").returncode != REFUSED_STATUS:
            raise ViolationError("wrong handover", f"the deletion of the retired job of {self._store} was not refused")
        self._clusters.pop(self._store).kill_all_nodes()
        self._store, self._store_start, self._savepoints = new_store, position, []

    def _reorder_key(self) -> None:
        """The edit may be refused. Either way, the sink must keep one current row for each key."""
        self._stop_job()
        edited_job = dataclasses.replace(self._job, key_columns=self._job.key_columns[::-1])
        if (
            self._try_client(
                self._store, "submit", self._write_job(edited_job), "--dry-run", "--name", "job"
            ).returncode
            == 0
        ):
            self._job = edited_job
        self._submit_job(self._store, self._job, "--allow-changes")

    def _create_savepoint(self) -> Savepoint:
        savepoint = Savepoint(f"savepoint-{next(self._ids)}", self._job, self._stop_job().record_count)
        self._run_client(self._store, "savepoint", "create", savepoint.path)
        self._savepoints.append(savepoint)
        return savepoint

    def _move_sinks(self, job: BranchJob, first_offset: int) -> BranchJob:
        return dataclasses.replace(job, generation=next(self._ids), first_offset=first_offset)

    def _send_live_records(self) -> None:
        keys = self._random.sample(range(2 * BACKLOG_RECORD_COUNT), self._random.randint(15, 60))
        straggler_count = self._random.randint(0, 3)
        self._send_records([Record(key, False, index < straggler_count) for index, key in enumerate(keys)])

    def _send_records(self, records: list[Record]) -> None:
        wall_time_ms = time.time_ns() // 1_000_000
        messages = [encode_record(*item, wall_time_ms) for item in enumerate(records, len(self._records))]
        self._driver.produce(self._job.topic, messages)
        self._records += records

    def _run_jobs(self, jobs: dict[str, BranchJob]) -> None:
        """`jobs` are by store."""
        for _ in range(self._random.randint(1, 3)):
            self._send_live_records()
            for store, job in jobs.items():
                self._wait_for_output(store, job)

    def _wait_for_output(self, store: str, job: BranchJob) -> None:
        def has_output() -> bool:
            if (status := self._get_status(store)).get("state") == "failed":
                raise ViolationError("job cannot continue", status["error"])
            return len(self._read_offsets(job, "offsets")) >= len(self._records) - job.first_offset

        self._wait_until(has_output, f"the output of {job}")
        # The sinks publish independently, so another one may lag.
        try:
            self._wait_until(lambda: not self._find_wrong_sink(job), "the other sinks")
        except ViolationError as error:
            raise ViolationError("wrong sink", f"expected {self._find_wrong_sink(job)}") from error

    def _find_wrong_sink(self, job: BranchJob) -> str:
        """Returns an empty string if the sinks have exactly the rows of all records."""
        for name, expected_offsets in compute_sink_offsets(job, self._records).items():
            if (offsets := self._read_offsets(job, name)) != expected_offsets:
                return f"the {len(expected_offsets)} rows of {job.get_sink_path(name)}, which has {len(offsets)}"
        expected_rows = compute_totals(len(self._records))
        if job.totals_connector and (rows := self._read_totals(job)) != expected_rows:
            return f"the {len(expected_rows)} current rows of {job.get_totals_topic()}, which has {len(rows)} keys"
        return ""

    def _read_totals(self, job: BranchJob) -> list[tuple[int, ...]]:
        if job.totals_connector == "jdbc":
            lines = self._database.execute_sql(
                f"SELECT concat_ws(' ', group_key, slot, total) FROM {job.get_totals_table()}"
            )
            return sorted(tuple(map(int, line.split())) for line in lines)
        values = {message.key: message.value for message in self._driver.consume(job.get_totals_topic())}
        return sorted(tuple(json.loads(value or "{}").values()) for value in values.values())

    def _read_offsets(self, job: BranchJob, table_name: str) -> list[int]:
        paths = (self._directory / job.get_sink_path(table_name)).glob("part-*")
        return sorted(int(line) for path in paths for line in path.read_text().split())

    def _stop_job(self) -> Position:
        """Stops it after all records, and checks its audit trail."""
        self._wait_for_output(self._store, self._job)
        self._wait_until(lambda: self._try_client(self._store, "stop", "job").returncode == 0, "the job to stop")
        status = json.loads(self._run_client(self._store, "status", "job", "--json"))
        position = Position(len(self._records), status["late_rows"])
        lines = self._run_client(self._store, "audit", self._write_job(self._job), "--records").splitlines()
        offsets = [entry["offset"] for entry in map(json.loads, lines) if entry["kind"] == "late"]
        late_row_count = position.late_row_count - self._store_start.late_row_count
        listed_count = sum(offset >= self._store_start.record_count for offset in offsets)
        if listed_count != late_row_count or not all(self._records[offset].is_straggler for offset in offsets):
            raise ViolationError(
                "wrong audit trail", f"{late_row_count} late rows since {self._store_start}: {offsets}"
            )
        self.counts["late records checked"] += listed_count
        return position

    def _start_cluster(self, store: str) -> None:
        arguments = ["cluster", "start", "--store", store, "--memory-limit", self._memory_limit]
        log_path = self._directory / f"cluster-{next(self._ids):02}.log"
        self._clusters[store] = JobProcess(
            self._settings.binary, log_path, arguments, self._random.choice([1, 1, 2, 3])
        )
        self._wait_until(lambda: self._try_client(store, "status").returncode == 0, f"the leader of {store}")

    def _write_job(self, job: BranchJob) -> str:
        if job.totals_connector == "jdbc" and job.generation not in self._table_generations:
            self._table_generations.add(job.generation)
            columns = "group_key bigint, slot bigint, total bigint, PRIMARY KEY (group_key, slot)"
            self._database.execute_sql(f"CREATE TABLE {job.get_totals_table()} ({columns})")
        elif job.totals_connector == "upsert-kafka" and job.get_totals_topic() not in self.topics:
            self.topics |= {job.get_totals_topic(), job.get_marker_topic()}
            self._driver.create_topic(job.get_totals_topic(), 2)
        path = self._directory / f"job-{next(self._ids):02}.sql"
        path.write_text(format_branch_job(job, self._settings.brokers, self._database))
        return path.name

    def _submit_job(self, store: str, job: BranchJob, *options: str) -> None:
        interval = self._random.choice(CHECKPOINT_INTERVALS)
        self._run_client(
            store, "submit", self._write_job(job), "--name", "job", "--checkpoint-interval", interval, *options
        )

    def _get_status(self, store: str) -> Any:
        """Returns an empty object while the cluster has no leader."""
        return json.loads(self._try_client(store, "status", "job", "--json").stdout or "{}")

    def _try_client(self, store: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self._settings.binary), *arguments, "--store", store]
        return subprocess.run(command, cwd=self._directory, capture_output=True, text=True, check=False)

    def _run_client(self, store: str, *arguments: str) -> str:
        result = self._try_client(store, *arguments)
        if result.returncode != 0:
            raise ViolationError("job cannot continue", f"{arguments} in {store}: {result.stderr[-500:]}")
        return result.stdout

    def _wait_until(self, condition: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + self._settings.timeout_seconds
        while not condition():
            if time.monotonic() > deadline:
                raise ViolationError("timeout", f"waited for {description}")
            time.sleep(0.1)

    def _record_step(self, description: str) -> None:
        self.counts[description] += 1
        with (self._directory / "steps.log").open("a") as log:
            print(f"{self._store}, {len(self._records)} records: {description}", file=log)
