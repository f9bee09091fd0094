#!/usr/bin/env python3
"""Measures Vireo's rate on a backlog with equal nodes, and with one node at half speed.

Run it as `PYTHONPATH=tools/servers python3 bench/run_uneven_load.py`. Each node is pinned to a CPU of its own, and a
busy loop shares that of the slow node. A sample of the rows must be the same in both runs.
"""

import argparse
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from engines import compute_output_digest
from run_recovery import fetch_json, sample_results
from server_process import LOOPBACK_HOST, find_free_port, wait_until
from workload_definitions import PROJECT_DIRECTORY

EVENTS_PER_SECOND = 500_000  # Of event time.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "build/lockstep", help="the program")
    parser.add_argument("--nodes", type=int, default=5, help="of one thread each")
    parser.add_argument("--events", type=int, default=200_000_000, help="of each run")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="of the input")
    parser.add_argument("--directory", type=Path, help="for the store and the output")
    parser.add_argument("--log-level", default="error", help="of the leader")
    return parser.parse_args()


def format_job(arguments: argparse.Namespace) -> str:
    options = f"""'connector' = 'vireo-generator', 'partitions' = '256', 'seed' = '{arguments.seed}',
  'scale' = '{EVENTS_PER_SECOND / 2e6}', 'start-time' = '2027-01-06 11:10:40',
  'duration' = '{arguments.events // EVENTS_PER_SECOND} s'"""
    text = (PROJECT_DIRECTORY / "workloads/vireo/job.sql").read_text()
    return sample_results(re.sub(r"(CREATE TABLE bid \([^;]*\)) WITH [^;]*;", rf"\1 WITH ({options});", text))


def start_process(command: list[Any], cpu_index: int, cleanup: ExitStack) -> None:
    cpus = sorted(os.sched_getaffinity(0))
    process = cleanup.enter_context(subprocess.Popen(["taskset", "--cpu-list", str(cpus[cpu_index]), *command]))
    cleanup.callback(process.kill)


def start_cluster(arguments: argparse.Namespace, directory: Path, cleanup: ExitStack) -> str:
    """Returns the URL of the leader's status."""
    address = f"{LOOPBACK_HOST}:{find_free_port()}"
    url = f"http://{address}/api/v1/status"
    command = [arguments.binary, "node", f"--store={directory}/.lockstep", "--parallelism=1", "--memory-limit=8GiB"]
    start_process([*command, f"--api={address}", f"--log-level={arguments.log_level}"], 0, cleanup)
    wait_until(lambda: bool(fetch_json(url).get("nodes")), "a leader")
    for index in range(1, arguments.nodes):
        start_process([*command, "--log-level=error"], index, cleanup)
    wait_until(lambda: len(fetch_json(url).get("nodes", [])) == arguments.nodes, "the nodes to join")
    return url


def measure_run(arguments: argparse.Namespace, has_slow_node: bool) -> tuple[float, str]:
    """Returns the events per second in the second half of the input, and the digest of the output."""
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        url = start_cluster(arguments, directory, cleanup)
        if has_slow_node:
            start_process([sys.executable, "-c", "while True: pass"], arguments.nodes - 1, cleanup)
        (directory / "job.sql").write_text(format_job(arguments))
        subprocess.check_output([arguments.binary, "submit", "job.sql"], cwd=directory)
        start_time = time.monotonic()
        attempt_starts: dict[int, tuple[float, int]] = {}  # The time and the restored events, by attempt id.
        times: dict[int, float] = {}  # By the count of events that were read.
        while (job := fetch_json(url).get("jobs", [{}])[0]).get("state") not in {"finished", "failed"}:
            if attempt := job.get("attempt"):
                now = time.monotonic() - start_time
                _, restored_count = attempt_starts.setdefault(attempt["id"], (now, job["input_events"]))
                times.setdefault(restored_count + attempt["input_events"], now)
            time.sleep(0.1)
        if job["state"] != "finished":
            raise SystemExit(f"the job is {job['state']}: {job['error']}")
        first, *_, last = (count for count in times if 0.5 < count / arguments.events < 0.98)
        rate = (last - first) / (times[last] - times[first])
        restart_times = [round(start) for start, _ in attempt_starts.values()][1:]
        print(
            f"{'slow' if has_slow_node else 'equal'}: {rate / 1e6:.2f} million events/s in the second half, "
            f"{last / times[last] / 1e6:.2f} overall; restarts at seconds {restart_times}",
            flush=True,
        )
        return rate, compute_output_digest(directory)


def main() -> int:
    arguments = parse_arguments()
    arguments.binary = arguments.binary.resolve()
    equal_rate, expected_digest = measure_run(arguments, has_slow_node=False)
    slow_rate, digest = measure_run(arguments, has_slow_node=True)
    print(f"seed {arguments.seed}: {digest}; expected {expected_digest}")
    print(f"{100 * slow_rate / equal_rate * arguments.nodes / (arguments.nodes - 0.5):.1f}% of what the cores allow")
    return int(digest != expected_digest)


if __name__ == "__main__":
    sys.exit(main())
