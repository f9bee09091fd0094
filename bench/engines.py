"""Runs a prepared workload on Lockstep, on the reference engine and on Flink, and measures the processes."""

import json
import os
import re
import shutil
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from workload_definitions import PROJECT_DIRECTORY


@dataclass(frozen=True)
class Measurement:
    """The cost of one run. CPU time is user plus system time of the whole process."""

    cpu_seconds_per_million_events: float
    peak_rss_bytes: int
    wall_seconds: float
    peak_state_bytes: int | None = None
    peak_open_groups: int | None = None


def run_lockstep(binary: Path, directory: Path, run_arguments: list[str]) -> Measurement:
    """Runs directory/job.sql from an empty store, and leaves its rows in directory/output."""
    for name in ("output", ".lockstep"):
        shutil.rmtree(directory / name, ignore_errors=True)
    command = [str(binary), "run", "job.sql", "--report=report.json", *run_arguments]
    start_time = time.monotonic()
    with subprocess.Popen(command, cwd=directory) as process:
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
    wall_seconds = time.monotonic() - start_time
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    report = json.loads((directory / "report.json").read_text())
    return Measurement(
        cpu_seconds_per_million_events=(usage.ru_utime + usage.ru_stime) * 1e6 / report["input_events"],
        peak_rss_bytes=usage.ru_maxrss * 1024,
        wall_seconds=wall_seconds,
        peak_state_bytes=report["peak_state_bytes"],
        peak_open_groups=report["peak_open_groups"],
    )


def run_reference(binary: Path, directory: Path) -> None:
    """Writes the reference engine's rows for directory/job.sql to directory/expected."""
    parallelism = f"--parallelism={len(os.sched_getaffinity(0))}"
    command = [str(binary), "reference", "job.sql", "--output-directory=expected", parallelism]
    subprocess.run(command, cwd=directory, check=True)


def check_output(binary: Path, directory: Path) -> None:
    """Raises CalledProcessError unless directory/output has exactly the rows of directory/expected."""
    subprocess.run([binary, "diff", "expected", "output"], cwd=directory, check=True)


def run_tuned_flink(directory: Path) -> Measurement:
    """Runs directory/job.sql on Flink 2.2.0, which is installed on first use. Its start-up cost is subtracted."""
    tools_directory = PROJECT_DIRECTORY / "tools"
    java_home = subprocess.check_output([tools_directory / "install_jdk.sh"], text=True).strip()
    flink_directory = subprocess.check_output([tools_directory / "install_flink.sh"], text=True).strip()
    environment = os.environ | {
        "FLINK_LIB": f"{flink_directory}/stock",
        "PATH": f"{java_home}/bin:{os.environ['PATH']}",
    }
    command = [str(tools_directory / "flink-baseline/run"), str(directory), "tuned"]
    output = subprocess.check_output(command, env=environment, text=True)
    figures = dict(re.findall(r"(\w+)=([\d.]+)", output))
    return Measurement(
        cpu_seconds_per_million_events=float(figures["cpu_s_per_million_events"]),
        peak_rss_bytes=int(figures["peak_rss_mb"]) * 10**6,
        wall_seconds=float(figures["wall_s"]),
    )
