#!/usr/bin/env python3
"""Measures how long failures and planned changes pause the commits of a Vireo job with large state.

Run it as `PYTHONPATH=tools/servers python3 bench/run_recovery.py`. All nodes and MinIO run on this machine. A backlog
builds the state, and a long watermark delay keeps it while live input follows. A pause is the longest time between two
advances of every sink's completeness marker, less the checkpoint interval. At the end all windows fire, and a sample of
the rows, chosen by the hash of all their values, is compared with that of one process without faults.
The billing chain instead builds its state from live input, for the length of its TTL, and all its rows are compared.
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from billing_job import EVENTS_PER_BID, BillingJob
from engines import compute_output_digest
from minio_server import BUCKET, MinioServer
from server_process import LOOPBACK_HOST, find_free_port, wait_until
from workload_definitions import PROJECT_DIRECTORY

STORE = f"s3://{BUCKET}/cluster"
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "leave": signal.SIGTERM}
OPERATIONS = ["none", "join", *SIGNALS, *(f"{action}-leader" for action in SIGNALS)]
# Every 64th partition would be sparse, and hold the watermark back for seconds.
GENERATOR_OPTIONS = "'connector' = 'vireo-generator', 'partitions' = '63'"
BACKLOG_SECONDS = 2
CHECKPOINT_INTERVAL_SECONDS = 1
WATERMARK_DELAY_SECONDS = 600
SETTLED_COMMIT_COUNT = 6  # A restored attempt takes its first checkpoints at shorter intervals.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("operations", nargs="+", choices=OPERATIONS, help="in order; on a follower unless stated")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()), help="for temporary files")
    parser.add_argument("--log-directory", type=Path, help="keeps the nodes' logs")
    parser.add_argument("--backlog-events", type=int, default=40_000_000, help="the events that build the state")
    parser.add_argument("--billing-ttl-seconds", type=int, default=0, help="run the billing chain with this TTL")
    parser.add_argument("--rate", type=int, default=2_000_000, help="live events per second")
    parser.add_argument("--seconds", type=int, default=90, help="of live input; it must outlast the operations")
    parser.add_argument("--seed", type=int, default=random.randrange(2, 10**9), help="the seed of the stream")
    parser.add_argument("--nodes", type=int, default=5, help="the initial number of nodes")
    parser.add_argument("--parallelism", type=int, default=4, help="of each node")
    parser.add_argument("--skip-check", action="store_true", help="end after the last operation")
    return parser.parse_args()


def format_job(arguments: argparse.Namespace, is_real_time: bool) -> str:
    if arguments.billing_ttl_seconds:
        job = BillingJob(arguments.rate, arguments.seconds, arguments.billing_ttl_seconds, arguments.seed)
        return job.format_generator_sql(is_real_time)

    def replace_source(match: re.Match[str]) -> str:
        columns = match[1].replace("'4' SECOND", f"'{WATERMARK_DELAY_SECONDS // 60}' MINUTE")
        backlog_scale = arguments.backlog_events / BACKLOG_SECONDS / 2e6
        return f"""
CREATE TABLE backlog {columns} WITH ({GENERATOR_OPTIONS}, 'seed' = '{arguments.seed}',
  'scale' = '{backlog_scale}', 'start-time' = '2027-01-06 12:01:00', 'duration' = '{BACKLOG_SECONDS} s');
CREATE TABLE live {columns} WITH ({GENERATOR_OPTIONS}, 'seed' = '{arguments.seed + 1}',
  'scale' = '{arguments.rate / 2e6}', 'start-time' = '2027-01-06 12:01:{BACKLOG_SECONDS:02}',
  'duration' = '{arguments.seconds} s', 'real-time' = '{str(is_real_time).lower()}');
