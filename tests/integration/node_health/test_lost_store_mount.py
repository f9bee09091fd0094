"""One node loses the volume of a directory store. Each node reaches the store through a symbolic link of its own."""

import contextlib
import time

import pytest
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from live_job import compute_expected_rows, write_live_job
from lockstep_command import read_committed_rows, run_lockstep

NODE_COUNT = 3
# A node that loses the store is excluded, or gives up leading, within about 3.5 s.
FAULT_SECONDS = 6


def set_mount_target(directory, node_index, target_path):
    """Replaces the link of node `node_index` atomically."""
    new_link = directory / "new-link"
    new_link.symlink_to(target_path)
    new_link.replace(directory / f"mount-{node_index}")


@contextlib.contextmanager
def run_job_on_mounts(directory, checkpoint_interval):
    """Runs the live job on NODE_COUNT nodes, of which node 0 leads, and kills them at the end."""
    store_directory = directory / ".lockstep"
    store_directory.mkdir()
    write_live_job(directory / "job.sql")
    with contextlib.ExitStack() as stack:
        for index in range(NODE_COUNT):
            set_mount_target(directory, index, store_directory)
            stack.enter_context(start_node(directory, "--store", f"mount-{index}"))
            wait_for_nodes(directory, index + 1)
        run_lockstep(directory, "submit", "job.sql", "--checkpoint-interval", checkpoint_interval)
        wait_for_checkpoints(directory, "job", 10)
        yield


@pytest.mark.parametrize("faulty_index", [0, 1], ids=["leader", "follower"])
def test_job_resumes_after_a_node_has_seen_an_empty_mount_point(faulty_index, tmp_path):
    empty_directory = tmp_path / "empty"
    empty_directory.mkdir()
    with run_job_on_mounts(tmp_path, "100ms"):
        set_mount_target(tmp_path, faulty_index, empty_directory)
        time.sleep(FAULT_SECONDS)

    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        run_lockstep(tmp_path, "stop", "job")
        write_live_job(tmp_path / "job.sql", is_real_time=False)
        submit_job(tmp_path, "job.sql", "--wait")
    assert read_committed_rows(tmp_path / "output") == compute_expected_rows()


def test_job_continues_without_a_follower_whose_store_requests_fail(tmp_path):
    with run_job_on_mounts(tmp_path, "10ms"):
        # Below a regular file every operation fails with ENOTDIR, as it does with EIO or ENOTCONN on a broken mount.
        set_mount_target(tmp_path, 1, tmp_path / "job.sql")
        wait_for_nodes(tmp_path, NODE_COUNT - 1)
        status = get_status(tmp_path, "job")
        assert status["state"] == "running", status["error"]
        wait_for_checkpoints(tmp_path, "job", 10)
