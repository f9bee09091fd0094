"""Runs commands for which either a refusal or the right result is correct."""

import signal

from background_process import BackgroundProcess, RunningJob
from lockstep_command import REFUSED_STATUS
from server_process import wait_until

COMMAND_TIMEOUT_SECONDS = 120


def run_for_status(directory, *arguments, environment=None):
    """Returns the exit status, and prints the log."""
    with BackgroundProcess(directory, *arguments, environment=environment) as command:
        return command.process.wait(COMMAND_TIMEOUT_SECONDS)


def run_unless_refused(directory, *arguments):
    """Runs the bounded job.sql. Returns False if it is refused, and asserts that it succeeds otherwise."""
    status = run_for_status(directory, "run", "job.sql", "--parallelism", 2, *arguments)
    assert status in (0, REFUSED_STATUS), f"exit status {status}"
    return status == 0


def stop_job_when(job, condition):
    """Sends SIGTERM once `condition` holds, unless `job` exits before. Returns the exit status."""
    wait_until(lambda: job.process.poll() is not None or condition(), "the stop condition or the job's exit")
    job.process.send_signal(signal.SIGTERM)
    return job.process.wait(COMMAND_TIMEOUT_SECONDS)


def run_until_unless_refused(directory, condition, *arguments):
    """Like run_unless_refused for an unbounded job, which it stops once `condition` holds."""
    with RunningJob(directory, *arguments) as job:
        status = stop_job_when(job, condition)
    assert status in (0, REFUSED_STATUS), f"exit status {status}"
    return status == 0
