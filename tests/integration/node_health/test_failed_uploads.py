"""A node that alone cannot upload its parts does not stop the jobs, although its requests to the log succeed."""

import contextlib
import threading
import time
import uuid

import pytest
from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from minio_server import BUCKET
from server_process import wait_until

NODE_COUNT = 3
RECOVERY_TIMEOUT_SECONDS = 40
PROMISED_TIMEOUT_SECONDS = 10
CHECKPOINTS_TIMEOUT_SECONDS = 3  # For 20 checkpoints after the recovery.


@pytest.mark.xdist_group("failed_uploads")
@pytest.mark.parametrize(
    ("faulty_indexes", "directory", "fault", "timeout_seconds"),
    [
        ([NODE_COUNT - 1], "parts", "hang", RECOVERY_TIMEOUT_SECONDS),
        ([0], "parts", "hang", RECOVERY_TIMEOUT_SECONDS),
        ([0], "parts", "lose_request", RECOVERY_TIMEOUT_SECONDS),
        ([NODE_COUNT - 1], "parts", "hang", PROMISED_TIMEOUT_SECONDS),
        ([1, 2], "parts", "hang", RECOVERY_TIMEOUT_SECONDS),
        ([0], "manifests", "hang", RECOVERY_TIMEOUT_SECONDS),
    ],
)
def test_job_continues_without_a_node_whose_uploads_fail(
    faulty_indexes, directory, fault, timeout_seconds, minio, monkeypatch, tmp_path
):
    is_faulty = threading.Event()
    store_options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]

    def choose_fault(method, path):
        return fault if is_faulty.is_set() and method == "PUT" and f"/{directory}/" in path else None

    def count_checkpoints():
        return get_status(tmp_path, "job", *store_options).get("checkpoint_count", 0)

    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(run_s3_proxy(minio.port, choose_fault))
        for index in range(NODE_COUNT):
            environment = minio.get_environment(proxy.server_port) if index in faulty_indexes else None
            arguments = ["node", "--parallelism", 1, *store_options]
            stack.enter_context(BackgroundProcess(tmp_path, *arguments, environment=environment))
            wait_for_nodes(tmp_path, index + 1, *store_options)
        write_live_job(tmp_path / "job.sql")
        submit_job(tmp_path, "job.sql", *store_options)
        wait_for_checkpoints(tmp_path, "job", 2, *store_options)

        is_faulty.set()
        initial_count = count_checkpoints()
        deadline = time.monotonic() + min(timeout_seconds + CHECKPOINTS_TIMEOUT_SECONDS, RECOVERY_TIMEOUT_SECONDS)
        # One checkpoint may have been uploaded before the fault.
        wait_until(lambda: count_checkpoints() >= initial_count + 2, "2 more checkpoints", timeout_seconds)
        wait_until(lambda: count_checkpoints() >= initial_count + 20, "20 checkpoints", deadline - time.monotonic())
