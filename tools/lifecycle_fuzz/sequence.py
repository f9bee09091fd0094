"""Runs one seeded sequence of life-cycle steps, as an operator who follows Lockstep's messages."""

import collections
import dataclasses
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from kafka_driver import KafkaDriver, Message

from .checker import (
    PARTITION_COUNT,
    Event,
    Row,
    Snapshot,
    ViolationError,
    check_completeness,
    check_progress,
    check_rows,
    find_missing_rows,
)
from .edits import JobGenerator, Profile
from .endpoints import MAX_MESSAGE_BYTES, encode_event, read_destination, read_rows_below
from .job import Destination, Job, Query, format_job
from .job_process import JobProcess

SKIP_ADVICE = re.compile(r"add '([^']+)' to the option '([\w.-]+)'")
HANDOVER_REFUSAL = re.compile("is retired|has not been stopped|has not drained")
# The fuzzer's state is small, so only these limits make it spill. The last does not.
MEMORY_LIMITS = ["4KiB", "16KiB", "16KiB", "1GiB"]
JOB_ARGUMENTS = ["--allow-changes", "--checkpoint-interval", "100ms"]
STEP_WEIGHTS = {
    "edit": 8,
    "restart": 2,
    "savepoint": 2,
    "restore": 4,
    "pause": 1,
    "takeover": 1,
    "poison": 1,
    "handover": 3,
}


@dataclasses.dataclass(frozen=True)
class Settings:
    binary: Path
    brokers: str
    step_count: int
    step_kinds: list[str]
    timeout_seconds: float
    has_plain_files: bool
    profiles: list[Profile]  # The seeds take them in turn.


@dataclasses.dataclass
class Store:
    arguments: list[str]
    job: Job  # Of its last checkpoint.
    is_retired: bool = False  # Or a refused successor.


