"""A file sink whose mount becomes read-only delays the job's output, and does not fail the job."""

import contextlib
import subprocess

import background_process
import pytest
from cluster_client import (
    get_status,
    start_node,
    submit_job,
    wait_for_checkpoints,
    wait_for_checkpoints_while_running,
    wait_for_nodes,
)
from live_job import compute_expected_rows, write_live_job
from lockstep_command import BINARY, read_committed_rows, run_lockstep
from server_process import wait_until

STANDBY_MESSAGE = "it alone cannot write to"


@pytest.fixture
def nodes(monkeypatch, tmp_path):
    """Yields the leader and the follower of a running job. Each has its own mount of the output directory."""
    if subprocess.run("unshare -rm true", shell=True, capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    output_directory = tmp_path / "output"
    output_directory.mkdir()
    wrapper_path = tmp_path / "run-in-namespace"
    mount_script = f'mount --bind "{output_directory}" "{output_directory}" && exec "{BINARY}" "$@"'
    wrapper_path.write_text(f"#!/bin/sh\nexec unshare -rm sh -c '{mount_script}' sh \"$@\"\n")
    wrapper_path.chmod(0o755)
    monkeypatch.setattr(background_process, "BINARY", wrapper_path)
    write_live_job(tmp_path / "job.sql")
    with contextlib.ExitStack() as stack:
        started_nodes = []
        for node_count in (1, 2):
            started_nodes.append(stack.enter_context(start_node(tmp_path)))
            wait_for_nodes(tmp_path, node_count)
        submit_job(tmp_path, "job.sql")
        wait_for_checkpoints(tmp_path, "job", 5)
        yield started_nodes


def remount_output(directory, node, mode):
    command = ["nsenter", "-t", str(node.process.pid), "-U", "-m", "--preserve-credentials"]
    command += ["mount", "-o", f"remount,bind,{mode}", directory / "output"]
    # The remount fails while a file is open for writing.
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, f"the mode {mode}")


def check_final_output(directory):
    run_lockstep(directory, "stop", "job")
    write_live_job(directory / "job.sql", is_real_time=False)
    submit_job(directory, "job.sql")
    wait_until(lambda: get_status(directory, "job")["state"] == "finished", "the job's end")
    assert read_committed_rows(directory / "output") == compute_expected_rows()


def test_job_continues_after_the_file_sink_was_read_only_on_a_follower(nodes, tmp_path):
    for mode in ["ro", "rw"]:
        remount_output(tmp_path, nodes[1], mode)
        wait_for_checkpoints_while_running(tmp_path, 30)


@pytest.mark.parametrize("faulty_index", [0, 1], ids=["leader", "follower"])
def test_node_whose_sink_alone_stays_read_only_goes_into_standby(faulty_index, nodes, tmp_path):
    remount_output(tmp_path, nodes[faulty_index], "ro")
    wait_until(lambda: STANDBY_MESSAGE in nodes[faulty_index].read_log(), "the standby")
    wait_for_nodes(tmp_path, 1)
    wait_for_checkpoints_while_running(tmp_path, 5)
    check_final_output(tmp_path)


def test_sink_that_is_read_only_on_all_nodes_is_reported_and_retried(nodes, tmp_path):
    def has_sink_error():
        status = get_status(tmp_path, "job")
        assert status["state"] == "running", status["error"]
        return "Read-only file system" in str(status)

    for node in nodes:
        remount_output(tmp_path, node, "ro")
    wait_until(has_sink_error, "the error in the status")
    for node in nodes:
        remount_output(tmp_path, node, "rw")
    wait_for_checkpoints_while_running(tmp_path, 5)
    check_final_output(tmp_path)
