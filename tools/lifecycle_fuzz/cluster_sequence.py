"""Runs one seeded sequence on a standing cluster, where edits apply to the running job."""

import dataclasses
import datetime
import json
import random
import re
import signal
import subprocess
import threading
from pathlib import Path
from typing import Any

from kafka_driver import KafkaDriver

from .checker import ViolationError, check_disjoint_rows
from .edits import PROFILE_EDIT_KINDS
from .endpoints import START_TIME
from .job import Destination, Job, Query
from .sequence import JOB_ARGUMENTS, LifecycleSequence, Settings

STEP_KINDS = ["edit", "restart", "pause"]
REFUSED_STATUS = 2


class ClusterSequence(LifecycleSequence):
    def __init__(self, settings: Settings, driver: KafkaDriver, directory: Path, seed: int) -> None:
        step_kinds = [kind for kind in settings.step_kinds if kind in STEP_KINDS] or STEP_KINDS
        profile = random.Random(seed).choice(list(PROFILE_EDIT_KINDS))
        super().__init__(dataclasses.replace(settings, step_kinds=step_kinds), driver, directory, seed, profile)
        self._submission_logs: list[str] = []
        self._outgoing_versions: list[Query] = []

    def _prepare_edit(self) -> bool:
        return True

    def _read_submission_log(self) -> str:
        return self._submission_logs[-1]

    def _run_client(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(self._settings.binary), *arguments, *self._store.arguments]
        return subprocess.run(command, cwd=self._directory, capture_output=True, text=True, check=False)

    def _get_status(self) -> Any:
        """Returns an empty object while the cluster has no leader."""
        return json.loads(self._run_client("status", "job", "--json").stdout or "{}")

    def _submit_job(self, sql_path: Path, *options: str) -> bool:
        """Repeats the command while its outcome is unknown. Returns whether it is accepted."""
        exit_statuses = []

        def submit_once() -> bool:
            result = self._run_client("submit", sql_path.name, "--name", "job", *JOB_ARGUMENTS, *options)
            self._submission_logs[-1] += result.stdout + result.stderr
            sql_path.with_suffix(".log").write_text(self._submission_logs[-1])
            if "internal error" in result.stderr:
                raise ViolationError("job cannot continue", result.stderr)
            exit_statuses.append(result.returncode)
            return result.returncode in (0, REFUSED_STATUS) and "is being edited" not in result.stderr

        self._wait_until(submit_once, "the outcome of a submission")
        return exit_statuses[-1] == 0

    def _try_job(self, job: Job) -> bool:
        if not self._processes or self._processes[-1].get_exit_status() is not None:
            self._draw_node_options()
            self._start_nodes(["cluster", "start"])
        sql_path = self._directory / f"submit-{len(self._submission_logs):02}.sql"
        self._submission_logs.append("")
        self._write_job(job, sql_path)
        self._submit_job(sql_path, "--dry-run")  # A kill can discard the report of the edit itself.
        fault = (self._random.randrange(6), signal.SIGKILL)
        timer = threading.Timer(self._random.uniform(0, 0.3), self._processes[-1].signal_node, fault)
        if self._random.random() < 0.33 and job != self._store.job:
            self._record_step("kill during an edit")
            timer.start()
        is_accepted = self._submit_job(sql_path)
        if timer.is_alive():
            timer.join()
        if not is_accepted:
            if not self._wait_for_checkpoint():
                raise ViolationError("job cannot continue", f"after a refused edit: {self._get_status().get('error')}")
            return False
        if not self._wait_for_checkpoint():
            raise ViolationError("job cannot continue", str(self._get_status().get("error")))
        self._record_job(self._record_switches(job))
        return True

    def _record_switches(self, job: Job) -> Job:
        """Requires every window of a query that `job` replaces by a switch. Returns `job` with the switch times."""
        queries = list(job.queries)
        for index, (old, new) in enumerate(zip(self._store.job.queries, job.queries, strict=False)):
            if (old.logic, old.destination, old.is_active) == (new.logic, new.destination, new.is_active):
                continue
            if (switch_second := self._find_switch_second(new)) is None:
                self._release_outgoing_versions(old.destination, new.destination)
                continue
            self._record_step("switch")
            self._outgoing_versions.append(dataclasses.replace(old, until_required_second=switch_second))
            queries[index] = dataclasses.replace(new, first_required_second=switch_second)
        return dataclasses.replace(job, queries=tuple(queries))

    def _release_outgoing_versions(self, old_destination: Destination, new_destination: Destination) -> None:
        """Their open windows are now in a gap. If the sink has moved, they write those to `new_destination`."""
        for query in [query for query in self._outgoing_versions if query.destination == old_destination]:
            self._outgoing_versions.remove(query)
            if new_destination != old_destination:
                moved_query = dataclasses.replace(query, destination=new_destination, is_active=False)
                self._outgoing_versions.append(moved_query)
                self._versions[new_destination][query.version] = moved_query

    def _find_switch_second(self, new: Query) -> int | None:
        pattern = rf"'{new.table_name}(?:_[0-9a-f]{{16}})?(?:_\d+)*' is (.*)"
        effect = ["", *re.findall(pattern, self._read_submission_log())][-1]
        if match := re.search("finishes the windows that start before (.*),", effect):
            return int((datetime.datetime.fromisoformat(f"{match[1]}Z") - START_TIME).total_seconds())
        return None

    def _check_destinations(self) -> None:
        super()._check_destinations()
        check_disjoint_rows(snapshots[-1].rows for snapshots in self._snapshots.values())

    def _list_emitting_queries(self) -> list[Query]:
        return super()._list_emitting_queries() + self._outgoing_versions

    def _wait_for_checkpoint(self) -> bool:
        """Returns False if the job ends first."""
        statuses = []

        def has_outcome() -> bool:
            statuses.append(self._get_status())
            counts = {status["checkpoint_count"] for status in statuses if "checkpoint_count" in status}
            return len(counts) > 1 or statuses[-1].get("state", "running") != "running"

        self._wait_until(has_outcome, "a checkpoint")
        return bool(statuses[-1]["state"] == "running")

    def _stop_job(self) -> None:
        self._record_step("stop")
        self._wait_until(lambda: self._run_client("stop", "job").returncode == 0, "the job to stop")
