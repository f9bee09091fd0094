"""The setting execution.checkpointing.interval, and the option that overrides it."""

import pytest
from cluster_client import get_status, start_node, wait_for_nodes
from live_job import write_live_job
from lockstep_command import REFUSED_STATUS, run_lockstep


def write_job_with_interval(directory, interval):
    path = directory / "job.sql"
    write_live_job(path, seconds=3)
    path.write_text(f"SET 'execution.checkpointing.interval' = '{interval}';" + path.read_text())


def run_and_count_checkpoints(directory, command, *options):
    if command == "run":
        summary = run_lockstep(directory, "run", "job.sql", "--parallelism", 1, *options).stderr
        return int(summary.split("Finished at checkpoint ")[1].split(":")[0])
    with start_node(directory):
        wait_for_nodes(directory, 1)
        run_lockstep(directory, "submit", "job.sql", "--wait", *options)
        return get_status(directory, "job")["checkpoint_count"]


@pytest.mark.parametrize("command", ["run", "submit"])
def test_setting_chooses_the_interval(command, tmp_path):
    write_job_with_interval(tmp_path, "20 ms")
    assert run_and_count_checkpoints(tmp_path, command) > 2


@pytest.mark.parametrize("command", ["run", "submit"])
def test_option_overrides_the_setting(command, tmp_path):
    write_job_with_interval(tmp_path, "20 ms")
    assert run_and_count_checkpoints(tmp_path, command, "--checkpoint-interval", "1h") == 1


def test_invalid_interval_is_refused_with_its_line(tmp_path):
    write_job_with_interval(tmp_path, "often")
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert "job.sql:1:" in error
    assert "must be a duration from 1 ms to 24 h, not 'often'" in error
