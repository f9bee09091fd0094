"""Probes, exit statuses, API errors and the store's size are as the manual says."""

import json
import os
import re
import select
import signal
import socket
import time
from contextlib import ExitStack

import pytest
from api_requests import send_request, write_token
from background_process import BackgroundProcess, RunningJob
from cluster_client import start_node, submit_job, wait_for_nodes
from event_jobs import ObservedJob, write_event_job, write_partitions
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from lockstep_command import FAILED_STATUS, PROJECT_ROOT, REFUSED_STATUS, run_lockstep
from minio_server import BUCKET
from server_process import find_free_port, wait_until


@pytest.fixture
def s3_faults(minio, monkeypatch):
    """Directs child processes to a proxy of MinIO, which answers with the status in this list while it has one."""
    statuses = []
    with run_s3_proxy(minio.port, lambda *_: next(iter(statuses), None)) as proxy:
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        yield statuses


def test_second_run_with_the_same_api_port_leaves_one_running(tmp_path):
    write_live_job(tmp_path / "job.sql")
    options = ["--api", f"127.0.0.1:{find_free_port()}"]
    with RunningJob(tmp_path, *options) as first:
        first.wait_for_checkpoints(1)
        with RunningJob(tmp_path, *options) as second:
            wait_until(lambda: second.process.poll() is not None or second.count_checkpoints() > 0, "the second run")
            assert second.process.poll() == REFUSED_STATUS, second.read_log()
        first.wait_for_checkpoints(3)


def test_healthz_fails_without_a_leader(s3_faults, tmp_path):
    options = ["--store", f"s3://{BUCKET}/healthz"]
    with start_node(tmp_path, *options) as leader:
        wait_for_nodes(tmp_path, 1, *options)
        with start_node(tmp_path, *options):
            url = wait_for_nodes(tmp_path, 2, *options)[1]["api_url"]
            s3_faults.append(503)
            leader.process.send_signal(signal.SIGKILL)
            wait_until(lambda: send_request(url, "GET", "/healthz")[0] == 503, "status 503")
            assert json.loads(send_request(url, "GET", "/api/v1/node")[1])["leader_url"] == ""
            assert send_request(url, "GET", "/livez")[0] == 200
            s3_faults.clear()
            for path in ("/healthz", "/readyz"):
                wait_until(lambda path=path: send_request(url, "GET", path)[0] == 200, f"status 200 of {path}")


def test_every_api_error_has_a_body(tmp_path):
    write_live_job(tmp_path / "job.sql")
    job = {"name": "job", "sql": (tmp_path / "job.sql").read_text(), "from_savepoint": str(tmp_path / "savepoint")}
    (tmp_path / "savepoint").mkdir()
    (tmp_path / "savepoint" / "savepoint").write_text("corrupt")
    json_type = {"Content-Type": "application/json"}
    with start_node(tmp_path):
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        for request, expected_status, expected_text in [
            (("GET", "/api/v1/unknown"), 404, "no endpoint"),
            (("GET", "/api/v1/unknown", None, {"Range": "bytes=0-1"}), 404, "no endpoint"),
            (("GET", "/" + "a" * 10_000), 414, "too long"),
            (("UNKNOWN", "/"), 400, "malformed"),
            (("POST", "/api/v1/jobs", " " * (17 << 20), json_type), 413, "exceeds 16777216 bytes"),
            (("POST", "/api/v1/dry-run", json.dumps(job), json_type), 500, "savepoint"),
        ]:
            status, body = send_request(url, *request)
            assert status == expected_status
            assert expected_text in json.loads(body)["error"]


@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("uses_url", [False, True])
def test_stop_of_a_run_exits_with_0(tmp_path, node_count, uses_url):
    write_live_job(tmp_path / "job.sql")
    with ObservedJob(tmp_path, "--nodes", node_count) as job:
        url = wait_for_nodes(tmp_path, node_count)[-1]["api_url"]
        options = ["--url", url, "--store", "unused"] if uses_url else []
        assert run_lockstep(tmp_path, "stop", "job", *options).stdout == "Job 'job' has stopped.\n"
        job.wait_for_exit(0)


@pytest.mark.parametrize("node_count", [1, 2])
def test_sigusr1_does_not_stop_a_run(tmp_path, node_count):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", node_count) as job:
        job.wait_for_checkpoints(1)
        for process_id in (job.process.pid, *job.list_child_ids()):
            os.kill(process_id, signal.SIGUSR1)
        job.wait_for_checkpoints(20)
        assert "Stopped at checkpoint" in job.stop()


