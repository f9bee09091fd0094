"""Obsolete parts and manifests are deleted also after crashes and failed deletions."""

import os
import re

import pytest
from background_process import RunningJob
from cluster_client import start_node, submit_job
from event_jobs import write_event_job, write_partitions
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from lockstep_command import FAILED_STATUS, run_lockstep
from minio_server import BUCKET

from tools.promise_check.store_reader import StoreReader

pytestmark = pytest.mark.xdist_group("store_cleanup")


def write_obsolete_part(directory, shard_index):
    """Writes a part of an early attempt, as a paused node would, and returns its path."""
    job_id = max(os.listdir(directory / ".lockstep/manifests")).partition("-")[0]
    path = directory / f".lockstep/parts/{job_id}-{shard_index}/{1:012}-{1:012}-0"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("obsolete")
    return path


@pytest.fixture
def failing_deletions(minio, monkeypatch):
    """Yields a list of regular expressions. A DELETE request fails if its path contains a match."""
    patterns = []

    def choose_fault(method, path):
        return 503 if method == "DELETE" and any(re.search(pattern, path) for pattern in patterns) else None

    with run_s3_proxy(minio.port, choose_fault) as proxy:
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        yield patterns


def test_failed_runs_leave_one_manifest(tmp_path):
    write_partitions(tmp_path / "input", [["malformed"]])
    write_event_job(tmp_path)
    for _ in range(5):
        run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS)
    assert len(list(tmp_path.glob(".lockstep/manifests/[!.]*"))) == 1


def test_next_run_deletes_the_parts_of_a_finished_job(tmp_path):
    write_live_job(tmp_path / "job.sql", seconds=1, is_real_time=False)
    run_lockstep(tmp_path, "run", "job.sql")
    path = write_obsolete_part(tmp_path, 0)
    run_lockstep(tmp_path, "run", "job.sql")
    assert not path.exists()


def test_next_leader_deletes_the_parts_of_a_finished_job(tmp_path):
    write_live_job(tmp_path / "job.sql", seconds=1, is_real_time=False)
    with start_node(tmp_path):
        submit_job(tmp_path, "job.sql", "--wait")
    path = write_obsolete_part(tmp_path, 0)
    with start_node(tmp_path) as node:
        node.wait_until(lambda: not path.exists(), "the deletion of the part")


def test_late_part_of_a_departed_node_is_deleted(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", 5, "--parallelism", 1) as job:
        job.wait_until(lambda: "on 5 node(s)" in job.read_log(), "an attempt on 5 nodes")
        job.stop()
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(10)
        path = write_obsolete_part(tmp_path, 4)
        job.wait_until(lambda: not path.exists(), "the deletion of the part")
        assert job.count_checkpoints() < 256, "only the periodic full collection has found the part"


def test_deletion_after_the_end_of_a_job_is_retried(failing_deletions, tmp_path):
    location = f"s3://{BUCKET}/retried"
    write_live_job(tmp_path / "job.sql", seconds=1, is_real_time=False)
    failing_deletions.append("/parts/")
    with start_node(tmp_path, "--store", location) as node:
        submit_job(tmp_path, "job.sql", "--wait", "--store", location)
        assert StoreReader(location).list_objects("parts/")
        failing_deletions.clear()
        node.wait_until(lambda: not StoreReader(location).list_objects("parts/"), "the deletion of the parts")


def test_undeletable_manifest_does_not_retain_later_ones(failing_deletions, tmp_path):
    location = f"s3://{BUCKET}/undeletable"
    write_live_job(tmp_path / "job.sql")
    failing_deletions.append(r"/manifests/\w+-0+1-")
    with RunningJob(tmp_path, "--store", location) as job:
        job.wait_for_checkpoints(7)
        job.wait_until(lambda: len(StoreReader(location).list_objects("manifests/")) <= 4, "at most 4 manifests")
