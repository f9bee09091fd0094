"""Reading a job's SQL, and deleting a job that has ended."""

import json
import os
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

from api_requests import send_request
from cluster_client import get_status, start_cluster, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import compute_expected_rows, write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from minio_server import BUCKET
from server_process import wait_until


def list_job_names(directory):
    return [job["name"] for job in get_status(directory)["jobs"]]


def list_checkpoint_files(directory, job_id):
    paths = (path for kind in ("parts", "manifests", "definitions") for path in directory.glob(f"*/{kind}/**/*"))
    return [path for path in paths if path.is_file() and job_id in str(path)]


def test_deleted_job_is_gone_and_its_savepoint_still_restores(tmp_path):
    write_live_job(tmp_path / "job.sql")
    write_live_job(tmp_path / "other.sql", output="other")
    with start_cluster(tmp_path, 3) as cluster:
        for name in ("job", "other"):
            submit_job(tmp_path, f"{name}.sql")
        wait_until(lambda: read_committed_rows(tmp_path / "output"), "the first window")
        assert "stop it first" in run_lockstep(tmp_path, "delete", "job", expected_status=REFUSED_STATUS).stderr
        run_lockstep(tmp_path, "stop", "job")
        run_lockstep(tmp_path, "savepoint", "create", "savepoint", "--name", "job")
        (tmp_path / "kept").mkdir()
        (tmp_path / "savepoint").rename(tmp_path / "kept/savepoint")
        job_id = get_status(tmp_path, "job")["id"]
        assert list_checkpoint_files(tmp_path, job_id)
        run_lockstep(tmp_path, "delete", "job")
        assert not list_checkpoint_files(tmp_path, job_id)
        assert "has no job" in run_lockstep(tmp_path, "delete", "job", expected_status=REFUSED_STATUS).stderr

        os.kill(cluster.find_node_process_id(wait_for_nodes(tmp_path, 3)[0]["id"]), signal.SIGKILL)
        wait_for_checkpoints(tmp_path, "other", 3)
        assert list_job_names(tmp_path) == ["other"]
        assert run_lockstep(tmp_path, "status", "other", "--sql").stdout == (tmp_path / "other.sql").read_text()

        write_live_job(tmp_path / "job.sql", is_real_time=False)
        submit_job(tmp_path, "job.sql", "--from-savepoint", tmp_path / "kept/savepoint", "--wait")
        assert run_lockstep(tmp_path, "status", "job", "--sql").stdout == (tmp_path / "job.sql").read_text()
    assert read_committed_rows(tmp_path / "output") == compute_expected_rows()
    run_lockstep(tmp_path, "verify", "job.sql", "--name", "job")


def test_failed_job_is_deleted_only_with_its_unpublished_rows(tmp_path):
    write_live_job(tmp_path / "job.sql")
    failing_sum = "SUM(fraud_score + 1 / (SECOND(event_time) - 3))"
    (tmp_path / "job.sql").write_text((tmp_path / "job.sql").read_text().replace("SUM(fraud_score)", failing_sum))
    with start_cluster(tmp_path, 1):
        submit_job(tmp_path, "job.sql", "--wait", expected_status=FAILED_STATUS)
        assert "--discard-output" in run_lockstep(tmp_path, "delete", "job", expected_status=REFUSED_STATUS).stderr
        run_lockstep(tmp_path, "delete", "job", "--discard-output")
        assert list_job_names(tmp_path) == []


def post_request(url, path, body=None):
    return send_request(
        url, "POST", f"/api/v1/jobs{path}", json.dumps(body or {}), {"Content-Type": "application/json"}
    )


