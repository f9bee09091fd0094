"""SIGTERM to every process of `run --nodes N`, as systemd sends it by default, stops the job cleanly."""

import json
import os
import signal
import time

from background_process import RunningJob
from live_job import write_live_job
from lockstep_command import read_committed_rows

RUN_COUNT = 5
OUTPUT_SECONDS = 3  # Until the first windows have fired.


def test_sigterm_to_all_processes_publishes_the_last_checkpoint(tmp_path):
    for run_index in range(RUN_COUNT):
        directory = tmp_path / f"run-{run_index}"
        directory.mkdir()
        write_live_job(directory / "job.sql")
        arguments = ["--nodes", 3, "--parallelism", 1, "--checkpoint-interval", "1h", "--report", "report.json"]
        with RunningJob(directory, *arguments) as job:
            job.wait_until(lambda: "starting attempt" in job.read_log(), "an attempt")
            time.sleep(OUTPUT_SECONDS)
            for process_id in [*job.list_child_ids(), job.process.pid]:
                os.kill(process_id, signal.SIGTERM)
            job.wait_for_exit(0)
        report = json.loads((directory / "report.json").read_text())
        row_count = sum(map(len, read_committed_rows(directory / "output").values()))
        assert (report["state"], row_count) == ("stopped", report["output_rows"])
