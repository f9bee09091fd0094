"""`sink.skip.lost-output` accepts the loss of one job's rows in one table."""

import re

from background_process import RunningJob
from lockstep_command import FAILED_STATUS, run_lockstep
from postgres_jobs import wait_for_more_invoices, write_sequence_job


def lose_output(directory, database, options, checkpoint_count):
    """Starts a new job, restores the database to the time before its rows, and returns the error of its resume."""
    directory.mkdir()
    database.execute_sql("""DROP TABLE IF EXISTS invoices, _lockstep_markers, _lockstep_markers_units;
        CREATE TABLE invoices (id bigint)""")
    write_sequence_job(directory, database.get_table_options("invoices") | options)
    with RunningJob(directory) as job:
        job.wait_for_checkpoints(checkpoint_count)
        wait_for_more_invoices(job, database)
        job.stop()
    database.execute_sql("""TRUNCATE invoices, _lockstep_markers_units;
        UPDATE _lockstep_markers SET last_checkpoint_id = 0, last_branch_id = 0, published_checkpoint_id = 0""")
    return run_lockstep(directory, "run", "job.sql", expected_status=FAILED_STATUS, timeout=30).stderr


def test_leftover_option_does_not_hide_the_loss_of_a_new_job(tmp_path, database):
    error = lose_output(tmp_path / "first", database, {}, checkpoint_count=30)
    options = {"sink.skip.lost-output": re.search(r"'sink.skip.lost-output' = '(\S+)'", error)[1]}
    assert "has lost rows" in lose_output(tmp_path / "second", database, options, checkpoint_count=1)
