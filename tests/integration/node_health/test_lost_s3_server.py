"""A node that alone loses one of several S3 servers does not stop the jobs."""

import contextlib
import threading
import time

import pytest
from background_process import BackgroundProcess
from cluster_client import submit_job, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from minio_server import BUCKET, MinioServer
from server_process import wait_until

NODE_COUNT = 3
RECOVERY_TIMEOUT_SECONDS = 60
STORE_OPTIONS = ["--store", f"s3://{BUCKET}/cluster"]


@pytest.mark.usefixtures("require_micromamba")
@pytest.mark.parametrize(
    ("faulty_index", "fault"), [(0, "lose_request"), (1, "hang")], ids=["leader_is_refused", "follower_hangs"]
)
def test_job_continues_without_a_node_that_has_lost_the_second_server(faulty_index, fault, monkeypatch, tmp_path):
    is_cut_off = threading.Event()

    def count_output_files():
        return len(list(tmp_path.glob("output/scores/part-*")))

    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(MinioServer(tmp_path / f"minio-{index}")) for index in range(2)]
        proxy = stack.enter_context(run_s3_proxy(servers[1].port, lambda *_: fault if is_cut_off.is_set() else None))

        def format_endpoints(second_port):
            return {"AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{servers[0].port},http://127.0.0.1:{second_port}"}

        for name, value in (servers[0].get_environment() | format_endpoints(servers[1].port)).items():
            monkeypatch.setenv(name, value)
        for index in range(NODE_COUNT):
            environment = format_endpoints(proxy.server_port) if index == faulty_index else None
            arguments = ["node", "--parallelism", 1, *STORE_OPTIONS]
            stack.enter_context(BackgroundProcess(tmp_path, *arguments, environment=environment))
            wait_for_nodes(tmp_path, index + 1, *STORE_OPTIONS)
        write_live_job(tmp_path / "job.sql")
        submit_job(tmp_path, "job.sql", *STORE_OPTIONS)
        wait_until(count_output_files, "output")

        is_cut_off.set()
        time.sleep(2)  # Until the checkpoints from before the fault are published.
        file_count = count_output_files()
        wait_until(lambda: count_output_files() > file_count, "more output", RECOVERY_TIMEOUT_SECONDS)
