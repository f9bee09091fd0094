"""The API reports a stop or a checkpoint only once the log has it."""

import contextlib
import http.client
import json
import signal
import threading
import time
import uuid
from urllib.parse import urlsplit

import pytest
from api_requests import send_request
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from lockstep_command import run_lockstep
from minio_server import BUCKET
from server_process import wait_until

JSON_TYPE = {"Content-Type": "application/json"}


@pytest.fixture
def start_s3_job(minio, monkeypatch, tmp_path):
    """Returns a context manager that runs a job on a store behind a proxy, and yields the node's URL."""

    @contextlib.contextmanager
    def start_job(choose_fault):
        options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]
        write_live_job(tmp_path / "live.sql")
        with run_s3_proxy(minio.port, choose_fault) as proxy:
            for name, value in minio.get_environment(proxy.server_port).items():
                monkeypatch.setenv(name, value)
            with start_node(tmp_path, *options):
                submit_job(tmp_path, "live.sql", *options)
                wait_for_checkpoints(tmp_path, "live", 1, *options)
                yield get_status(tmp_path, *options)["nodes"][0]["api_url"]

    return start_job


def test_stop_is_not_acknowledged_while_the_log_cannot_be_written(start_s3_job):
    is_log_down = threading.Event()
    with start_s3_job(lambda _, path: 503 if is_log_down.is_set() and "/log/" in path else None) as url:
        is_log_down.set()
        assert send_request(url, "POST", "/api/v1/jobs/live/stop", "{}", JSON_TYPE)[0] in (503, 504)


def test_checkpoint_is_not_reported_before_its_log_entry(start_s3_job):
    has_parts, is_armed, is_log_down = threading.Event(), threading.Event(), threading.Event()
    manifest_count = 0

    def choose_fault(method, path):
        nonlocal manifest_count
        if method == "PUT" and "/parts/" in path:
            has_parts.set()
        if method == "PUT" and "/manifests/" in path and has_parts.is_set() and not is_log_down.is_set():
            manifest_count += 1
            if is_armed.is_set():
                is_log_down.set()
        return 503 if is_log_down.is_set() and "/log/" in path else None

    with start_s3_job(choose_fault) as url:
        is_armed.set()
        wait_until(is_log_down.is_set, "a manifest")
        for _ in range(10):
            status, body = send_request(url, "GET", "/api/v1/jobs/live")
            # The last manifest has no log entry.
            assert status != 200 or json.loads(body)["checkpoint_count"] < manifest_count
            time.sleep(0.1)


def test_deposed_leader_does_not_confirm_a_stop(tmp_path):
    write_live_job(tmp_path / "live.sql")
    with start_node(tmp_path) as first_node:
        address = urlsplit(wait_for_nodes(tmp_path, 1)[0]["api_url"])
        submit_job(tmp_path, "live.sql")
        run_lockstep(tmp_path, "stop", "live")
        first_node.process.send_signal(signal.SIGSTOP)
        with start_node(tmp_path) as second_node:
            second_node.wait_until(lambda: "leading 1 node" in second_node.read_log(), "the next term")
            submit_job(tmp_path, "live.sql")
            with contextlib.closing(http.client.HTTPConnection(address.netloc, timeout=120)) as connection:
                connection.request("POST", "/api/v1/jobs/live/stop", "{}", JSON_TYPE)
                first_node.process.send_signal(signal.SIGCONT)
                assert connection.getresponse().status in (307, 503, 504)