def test_run_exits_without_an_acknowledgement_of_its_stop(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with ObservedJob(tmp_path) as job:
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        for path, expected_status in (("/api/v1/acknowledge-stop", 400), ("/api/v1/jobs/job/stop", 200)):
            assert send_request(url, "POST", path, "{}", {"Content-Type": "application/json"})[0] == expected_status
        assert "Stopped at checkpoint" in job.wait_for_exit(0)


@pytest.mark.parametrize("fault", ["timeout", "disconnection"])
def test_client_repeats_an_interrupted_tls_handshake(tmp_path, fault):
    options = write_token(tmp_path / "token")
    write_live_job(tmp_path / "job.sql", seconds=1, is_real_time=False)
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", find_free_port())))
        listener.settimeout(60)
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        arguments = ["submit", "job.sql", "--url", f"https://{address}", *options]
        client = stack.enter_context(BackgroundProcess(tmp_path, *arguments))
        with listener.accept()[0] as connection:
            while connection.recv(1 << 16) and fault == "timeout":  # Until the client gives up.
                pass
        client.wait_until(lambda: select.select([listener], [], [], 0)[0], "a second connection")


def test_json_log_has_the_report_of_a_change(tmp_path):
    path = tmp_path / "job.sql"
    write_live_job(path)
    for _ in range(2):
        with RunningJob(tmp_path, "--log-format", "json", "--allow-changes") as job:
            job.wait_for_checkpoints(1)
            messages = [json.loads(line)["message"] for line in job.stop().splitlines()]
        path.write_text(path.read_text().replace("SUM(", "MAX("))
    assert any("users" in message and "scores" in message for message in messages)


def test_failed_submissions_leave_few_manifests(tmp_path):
    write_partitions(tmp_path / "input", [["malformed"]])
    write_event_job(tmp_path)
    with start_node(tmp_path):
        for _ in range(8):
            submit_job(tmp_path, "job.sql", "--wait", expected_status=FAILED_STATUS)
    assert len(list((tmp_path / ".lockstep" / "manifests").iterdir())) <= 4


def test_job_name_that_the_status_page_cannot_request_is_refused(tmp_path):
    write_live_job(tmp_path / "job.sql")
    body = json.dumps({"name": "..", "sql": (tmp_path / "job.sql").read_text()})
    with start_node(tmp_path):
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        assert send_request(url, "POST", "/api/v1/jobs", body, {"Content-Type": "application/json"})[0] == 400


def test_manual_has_every_field_of_a_submission():
    source = (PROJECT_ROOT / "src" / "server" / "job_submission.cpp").read_text()
    manual = (PROJECT_ROOT / "docs" / "http-api.md").read_text()
    assert [field for field in re.findall(r'key == "(\w+)"', source) if f"`{field}`" not in manual] == []


def test_run_outlasts_an_outage_of_s3_at_its_start(s3_faults, tmp_path):
    write_live_job(tmp_path / "job.sql")
    s3_faults.append(503)
    with RunningJob(tmp_path, "--store", f"s3://{BUCKET}/run-outage") as job:
        job.wait_until(lambda: "waiting for the store" in job.read_log(), "a warning")
        s3_faults.clear()
        job.wait_for_checkpoints(1)


def test_run_outlasts_the_death_of_a_child_during_an_outage_of_s3(s3_faults, tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--store", f"s3://{BUCKET}/child-outage", "--nodes", 3) as job:
        job.wait_for_checkpoints(1)
        s3_faults.append(503)
        os.kill(job.list_child_ids()[-1], signal.SIGKILL)
        time.sleep(12)  # Longer than the S3 client's retries.
        s3_faults.clear()
        job.wait_for_checkpoints(3)


def test_node_outlasts_an_outage_of_s3_at_its_start(s3_faults, tmp_path):
    options = ["--store", f"s3://{BUCKET}/outage"]
    s3_faults.append(503)
    with start_node(tmp_path, *options) as node:
        time.sleep(10)
        s3_faults.clear()
        node.wait_until(lambda: "leading 1 node" in node.read_log(), "a term")


@pytest.mark.parametrize("outage_seconds", [0, 15])
def test_run_outlasts_an_outage_of_s3_after_the_end_of_its_job(outage_seconds, minio, tmp_path):
    """The outage starts with the first request after the last child has exited."""
    write_partitions(tmp_path / "input", [['{"k":0,"t":"2024-01-01 00:00:00"}']])
    write_event_job(tmp_path)
    request_times = []

    def choose_fault(*_):
        if not any(tmp_path.glob("output/results/part-*")) or job.list_child_ids():
            return None
        request_times.append(time.monotonic())
        return 503 if request_times[-1] - request_times[0] < outage_seconds else None

    arguments = ["run", "job.sql", "--nodes", 2, "--parallelism", 1, "--store", f"s3://{BUCKET}/end-{outage_seconds}"]
    with (
        run_s3_proxy(minio.port, choose_fault) as proxy,
        BackgroundProcess(tmp_path, *arguments, environment=minio.get_environment(proxy.server_port)) as job,
    ):
        job.wait_for_exit(0)