CREATE VIEW bid AS SELECT * FROM backlog UNION ALL SELECT * FROM live;"""

    text = (PROJECT_DIRECTORY / "workloads/vireo/job.sql").read_text()
    return sample_results(re.sub(r"CREATE TABLE bid (\([^;]*\)) WITH [^;]*;", replace_source, text))


def sample_results(text: str) -> str:
    """Returns the job with one in 256 of its result rows."""

    def sample_query(match: re.Match[str]) -> str:
        (definition,) = re.findall(rf"CREATE TABLE {match[1]} (\(.*)", text)
        names = re.findall(r"(?:^\(|, )([a-z_]\w*) ", definition)
        values = ", ".join(f"CAST({name} AS STRING)" for name in names)
        condition = f"MD5(CONCAT_WS(',', {values})) LIKE '00%'"
        return f"INSERT INTO {match[1]} SELECT * FROM ({match[2]}) AS sampled({', '.join(names)}) WHERE {condition};"

    return re.sub(r"INSERT INTO (\w+)([^;]*);", sample_query, text)


def fetch_json(url: str) -> Any:
    """Returns an empty document if the request fails."""
    with suppress(OSError, ValueError), OPENER.open(url, timeout=0.25) as response:
        return json.load(response)
    return {}


@dataclass
class Node:
    process: subprocess.Popen[bytes]
    url: str

    def has_role(self, role: str) -> bool:
        return bool(fetch_json(f"{self.url}/api/v1/node").get(f"is_{role}"))


@dataclass
class Commit:
    time: float
    watermark_ms: int
    attempt_id: int
    group_count: int


class Cluster:
    def __init__(self, arguments: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self._arguments = arguments
        self._directory = directory
        self._cleanup = cleanup
        self._nodes: list[Node] = []
        self._commits: list[Commit] = []
        self._job: dict[str, Any] = {}
        self._has_ended = threading.Event()
        cleanup.callback(self._has_ended.set)

    def start_job(self) -> None:
        for _ in range(self._arguments.nodes):
            self._start_node()
        wait_until(lambda: all(node.has_role("member") for node in self._nodes), "the nodes to join")
        (self._directory / "job.sql").write_text(format_job(self._arguments, is_real_time=True))
        options = [f"--store={STORE}", f"--checkpoint-interval={CHECKPOINT_INTERVAL_SECONDS}s"]
        subprocess.check_output([self._arguments.binary, "submit", "job.sql", *options], cwd=self._directory)
        for target in (self._record_commits, self._empty_trash):
            threading.Thread(target=target, daemon=True).start()
        start_time = time.monotonic()

        def has_caught_up() -> bool:
            live_event_count = (time.monotonic() - start_time - 3 * CHECKPOINT_INTERVAL_SECONDS) * self._arguments.rate
            if self._arguments.billing_ttl_seconds:
                full_state_count = self._arguments.billing_ttl_seconds * self._arguments.rate
                return bool(self._job.get("input_events", 0) / EVENTS_PER_BID > max(live_event_count, full_state_count))
            return bool(self._job.get("input_events", 0) > self._arguments.backlog_events + max(live_event_count, 0))

        wait_until(has_caught_up, "the job to catch up", self._arguments.seconds)
        print(f"seed {self._arguments.seed}; caught up after {time.monotonic() - start_time:.0f} s", flush=True)

    def measure_pause(self, operation: str) -> float:
        first_index = len(self._commits) - 1
        first_commit = self._commits[first_index]
        time.sleep(random.uniform(0, CHECKPOINT_INTERVAL_SECONDS))
        self._apply_operation(operation)
        min_attempt_id = first_commit.attempt_id + (operation != "none")

        def has_settled() -> bool:
            if self._job["state"] != "running":
                raise SystemExit(f"the job is {self._job['state']}: {self._job['error'] or 'raise --seconds'}")
            commits = self._commits[first_index + 1 :]
            return sum(commit.attempt_id >= min_attempt_id for commit in commits) >= SETTLED_COMMIT_COUNT

        wait_until(has_settled, f"commits after '{operation}'")
        pairs = itertools.pairwise(self._commits[first_index:])
        pause = max(later.time - earlier.time for earlier, later in pairs) - CHECKPOINT_INTERVAL_SECONDS
        print(f"{operation}: pause {pause:.1f} s at {first_commit.group_count / 1e6:.0f} million groups", flush=True)
        return pause

    def wait_for_end(self) -> None:
        wait_until(
            lambda: self._job["state"] in {"finished", "failed"}, "the job to end", self._arguments.seconds + 600
        )

    def _start_node(self) -> None:
        address = f"{LOOPBACK_HOST}:{find_free_port()}"
        command = [self._arguments.binary, "node", f"--store={STORE}", f"--api={address}", "--log-level=debug"]
        command += [f"--listen={LOOPBACK_HOST}:{find_free_port()}", f"--spill-directory={self._directory}"]
        command += [f"--parallelism={self._arguments.parallelism}", "--memory-limit=16GiB"]
        with ((self._arguments.log_directory or self._directory) / f"node-{address}.log").open("wb") as log:
            process = self._cleanup.enter_context(subprocess.Popen(command, stderr=log))
        self._cleanup.callback(process.kill)
        self._nodes.append(Node(process, f"http://{address}"))

    def _apply_operation(self, operation: str) -> None:
        action, _, role = operation.partition("-")
        if action == "join":
            self._start_node()
        elif action != "none":
            node = next(node for node in self._nodes if node.has_role("leader") == bool(role))
            self._nodes.remove(node)
            node.process.send_signal(SIGNALS[action])

    def _record_commits(self) -> None:
        while not self._has_ended.wait(0.03):
            documents = (fetch_json(f"{node.url}/api/v1/jobs/job") for node in list(self._nodes))
            self._job = next(filter(None, documents), self._job)
            if not (attempt := self._job.get("attempt")):
                continue
            watermark_ms = min(query.get("complete_watermark") or 0 for query in self._job["queries"])
            if watermark_ms > (self._commits[-1].watermark_ms if self._commits else 0):
                self._commits.append(Commit(time.monotonic(), watermark_ms, attempt["id"], attempt["open_groups"]))

    def _empty_trash(self) -> None:
        """MinIO keeps deleted objects for minutes."""
        while not self._has_ended.wait(0.5):
            for path in (self._directory / "minio/data/.minio.sys/tmp/.trash").glob("*"):
                shutil.rmtree(path, ignore_errors=True)


def compute_expected_digest(arguments: argparse.Namespace) -> str:
    """Keeps the result for later runs of the same job."""
    sql = format_job(arguments, is_real_time=False)
    path: Path = arguments.directory / f"recovery-{hashlib.sha256(sql.encode()).hexdigest()[:16]}.txt"
    if not path.exists():
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            (Path(directory) / "job.sql").write_text(sql)
            command = [arguments.binary, "run", "job.sql", "--checkpoint-interval=1h", "--log-level=error"]
            subprocess.check_output(command, cwd=directory)
            path.write_text(compute_output_digest(Path(directory)))
    return path.read_text()


def main() -> int:
    arguments = parse_arguments()
    arguments.binary = arguments.binary.resolve()
    random.seed(arguments.seed)
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        os.environ |= cleanup.enter_context(MinioServer(directory / "minio")).get_environment()
        cluster = Cluster(arguments, directory, cleanup)
        cluster.start_job()
        print(f"longest pause: {max(map(cluster.measure_pause, arguments.operations)):.1f} s")
        if arguments.skip_check:
            return 0
        cluster.wait_for_end()
        digest = compute_output_digest(directory)
    expected_digest = compute_expected_digest(arguments)
    print(f"{digest}; expected {expected_digest}")
    return int(digest != expected_digest)


if __name__ == "__main__":
    sys.exit(main())
