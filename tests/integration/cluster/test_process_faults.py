"""Killed and paused processes cost time, and never a row."""

import contextlib
import json
import os
import random
import signal
import time

import pytest
from background_process import RunningJob
from live_job import finish_live_job, write_live_job
from lockstep_command import prepare_job, run_lockstep
from server_process import wait_until
from vireo_workload import check_vireo_output

ROUND_COUNT = 5


def read_committed_files(directory):
    return {path: path.read_bytes() for path in directory.glob("output/*/part-*")}


def disturb_job(job, generator):
    """Pauses or kills some of the job's processes, a random time after a checkpoint."""
    wait_until(lambda: job.count_checkpoints() > 0 or job.process.poll() is not None, "a checkpoint")
    # The job may finish at any moment.
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        victim_id = generator.choice(job.list_child_ids() or [job.process.pid])
        signal_numbers = generator.choice([[], [signal.SIGKILL], [signal.SIGSTOP, signal.SIGCONT], [signal.SIGSTOP]])
        for signal_number in signal_numbers:
            time.sleep(generator.uniform(0, 0.1))
            if job.process.poll() is None:
                os.kill(victim_id, signal_number)
    time.sleep(generator.uniform(0, 0.2))


@pytest.mark.parametrize("seed", range(1, 4))
def test_vireo_survives_a_seeded_kill_schedule(seed, vireo_directory, tmp_path):
    generator = random.Random(seed)
    prepare_job(vireo_directory, tmp_path)
    committed_files = {}
    for _ in range(ROUND_COUNT):
        options = {
            "--nodes": generator.choice([1, 1, 2, 3, 4]),
            "--parallelism": generator.choice([1, 3, 8]),
            "--batch-size": generator.choice([7, 20, 50]),
            "--checkpoint-interval": "20ms",
        }
        with RunningJob(tmp_path, *(word for option in options.items() for word in option)) as job:
            disturb_job(job, generator)
            assert job.process.poll() in (None, 0, -signal.SIGKILL)
        previous_files, committed_files = committed_files, read_committed_files(tmp_path)
        assert previous_files.items() <= committed_files.items()
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, "--report", "report.json")
    check_vireo_output(tmp_path / "output")
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["input_events"], report["late_rows"]) == (360330, 2679)
    assert report["recovery_count"] > 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda number: number.name)
def test_run_outlives_all_but_one_child(signal_number, tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", 3) as job:
        job.wait_for_checkpoints(2)
        victim_ids = job.list_child_ids()[:2]
        for remaining_count, victim_id in zip((2, 1), victim_ids, strict=True):
            log_length = len(job.read_log())
            os.kill(victim_id, signal_number)
            message = f"on {remaining_count} node(s)"
            job.wait_until(lambda: message in job.read_log()[log_length:], "a new attempt")  # noqa: B023
            job.wait_for_checkpoints(2)
        if signal_number == signal.SIGSTOP:
            log_length = len(job.read_log())
            for victim_id in victim_ids:
                os.kill(victim_id, signal.SIGCONT)
            job.wait_until(lambda: "on 3 node(s)" in job.read_log()[log_length:], "the paused nodes to rejoin")
            job.wait_for_checkpoints(2)
        job.stop()
    finish_live_job(tmp_path)


def test_restored_job_takes_more_than_one_early_checkpoint(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
    with RunningJob(tmp_path, "--checkpoint-interval", "1h") as job:
        job.wait_until(lambda: job.count_checkpoints() >= 2, "2 checkpoints")
