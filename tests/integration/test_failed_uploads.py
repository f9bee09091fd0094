"""A node that alone cannot upload its parts does not stop the jobs, although its requests to the log succeed."""

import contextlib
import threading
import uuid

import pytest
from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_s3_proxy
from known_bugs import mark_known_bug
from live_job import write_live_job
from minio_server import BUCKET
from server_process import wait_until

NODE_COUNT = 3
RECOVERY_TIMEOUT_SECONDS = 40
PROMISED_TIMEOUT_SECONDS = 13  # 10 s for the recovery, and the rest for 20 checkpoints.


@pytest.mark.xdist_group("failed_uploads")
@pytest.mark.parametrize(
    ("faulty_index", "fault", "timeout_seconds"),
    [
        (NODE_COUNT - 1, "hang", RECOVERY_TIMEOUT_SECONDS),
        (0, "hang", RECOVERY_TIMEOUT_SECONDS),
        (0, "lose_request", RECOVERY_TIMEOUT_SECONDS),
        pytest.param(
            NODE_COUNT - 1, "hang", PROMISED_TIMEOUT_SECONDS, marks=mark_known_bug(263, is_deterministic=False)
        ),
    ],
)
def test_job_continues_without_a_node_whose_uploads_fail(
    faulty_index, fault, timeout_seconds, minio, monkeypatch, tmp_path
):
    is_faulty = threading.Event()
    store_options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]

    def choose_fault(method, path):
        return fault if is_faulty.is_set() and method == "PUT" and "/parts/" in path else None

    def count_checkpoints():
        return get_status(tmp_path, "job", *store_options).get("checkpoint_count", 0)

    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(run_s3_proxy(minio.port, choose_fault))
        for index in range(NODE_COUNT):
            environment = minio.get_environment(proxy.server_port) if index == faulty_index else None
            arguments = ["node", "--parallelism", 1, *store_options]
            stack.enter_context(BackgroundProcess(tmp_path, *arguments, environment=environment))
            wait_for_nodes(tmp_path, index + 1, *store_options)
        write_live_job(tmp_path / "job.sql")
        submit_job(tmp_path, "job.sql", *store_options)
        wait_for_checkpoints(tmp_path, "job", 2, *store_options)

        is_faulty.set()
        expected_count = count_checkpoints() + 20
        wait_until(lambda: count_checkpoints() >= expected_count, "20 more checkpoints", timeout_seconds)
