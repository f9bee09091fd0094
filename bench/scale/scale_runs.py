"""Runs the scale benchmark's jobs, measures them and checks their output."""

import json
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

POLL_INTERVAL_SECONDS = 0.02
MEBIBYTE = 1 << 20

# The report of `lockstep run`. Its CPU time excludes that of the generator source.
Report = dict[str, Any]
Observer = Callable[[subprocess.Popen[bytes]], None]


def format_memory(report: Report, group_count: float) -> str:
    return ", ".join(
        f"{name} {report[key] / MEBIBYTE:.0f} MiB = {report[key] / group_count:.1f} B per group"
        for name, key in [("state", "peak_state_bytes"), ("RSS", "peak_rss_bytes")]
    )


@dataclass(frozen=True)
class JobRunner:
    binary: Path
    directory: Path

    def write_job(self, sql: str) -> None:
        """Starts a new job."""
        self.remove_output()
        self.directory.mkdir(parents=True, exist_ok=True)
        (self.directory / "job.sql").write_text(sql)

    def remove_output(self) -> None:
        for name in ("output", ".lockstep"):
            shutil.rmtree(self.directory / name, ignore_errors=True)

    def run_job(self, *options: str, observe: Observer | None = None) -> Report:
        """Starts or resumes the job, and calls `observe` while it runs. The report is empty if that kills the job."""
        command = [str(self.binary), "run", "job.sql", "--report=report.json", "--log-level=debug", *options]
        log_path = self.directory / "run.log"
        with log_path.open("wb") as log, subprocess.Popen(command, cwd=self.directory, stderr=log) as process:
            while observe and process.poll() is None:
                observe(process)
                time.sleep(POLL_INTERVAL_SECONDS)
        if process.returncode == -signal.SIGKILL and observe:
            return {}
        if process.returncode != 0:
            raise RuntimeError(f"{command} ended with status {process.returncode}:\n{log_path.read_text()}")
        report: Report = json.loads((self.directory / "report.json").read_text())
        report["cpu_seconds"] -= sum(map(float, re.findall(r"used ([\d.]+) CPU-seconds", log_path.read_text())))
        return report

    def run_checked_job(self, *options: str, observe: Observer | None = None) -> Report:
        """Runs the job from its start, and compares its rows with those in the directory `expected`."""
        self.remove_output()
        report = self.run_job(*options, observe=observe)
        self.check_output()
        return report

    def run_reference(self) -> None:
        shutil.rmtree(self.directory / "expected", ignore_errors=True)
        self._run_command("reference", "job.sql", "--output-directory=expected")

    def keep_output_as_expected(self) -> None:
        shutil.rmtree(self.directory / "expected", ignore_errors=True)
        (self.directory / "output").rename(self.directory / "expected")

    def check_output(self) -> None:
        self._run_command("diff", "expected", "output")

    def read_complete_watermark(self, sink_name: str) -> int:
        try:
            marker_path = max((self.directory / "output" / sink_name / "_lockstep").glob("complete-*"))
            return int(json.loads(marker_path.read_text())["watermark"])
        except (ValueError, FileNotFoundError):
            return 0

    def read_firing_delays_ms(self, sink_name: str) -> list[float]:
        """Returns the time from cut to snapshot of each checkpoint of the last run that has rows for the sink."""
        paths = (self.directory / "output" / sink_name).glob("part-*")
        checkpoint_ids = {int(path.name.split("-")[2]) for path in paths}
        matches = re.findall(r"checkpoint (\d+) was complete ([\d.]+) ms", (self.directory / "run.log").read_text())
        return [float(delay_ms) for checkpoint_id, delay_ms in matches if int(checkpoint_id) in checkpoint_ids]

    def _run_command(self, *arguments: str) -> None:
        result = subprocess.run([self.binary, *arguments], cwd=self.directory, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} ended with status {result.returncode}:\n{result.stdout}{result.stderr}")
