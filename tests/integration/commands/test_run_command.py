"""`lockstep run`: its report, signals, resuming, and what it refuses."""

import json
import os
import signal

import pytest
from background_process import RunningJob
from live_job import finish_live_job, write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, prepare_job, read_committed_rows, run_lockstep
from recorded_cases import CASES_DIRECTORY
from server_process import wait_until

CASE = CASES_DIRECTORY / "join_window_full_hop"


def read_tree(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file() and path.suffix != ".log"}


def is_running(process_id):
    try:
        with open(f"/proc/{process_id}/stat") as status:
            return status.read().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.fixture
def stopped_job_directory(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(2)
        job.stop()
    return tmp_path


@pytest.mark.parametrize("node_count", [1, 3])
def test_report_agrees_with_the_reference(node_count, tmp_path):
    reports = {}
    for command, options in {"reference": [], "run": ["--nodes", node_count, "--parallelism", 2]}.items():
        directory = prepare_job(CASE, tmp_path / command)
        run_lockstep(directory, command, "job.sql", "--report", "report.json", *options)
        reports[command] = json.loads((directory / "report.json").read_text())
    report = reports["run"]
    for key in ("input_events", "output_rows", "late_rows"):
        assert report[key] == reports["reference"][key] > 0
    assert (report["state"], report["recovery_count"], report["spilled_bytes"]) == ("finished", 0, 0)
    assert min(report[key] for key in ("checkpoint_count", "cpu_seconds", "peak_rss_bytes")) > 0
    assert {"peak_open_groups", "peak_state_bytes", "max_barrier_delay_ms"} <= report.keys()
    assert [(query["sink"], query["mode"]) for query in report["queries"]] == [("results", "native")]


def test_finished_job_writes_nothing_when_run_again(tmp_path):
    prepare_job(CASE, tmp_path)
    run_lockstep(tmp_path, "run", "job.sql")
    files = read_tree(tmp_path)
    assert "already finished" in run_lockstep(tmp_path, "run", "job.sql", "--nodes", 2).stderr
    assert read_tree(tmp_path) == files


@pytest.mark.parametrize(
    ("node_count", "signal_number"), [(1, signal.SIGTERM), (1, signal.SIGINT), (3, signal.SIGTERM)]
)
def test_signal_stops_after_a_checkpoint(node_count, signal_number, tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", node_count, "--checkpoint-interval", "1h", "--report", "report.json") as job:
        job.wait_until(lambda: "starting attempt" in job.read_log(), "the job to start")
        job.process.send_signal(signal_number)
        job.wait_for_exit(0)
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["state"], report["checkpoint_count"]) == ("stopped", 1)
    finish_live_job(tmp_path, "--report", "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["recovery_count"] == 0


@pytest.mark.parametrize(
    ("old_text", "new_text", "reason"),
    [
        ("SUM(fraud_score)", "MAX(fraud_score)", "query 1, which writes 'scores', has changed"),
        ("'1' HOUR", "'2' HOUR", "query 2, which writes 'users', has changed"),
        ("output/users", "output/other", "path or topic of table 'users' has changed"),
    ],
)
def test_changed_job_is_refused(old_text, new_text, reason, stopped_job_directory):
    job_path = stopped_job_directory / "job.sql"
    job_path.write_text(job_path.read_text().replace(old_text, new_text))
    files = read_tree(stopped_job_directory)
    assert reason in run_lockstep(stopped_job_directory, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert read_tree(stopped_job_directory) == files


def test_changed_operators_are_refused(stopped_job_directory):
    arguments = ["run", "job.sql", "--operators", "reference"]
    assert "--operators" in run_lockstep(stopped_job_directory, *arguments, expected_status=REFUSED_STATUS).stderr
    finish_live_job(stopped_job_directory)


def test_second_store_cannot_write_to_the_same_sink(stopped_job_directory):
    result = run_lockstep(stopped_job_directory, "run", "job.sql", "--store", "other", expected_status=FAILED_STATUS)
    assert "belongs to another job" in result.stderr


@pytest.mark.parametrize("node_count", [1, 3])
def test_second_process_fences_the_first(node_count, tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", node_count, "--checkpoint-interval", "10ms") as first:
        first.wait_for_checkpoints(3)
        with RunningJob(tmp_path) as second:
            assert "taken over" in first.wait_for_exit(FAILED_STATUS)
            second.wait_for_checkpoints(2)
    finish_live_job(tmp_path)


def test_children_die_with_their_parent(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", 3) as job:
        job.wait_for_checkpoints(1)
        child_ids = job.list_child_ids()
        assert len(child_ids) == 3
    wait_until(lambda: not any(map(is_running, child_ids)), "the children to die")


def test_losing_every_child_fails_the_run(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", 2) as job:
        job.wait_for_checkpoints(1)
        for child_id in job.list_child_ids():
            os.kill(child_id, signal.SIGKILL)
        assert "every node has died" in job.wait_for_exit(FAILED_STATUS)
    finish_live_job(tmp_path)


@pytest.mark.parametrize(
    "option",
    ["--checkpoint-interval=soon", "--checkpoint-interval=0s", "--memory-limit=5", "--nodes=0", "--batch-size=0"],
)
def test_invalid_option_is_refused(option, tmp_path):
    prepare_job(CASE, tmp_path)
    assert (
        option.split("=")[0] in run_lockstep(tmp_path, "run", "job.sql", option, expected_status=REFUSED_STATUS).stderr
    )
    assert not read_committed_rows(tmp_path / "output")
