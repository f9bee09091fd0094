"""Runs a case directory on Flink or on one of Lockstep's engines."""

import json
import os
import re
import signal
import subprocess
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .job import write_json_lines
from .outcome import (
    CRASHED,
    FAILED,
    FINISHED,
    OVER_LIMIT,
    REFUSED,
    Outcome,
    count_lines,
    parse_printed_rows,
    read_sink_directories,
)

PROJECT_ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("LOCKSTEP_BINARY", PROJECT_ROOT / "build" / "lockstep")).resolve()
TIMEOUT_SECONDS = 120
PRINTED_FILE = "printed.txt"  # The standard output of all `run` commands of a case.
EXIT_STATUSES = {0: FINISHED, 2: REFUSED, 3: FAILED}
# An early stop terminates the workers at any point, so the kernel must end the engines that they have started.
KILL_WITH_PARENT_PREFIX = ("setpriv", "--pdeathsig=KILL")


def run_process(case: Path, command: Sequence[str | Path], timeout: float) -> tuple[int | None, str]:
    """Returns the exit status and the output. The status is None if the process and its children were killed."""
    prints_rows = command[1] == "run" and "'connector'='print'" in (case / "job.sql").read_text()
    with (case / PRINTED_FILE).open("ab") as printed_file:
        # A kill can leave a part of a line, which the next run prints again.
        printed_file.truncate((case / PRINTED_FILE).read_bytes().rfind(b"\n") + 1)
        with subprocess.Popen(
            [*KILL_WITH_PARENT_PREFIX, *command],
            cwd=case,
            stdout=printed_file if prints_rows else subprocess.PIPE,
            stderr=subprocess.PIPE if prints_rows else subprocess.STDOUT,
            start_new_session=True,
        ) as process:
            try:
                output = process.communicate(timeout=timeout)[1 if prints_rows else 0]
                return process.returncode, output.decode(errors="replace").strip()
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                return None, f"no result after {timeout} s"


def classify_exit(exit_status: int | None, output: str) -> str:
    if "internal error" in output:
        return CRASHED
    if exit_status is None or exit_status == -signal.SIGXFSZ or (exit_status != 0 and "File too large" in output):
        return OVER_LIMIT
    return EXIT_STATUSES.get(exit_status, CRASHED)


def run_lockstep(case: Path, arguments: Sequence[str], output_name: str) -> tuple[Outcome, dict[str, Any]]:
    """Returns the outcome, with the rows under `output_name`, and the report."""
    exit_status, output = run_process(case, [BINARY, *arguments, "job.sql", "--report=report.json"], TIMEOUT_SECONDS)
    status = classify_exit(exit_status, output)
    if status != FINISHED:
        return Outcome(status, f"exit status {exit_status}: {output if status == CRASHED else output[-1500:]}"), {}
    report = json.loads((case / "report.json").read_text())
    rows = read_sink_directories(case / output_name) | parse_printed_rows((case / PRINTED_FILE).read_bytes())
    return Outcome(status, rows=rows), report


def run_reference(case: Path) -> tuple[Outcome, dict[str, Any]]:
    """Also writes the case's outliers.jsonl and late.jsonl."""
    arguments = ["reference", "--parallelism=1", "--output-directory=reference-output", "--late-records=late.jsonl"]
    if (case / "overrides.jsonl").exists():
        arguments.append("--overrides=overrides.jsonl")
    outcome, report = run_lockstep(case, arguments, "reference-output")
    write_json_lines(case / "outliers.jsonl", report.get("outliers", []))
    return outcome, report


class FlinkOracle:
    """One JVM that runs many cases. It ends when this process closes its standard input."""

    # Flink's generated classes accumulate in the JVM.
    MAX_CASE_COUNT = 500

    def __init__(self, timeout_seconds: float = 3 * TIMEOUT_SECONDS) -> None:
        self.timeout_seconds = timeout_seconds
        self.process: subprocess.Popen[str] | None = None
        self.case_count = 0

    def start_process(self) -> subprocess.Popen[str]:
        # Most generated code runs too briefly to repay the optimizing compiler.
        options = "-Xmx2g -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:ActiveProcessorCount=2"
        options += f" -Doracle.timeoutSeconds={TIMEOUT_SECONDS}"
        return subprocess.Popen(
            [*KILL_WITH_PARENT_PREFIX, PROJECT_ROOT / "tools" / "flink-oracle" / "run", "--stdin", "--repeat", "1"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={**os.environ, "ORACLE_JAVA_OPTIONS": options},
            text=True,
            errors="replace",
        )

    def run_case(self, case: Path) -> Outcome:
        """Also writes the case's expected/."""
        process = self.process = self.process or self.start_process()
        assert process.stdin is not None and process.stdout is not None
        print(case, file=process.stdin, flush=True)
        # The oracle's own timeout does not cover Flink's planner, which can loop forever.
        watchdog = threading.Timer(self.timeout_seconds, process.kill)
        watchdog.start()
        has_result = any(line.startswith("OK ") for line in process.stdout)
        has_timed_out = watchdog.finished.is_set()
        watchdog.cancel()
        self.case_count += 1
        if not has_result or has_timed_out or self.case_count % self.MAX_CASE_COUNT == 0:
            process.communicate()
            self.process = None
        if not has_result:
            return Outcome(OVER_LIMIT, f"the oracle ended with exit status {process.returncode}")
        if (error_file := case / "expected" / "error.txt").exists():
            message = error_file.read_text().strip()
            # Flink reports at run time that it cannot compile the code that it generated for a query.
            is_refused = re.match(r"plan:|runtime: Line \d+, Column \d+", message)
            return Outcome(REFUSED if is_refused else FAILED, message[:600])
        return Outcome(FINISHED, rows={path.stem: count_lines([path]) for path in (case / "expected").iterdir()})