def test_deletion_that_loses_to_a_retirement_is_refused(minio, monkeypatch, tmp_path):
    is_armed, is_delaying, is_released = (threading.Event() for _ in range(3))

    def delay_append(method, path):
        if is_armed.is_set() and method == "PUT" and "/log/" in path:
            is_delaying.set()
            is_released.wait()

    write_live_job(tmp_path / "job.sql")
    store = ["--store", f"s3://{BUCKET}/retired-job"]
    with run_s3_proxy(minio.port, delay_append) as proxy, ThreadPoolExecutor(1) as executor:
        for name, value in minio.get_environment().items():
            monkeypatch.setenv(name, value)
        leader_environment = minio.get_environment(proxy.server_port)
        with start_node(tmp_path, "--store", "new"), start_cluster(tmp_path, 1, *store, environment=leader_environment):
            url = wait_for_nodes(tmp_path, 1, *store)[0]["api_url"]
            wait_for_nodes(tmp_path, 1, "--store", "new")
            submit_job(tmp_path, "job.sql", *store)
            wait_for_checkpoints(tmp_path, "job", 1, *store)
            run_lockstep(tmp_path, "stop", "job", *store)
            is_armed.set()
            try:
                wait_until(is_delaying.is_set, "the leader's next append")
                deletion = executor.submit(post_request, url, "/job/delete")
                submit_job(tmp_path, "job.sql", "--store", "new", "--predecessor", store[1])
            finally:
                is_released.set()
            assert deletion.result()[0] != 200
            result = run_lockstep(tmp_path, "delete", "job", *store, expected_status=REFUSED_STATUS)
            assert "keeps it retired" in result.stderr
            assert get_status(tmp_path, *store)["nodes"][0]["api_url"] == url
            run_lockstep(tmp_path, "savepoint", "create", "savepoint", *store)


def test_deletion_ends_a_live_edit(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with start_node(tmp_path) as node, ThreadPoolExecutor(1) as executor:
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        # The leader's tick also ends the edit, if it falls between the stop and the deletion.
        for round_index in range(4):
            write_live_job(tmp_path / "job.sql", output=f"output-{round_index}")
            submit_job(tmp_path, "job.sql")
            wait_for_checkpoints(tmp_path, "job", 1)
            with socket.create_server(("127.0.0.1", 0)) as silent_broker:
                address = f"127.0.0.1:{silent_broker.getsockname()[1]}"
                added_sink = (
                    "CREATE TABLE copies (bidder_id BIGINT) WITH ('connector' = 'kafka', 'topic' = 'copies', "
                    f"'format' = 'json', 'properties.bootstrap.servers' = '{address}');"
                    "INSERT INTO copies SELECT bidder_id FROM bid;"
                )
                sql = (tmp_path / "job.sql").read_text() + added_sink
                edit = executor.submit(post_request, url, "", {"name": "job", "sql": sql, "allow_changes": True})
                silent_broker.settimeout(60)
                with silent_broker.accept()[0]:
                    post_request(url, "/job/stop")
                    while (response := post_request(url, "/job/delete"))[0] != 200:
                        assert "it is running" in response[1]
                    assert "The edit was not applied" in edit.result()[1]
        assert node.process.poll() is None


def test_deletion_of_a_job_that_a_joining_node_waits_for(minio, monkeypatch, tmp_path):
    is_armed, is_released = threading.Event(), threading.Event()

    def has_started_join():
        status = get_status(tmp_path, *store)
        return status["move"] or len(status["nodes"]) == 2

    def fail_checkpoint(method, path):
        if not is_armed.is_set() or method != "PUT" or "/manifests/" not in path:
            return None
        is_released.wait()
        return 400

    write_live_job(tmp_path / "job.sql")
    store = ["--store", f"s3://{BUCKET}/failed-job"]
    with run_s3_proxy(minio.port, fail_checkpoint) as proxy:
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        with start_node(tmp_path, *store) as leader:
            wait_for_nodes(tmp_path, 1, *store)
            submit_job(tmp_path, "job.sql", *store)
            wait_for_checkpoints(tmp_path, "job", 1, *store)
            is_armed.set()
            with start_node(tmp_path, *store):
                try:
                    wait_until(has_started_join, "the planned change")
                finally:
                    is_released.set()
                wait_until(lambda: get_status(tmp_path, "job", *store)["state"] == "failed", "the failure")
                run_lockstep(tmp_path, "delete", "job", "--discard-output", *store)
                leader.wait_until(lambda: len(get_status(tmp_path, *store)["nodes"]) == 2, "the join")
