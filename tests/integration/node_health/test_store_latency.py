"""Nodes tell a store that is slow for all of them from a slow connection of their own."""

import contextlib
import random
import threading
import time

import pytest
from background_process import BackgroundProcess
from cluster_client import submit_job, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from minio_server import BUCKET, MinioServer
from server_process import wait_until

pytestmark = pytest.mark.usefixtures("require_micromamba")

NODE_COUNT = 3
STORE_OPTIONS = ["--store", f"s3://{BUCKET}/cluster"]
REQUEST_DELAY_SECONDS = 3


def count_output_files(directory):
    return len(list(directory.glob("output/scores/part-*")))


@contextlib.contextmanager
def run_delayed_cluster(directory, monkeypatch, server_count, compute_delay_seconds):
    """Yields the nodes, the leader first, once a job has output. From then on, each request to the store is delayed by
    `compute_delay_seconds(node_index, server_index, method)`."""
    is_delayed = threading.Event()
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(MinioServer(directory / f"minio-{index}")) for index in range(server_count)]

        def format_endpoints(ports):
            return {"AWS_ENDPOINT_URL_S3": ",".join(f"http://127.0.0.1:{port}" for port in ports)}

        def start_proxy(node_index, server_index):
            def delay_request(method, _path):
                time.sleep(compute_delay_seconds(node_index, server_index, method) if is_delayed.is_set() else 0)

            return stack.enter_context(run_s3_proxy(servers[server_index].port, delay_request)).server_port

        for name, value in (servers[0].get_environment() | format_endpoints(server.port for server in servers)).items():
            monkeypatch.setenv(name, value)
        nodes = []
        for node_index in range(NODE_COUNT):
            environment = format_endpoints(start_proxy(node_index, index) for index in range(server_count))
            arguments = ["node", "--parallelism", 1, *STORE_OPTIONS]
            nodes.append(stack.enter_context(BackgroundProcess(directory, *arguments, environment=environment)))
            wait_for_nodes(directory, node_index + 1, *STORE_OPTIONS)
        write_live_job(directory / "job.sql")
        submit_job(directory, "job.sql", *STORE_OPTIONS)
        wait_until(lambda: count_output_files(directory), "output")
        is_delayed.set()
        yield nodes


def test_server_that_is_slow_for_all_nodes_puts_none_into_standby(monkeypatch, tmp_path):
    def compute_delay_seconds(_node_index, server_index, _method):
        return REQUEST_DELAY_SECONDS if server_index == 1 else 0

    with run_delayed_cluster(tmp_path, monkeypatch, 2, compute_delay_seconds) as nodes:
        expected_count = count_output_files(tmp_path) + 6 * NODE_COUNT

        def has_more_output():
            assert not any("it alone cannot reach" in node.read_log() for node in nodes)
            return count_output_files(tmp_path) >= expected_count

        wait_until(has_more_output, "more output")


def test_leader_whose_own_requests_become_slow_is_replaced(monkeypatch, tmp_path):
    request_times = []

    def compute_delay_seconds(node_index, _server_index, _method):
        request_times.append(time.monotonic())
        return min(0.5 + (time.monotonic() - request_times[0]) / 4, 6) if node_index == 0 else 0

    with run_delayed_cluster(tmp_path, monkeypatch, 1, compute_delay_seconds) as nodes:
        wait_until(lambda: any("leading" in node.read_log() for node in nodes[1:]), "another leader", 45)


def test_job_commits_while_only_writes_are_slow(monkeypatch, tmp_path):
    def compute_delay_seconds(_node_index, _server_index, method):
        return REQUEST_DELAY_SECONDS if method == "PUT" else 0

    with run_delayed_cluster(tmp_path, monkeypatch, 1, compute_delay_seconds) as nodes:
        time.sleep(5)  # Until the checkpoints from before the delay are published.
        file_count = count_output_files(tmp_path)

        def has_more_output():
            assert sum(node.read_log().count("giving up leadership") for node in nodes) < 5
            return count_output_files(tmp_path) > file_count

        wait_until(has_more_output, "more output", 120)


def test_server_with_random_latency_for_all_nodes_puts_none_into_standby(monkeypatch, tmp_path):
    generator = random.Random(0)

    def compute_delay_seconds(_node_index, server_index, _method):
        return 5 if server_index == 1 and generator.random() < 0.3 else 0

    with run_delayed_cluster(tmp_path, monkeypatch, 2, compute_delay_seconds) as nodes:
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline:
            assert not any("it alone cannot reach" in node.read_log() for node in nodes)
            time.sleep(0.5)
