"""A store that answers every request, however slowly, only delays output."""

import contextlib
import threading
import time
import uuid

import pytest
from cluster_client import start_node, submit_job, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from minio_server import BUCKET
from server_process import wait_until

NODE_COUNT = 3
REQUEST_DELAY_SECONDS = 1.3
COMMIT_TIMEOUT_SECONDS = 60


@pytest.mark.xdist_group("minio")
def test_job_commits_while_each_store_request_takes_over_a_second(minio, monkeypatch, tmp_path):
    is_slow = threading.Event()
    store_options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]

    def delay_request(_method, _path):
        time.sleep(REQUEST_DELAY_SECONDS if is_slow.is_set() else 0)

    def count_output_files():
        return len(list(tmp_path.glob("output/scores/part-*")))

    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(run_s3_proxy(minio.port, delay_request))
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        for _ in range(NODE_COUNT):
            stack.enter_context(start_node(tmp_path, *store_options))
        wait_for_nodes(tmp_path, NODE_COUNT, *store_options)
        write_live_job(tmp_path / "job.sql")
        submit_job(tmp_path, "job.sql", *store_options)
        wait_until(count_output_files, "output")

        is_slow.set()
        time.sleep(5)  # Until the checkpoints from before the delay are published.
        file_count = count_output_files()
        wait_until(lambda: count_output_files() > file_count, "more output", COMMIT_TIMEOUT_SECONDS)
