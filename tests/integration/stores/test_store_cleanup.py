"""Obsolete parts and manifests are deleted also after crashes and failed deletions."""

import os
import re
import threading
from contextlib import ExitStack, contextmanager
from datetime import datetime

import pytest
from background_process import RunningJob
from cluster_client import start_node, submit_job
from event_jobs import write_event_job, write_partitions
from fault_proxies import INIT_PRODUCER_ID, run_kafka_proxy, run_s3_proxy
from kafka_jobs import create_topic, get_table_options, write_job
from known_bugs import mark_known_bug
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


@contextmanager
def resume_with_blocked_takeover(kafka, driver, tmp_path, checkpoint_interval):
    """Yields a job that was killed after a publication, and cannot confirm it because its sink does not answer."""
    source = {
        "connector": "vireo-generator",
        "scale": "0.0002",
        "partitions": 1,
        "real-time": "true",
        "duration": "600 s",
    }
    write_job(tmp_path, source, get_table_options(kafka, create_topic(driver), "PROXY"), "bid_id BIGINT", "id BIGINT")
    allows_takeover = threading.Event()
    allows_takeover.set()

    def handle_request(api_key, _frame, forward):
        if api_key == INIT_PRODUCER_ID and not allows_takeover.is_set() and "starting attempt" in job.read_log():
            allows_takeover.wait()
        return forward()

    with run_kafka_proxy(kafka, handle_request), ExitStack() as stack:
        stack.callback(allows_takeover.set)
        with RunningJob(tmp_path, "--checkpoint-interval", "1s") as job:
            job.wait_until(lambda: re.search("published checkpoint [2-9]", job.read_log()), "published output")
        allows_takeover.clear()
        with RunningJob(tmp_path, "--checkpoint-interval", checkpoint_interval) as job:
            yield job


@mark_known_bug(102, is_deterministic=False)
def test_published_part_does_not_outlive_3_checkpoints_during_a_takeover(kafka, driver, tmp_path):
    with resume_with_blocked_takeover(kafka, driver, tmp_path, "100ms") as job:
        job.wait_for_checkpoints(10)
        names = [name for _, _, names in os.walk(tmp_path / ".lockstep/parts") for name in names]
    assert len({name.partition("-")[0] for name in names if name[0].isdigit()}) == 1


def test_third_checkpoint_of_a_recovery_waits_for_the_takeover_of_the_sinks(kafka, driver, tmp_path):
    with resume_with_blocked_takeover(kafka, driver, tmp_path, "10s") as job:
        job.wait_until(lambda: job.count_checkpoints() >= 4, "4 checkpoints")
    times = [
        datetime.fromisoformat(text)
        for text in re.findall(r"\[(\S+ \S+)\] \[lockstep\].*saved checkpoint", job.read_log())
    ]
    assert (times[3] - times[1]).total_seconds() > 3.5  # The first output may request one of them.
