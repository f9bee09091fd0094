"""A node that alone loses many of its uploads does not delay the checkpoints indefinitely."""

import contextlib
import random
import threading
import uuid

from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from minio_server import BUCKET
from server_process import wait_until

NODE_COUNT = 3
HANG_PROBABILITY = 0.6
RECOVERY_TIMEOUT_SECONDS = 60


def test_job_continues_without_a_node_whose_uploads_often_hang(minio, monkeypatch, tmp_path):
    generator = random.Random(4)
    is_faulty = threading.Event()
    store_options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]

    def choose_fault(method, path):
        is_upload = method == "PUT" and "/parts/" in path
        return "hang" if is_faulty.is_set() and is_upload and generator.random() < HANG_PROBABILITY else None

    def count_checkpoints():
        return get_status(tmp_path, "job", *store_options).get("checkpoint_count", 0)

    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(run_s3_proxy(minio.port, choose_fault))
        for index in range(NODE_COUNT):
            environment = minio.get_environment(proxy.server_port) if index == NODE_COUNT - 1 else None
            arguments = ["node", "--parallelism", 1, *store_options]
            stack.enter_context(BackgroundProcess(tmp_path, *arguments, environment=environment))
            wait_for_nodes(tmp_path, index + 1, *store_options)
        write_live_job(tmp_path / "job.sql")
        submit_job(tmp_path, "job.sql", *store_options)
        wait_for_checkpoints(tmp_path, "job", 2, *store_options)

        is_faulty.set()
        expected_count = count_checkpoints() + 40
        wait_until(lambda: count_checkpoints() >= expected_count, "40 more checkpoints", RECOVERY_TIMEOUT_SECONDS)
