"""Jobs that are killed with unpublished output, and then edited."""

from background_process import RunningJob
from lockstep_command import REFUSED_STATUS, run_lockstep
from tumble_jobs import declare_sink, format_insert, read_totals

ROLLING = {"sink.rolling-policy.rollover-interval": "1 h"}
CLOCK_QUERY = declare_sink("clock") + format_insert("clock")  # Its rows tell how far the job has committed.


def run_and_kill(directory, sql):
    """The last checkpoint has no output."""
    (directory / "job.sql").write_text(sql)
    with RunningJob(directory) as job:
        job.wait_until(lambda: 10 in read_totals(directory, "clock"), "window 10")
        job.wait_for_checkpoints(5)


def read_refusal(directory, sql, *arguments):
    (directory / "job.sql").write_text(sql)
    arguments = ["run", "job.sql", "--allow-changes", *arguments]
    return run_lockstep(directory, *arguments, expected_status=REFUSED_STATUS, timeout=30).stderr