class LifecycleSequence:
    """The job is running between steps."""

    def __init__(self, settings: Settings, driver: KafkaDriver, directory: Path, seed: int, profile: Profile) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._settings, self._driver, self._directory = settings, driver, directory
        self._random = random.Random(seed)
        self._profile = profile
        self._generator = JobGenerator(self._random, f"seed-{seed}", settings.has_plain_files, self._profile)
        self._store = Store(["--store", "store-0"], self._generator.draw_job())
        self._stores = [self._store]
        self._events: list[Event] = []
        self._versions: dict[Destination, dict[int, Query]] = collections.defaultdict(dict)
        self._snapshots: dict[Destination, list[Snapshot]] = {}
        self._skipped_ids: dict[str, list[str]] = collections.defaultdict(list)  # By option.
        self._processes: list[JobProcess] = []
        self._started_job = self._store.job
        self._first_tried_process_index = 0
        self._node_count = 1
        self._memory_arguments: list[str] = []
        self.topics = {self._store.job.topic}

    def run_steps(self) -> None:
        steps = {
            "edit": self._edit_job,
            "restart": self._restart_job,
            "savepoint": self._create_savepoint,
            "restore": self._switch_store,
            "handover": self._hand_over_job,
            "pause": self._pause_node,
            "takeover": self._replace_paused_job,
            "poison": self._send_poison_record,
        }
        kinds = self._settings.step_kinds
        self._driver.create_topic(self._store.job.topic, PARTITION_COUNT)
        try:
            self._send_events()
            self._resume_job()
            for kind in self._random.choices(
                kinds, [STEP_WEIGHTS[kind] for kind in kinds], k=self._settings.step_count
            ):
                self._send_events()
                if self._random.random() < 0.4:
                    self._wait_for_output()
                else:
                    time.sleep(self._random.uniform(0, 0.4))
                self._record_step(kind)
                steps[kind]()
            self._send_events(20)
            self._wait_for_output()
            self._stop_job()
            self._check_destinations()
        finally:
            for process in self._processes:
                process.kill_all_nodes()
        self.counts["rows checked"] += sum(len(snapshots[-1].rows) for snapshots in self._snapshots.values())

    def _edit_job(self) -> None:
        can_drain = self._prepare_edit()
        previous_job = self._store.job
        edit = self._generator.draw_edit(previous_job, len(self._events))
        is_accepted = self._try_job(edit.job)
        self._record_step(f"edit {'accepted' if is_accepted else 'refused'}: {edit.kind}")
        log = self._read_submission_log()
        if not is_accepted:
            if can_drain and "stop it first" in log:
                raise ViolationError("edit refused after a clean stop", log[-500:])
            return self._resume_job()
        # A sink's name can end with the digest of its hint, and with its table id if an earlier table has that name.
        announcement_pattern = rf"'{edit.restarted_table}(_[0-9a-f]{{16}})?(_\d+)*' is (?!unchanged)"
        if edit.restarted_table and not re.search(announcement_pattern, log):
            raise ViolationError("unannounced change", f"{edit.kind} of {edit.restarted_table}")
        for destination in previous_job.get_destinations() - edit.job.get_destinations():
            if path := next((self._directory / destination.name).glob("_pending/**/part-*"), None):
                raise ViolationError("abandoned output", f"{edit.kind} left {path.relative_to(self._directory)}")

    def _prepare_edit(self) -> bool:
        """Returns whether the edit must not be refused for want of a clean stop."""
        self._end_job()
        return self._processes[-1].get_exit_status() == 0

    def _read_submission_log(self) -> str:
        """Returns the output of the last `_try_job`."""
        return "".join(process.read_log() for process in self._processes[self._first_tried_process_index :])

    def _restart_job(self) -> None:
        self._end_job()
        self._resume_job()

    def _create_savepoint(self) -> None:
        index = len(self._stores)
        is_stopped = self._random.random() < 0.5
        if is_stopped:
            self._end_job()
        command = [str(self._settings.binary), "savepoint", "create", f"savepoint-{index}", *self._store.arguments[:2]]
        result = subprocess.run(command, cwd=self._directory, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            arguments = ["--store", f"store-{index}", "--from-savepoint", f"savepoint-{index}"]
            self._stores.append(Store(arguments, self._store.job))
        elif is_stopped or "stop it first" not in result.stderr:
            raise ViolationError("failed savepoint", result.stderr)
        if is_stopped:
            self._resume_job()

    def _switch_store(self) -> None:
        """Restores a savepoint, or returns to a store that ran earlier."""
        if sum(not store.is_retired for store in self._stores) == 1:
            self._create_savepoint()
        self._end_job()
        previous_store = self._store
        self._store = self._random.choice(
            [store for store in self._stores if store is not previous_store and not store.is_retired]
            or [previous_store]
        )
        is_accepted = self._try_job(self._store.job)
        self._record_step(f"restore {'accepted' if is_accepted else 'refused'}")
        if not is_accepted:
            if "would repeat rows" not in self._processes[-1].read_log():
                raise self._describe_exit()
            self._store = previous_store
            self._resume_job()

    def _hand_over_job(self) -> None:
        """Starts two successors at once and kills them at any point. Exactly one of them must be able to continue."""
        self._end_job()
        has_stopped_cleanly = self._processes[-1].get_exit_status() == 0
        predecessor = self._store
        successors = [
            Store(["--store", f"store-{index}", "--predecessor", predecessor.arguments[1]], predecessor.job)
            for index in range(len(self._stores), len(self._stores) + 2)
        ]
        self._stores += successors
        for store in successors:
            self._store = store
            self._start_process(store.job)
        time.sleep(self._random.uniform(0, 0.15))
        for process in self._processes[-2:]:
            process.kill_all_nodes()

        accepted_stores = []
        for store in [*self._random.sample(successors, 2), predecessor]:
            self._store = store
            store.is_retired = not self._try_job(store.job)
            if not store.is_retired:
                accepted_stores.append(store)
                self._end_job()
            elif not HANDOVER_REFUSAL.search(self._processes[-1].read_log()):
                raise self._describe_exit()
        if len(accepted_stores) != 1 or (has_stopped_cleanly and accepted_stores[0] is predecessor):
            raise ViolationError("wrong handover", f"the job runs in {[store.arguments for store in accepted_stores]}")
        self._store = accepted_stores[0]
        self._record_step(f"handover {'refused' if self._store is predecessor else 'accepted'}")
        self._resume_job()

    def _pause_node(self) -> None:
        self._processes[-1].signal_node(self._random.randrange(6), signal.SIGSTOP)
        self._send_events()
        time.sleep(self._random.uniform(0, 3))
        self._processes[-1].signal_all_nodes(signal.SIGCONT)

    def _replace_paused_job(self) -> None:
        stale_process = self._processes[-1]
        stale_process.signal_all_nodes(signal.SIGSTOP)
        self._resume_job()
        self._send_events()
        time.sleep(self._random.uniform(0, 0.5))
        stale_process.signal_all_nodes(signal.SIGCONT)

    def _send_poison_record(self) -> None:
        value = self._random.choice(['{"id": ', '{"id": 1, "amount": "text"}', None])
        if value is None:
            self._send_events(1, is_oversized=True)
        else:
            self._driver.produce(self._store.job.topic, [Message(value, self._random.randrange(PARTITION_COUNT))])

    def _send_events(self, count: int | None = None, is_oversized: bool = False) -> None:
        events = [
            Event(self._random.getrandbits(40), is_oversized) for _ in range(count or self._random.randint(2, 15))
        ]
        messages = [encode_event(id_, event) for id_, event in enumerate(events, len(self._events))]
        self._events += events
        self._driver.produce(self._store.job.topic, messages)

    def _draw_node_options(self) -> None:
        self._node_count = self._random.choice([1, 1, 2, 3])
        if self._profile == "spill":
            self._memory_arguments = ["--memory-limit", self._random.choice(MEMORY_LIMITS)]

    def _write_job(self, job: Job, sql_path: Path) -> None:
        for query in job.queries:
            if query.destination.connector == "kafka" and query.destination.name not in self.topics:
                self.topics |= {query.destination.name, f"_lockstep.{query.destination.name}"}
                self._driver.create_topic(query.destination.name, 2, {"max.message.bytes": MAX_MESSAGE_BYTES})
        skip_options = {key: ";".join(ids) for key, ids in self._skipped_ids.items()}
        sql_path.write_text(format_job(job, self._settings.brokers, skip_options))

    def _start_process(self, job: Job) -> None:
        sql_path = self._directory / f"run-{len(self._processes):02}.sql"
        self._write_job(job, sql_path)
        self._started_job = job
        self._start_nodes(["run", sql_path.name, *JOB_ARGUMENTS])

    def _start_nodes(self, command: list[str]) -> None:
        log_path = self._directory / f"run-{len(self._processes):02}.log"
        arguments = command + self._store.arguments + self._memory_arguments
        self._processes.append(JobProcess(self._settings.binary, log_path, arguments, self._node_count))

    def _try_job(self, job: Job) -> bool:
        """Returns whether `job` has saved a checkpoint in the current store."""
        self._first_tried_process_index = len(self._processes)
        self._draw_node_options()
        if self._random.random() < 0.15:
            self._start_process(job)
            time.sleep(self._random.uniform(0, 0.2))
            self._processes[-1].kill_all_nodes()
        first_process_index = len(self._processes)
        self._start_process(job)
        self._wait_until(lambda: not self._keep_running() or self._processes[-1].has_saved_checkpoint(), "a checkpoint")
        if not any(process.has_saved_checkpoint() for process in self._processes[first_process_index:]):
            if (
                self._processes[-1].get_exit_status() not in (2, 3)
                or "internal error" in self._processes[-1].read_log()
            ):
                raise self._describe_exit()
            return False
        self._record_job(job)
        return True

    def _record_job(self, job: Job) -> None:
        self._store.job = job
        for query in job.queries:
            if query.is_active:
                self._versions[query.destination][query.version] = query

    def _resume_job(self) -> None:
        if not self._try_job(self._store.job):
            raise self._describe_exit()

    def _keep_running(self) -> bool:
        """Restarts a failed job with the skip that its error names. Returns False if it has ended otherwise."""
        if self._processes[-1].get_exit_status() is None:
            return True
        advice = SKIP_ADVICE.search(self._processes[-1].read_log())
        if not advice or advice[1] in self._skipped_ids.get(advice[2], []):
            return False
        self._record_step(f"skip with {advice[2]}")
        self._skipped_ids[advice[2]].append(advice[1])
        self._start_process(self._started_job)
        return True

    def _end_job(self) -> None:
        if self._random.random() < 0.35:
            self._record_step("kill")
            self._processes[-1].kill_all_nodes()
        else:
            self._stop_job()

    def _stop_job(self) -> None:
        self._record_step("stop")
        process = self._processes[-1]
        # A process that has only just restarted has no signal handler yet.
        self._wait_until(
            lambda: process.get_exit_status() is not None or process.has_saved_checkpoint(), "a checkpoint"
        )
        process.request_stop()
        self._wait_until(lambda: process.get_exit_status() is not None, "the job to stop")
        if process.get_exit_status() != 0 and not SKIP_ADVICE.search(process.read_log()):
            raise self._describe_exit()

    def _list_emitting_queries(self) -> list[Query]:
        return list(self._store.job.queries)

    def _wait_for_output(self) -> None:
        for query in self._list_emitting_queries():
            deadline = time.monotonic() + self._settings.timeout_seconds
            while query.is_active and (
                rows := find_missing_rows(query, self._read_rows(query.destination), self._events)
            ):
                if not self._keep_running():
                    self._check_destinations()
                    raise self._describe_exit()
                if time.monotonic() > deadline:
                    raise ViolationError("missing row", f"{len(rows)} rows of {query}, such as {rows[0]}")
                time.sleep(0.25)

    def _read_rows(self, destination: Destination) -> list[Row]:
        snapshot = read_destination(self._driver, self._directory, destination)
        check_rows(snapshot.rows, self._versions[destination], self._events)
        try:
            check_completeness(snapshot, self._versions[destination], self._events)
        except ViolationError:
            if not snapshot.high_watermarks:
                raise
            # A marker covers the rows below the high watermarks. Waiting for them at every read would let the
            # transaction of each killed process time out before the restart.
            positions = read_rows_below(self._driver, destination.name, snapshot.high_watermarks)
            rows = [row for row, _ in positions]
            check_completeness(snapshot._replace(rows=rows), self._versions[destination], self._events)
            check_rows(rows, self._versions[destination], self._events)
            snapshot = snapshot._replace(
                rows=sorted({*snapshot.rows, *rows}), positions={**snapshot.positions, **dict(positions)}
            )
            self.counts["reads behind an open transaction"] += 1
        snapshots = self._snapshots.setdefault(destination, [])
        snapshots.append(snapshot)
        check_progress(snapshots, self._versions[destination])
        return snapshot.rows

    def _check_destinations(self) -> None:
        for destination in self._versions:
            self._read_rows(destination)

    def _wait_until(self, condition: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + self._settings.timeout_seconds
        while not condition():
            if time.monotonic() > deadline:
                raise ViolationError("timeout", f"waited {self._settings.timeout_seconds} s for {description}")
            time.sleep(0.02)

    def _describe_exit(self) -> ViolationError:
        process = self._processes[-1]
        return ViolationError("job cannot continue", f"status {process.get_exit_status()}: {process.read_log()[-500:]}")

    def _record_step(self, description: str) -> None:
        self.counts[description] += 1
        with (self._directory / "steps.log").open("a") as log:
            position = f"run {len(self._processes) - 1}, {self._store.arguments[1]}, {len(self._events)} events"
            print(f"{position}: {description}", file=log)
