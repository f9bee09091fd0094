"""Restores, stops, signals, stored secrets and the mount of a directory store, under faults and unusual input."""

import os
import shutil
import signal
import subprocess
import threading

import background_process
import pytest
from background_process import BackgroundProcess, RunningJob
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from event_jobs import ObservedJob, format_event, read_audit, verify_job, write_event_job
from fault_proxies import run_s3_proxy
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from live_job import finish_live_job, write_live_job
from lockstep_command import BINARY, FAILED_STATUS, REFUSED_STATUS, run_lockstep
from minio_server import BUCKET
from server_process import find_free_port, wait_until


def set_environment(monkeypatch, variables):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)


@pytest.mark.xdist_group("control_plane_faults")
def test_delayed_restore_keeps_the_overrides_of_the_running_job(kafka, driver, minio, monkeypatch, tmp_path):
    has_request, is_released = threading.Event(), threading.Event()

    def delay_request(*_):
        has_request.set()
        is_released.wait()

    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic)
    location = f"s3://{BUCKET}/delayed"
    set_environment(monkeypatch, minio.get_environment())
    driver.produce(topic, [Message(format_event(seconds), 0) for seconds in range(25)])
    with ObservedJob(write_event_job(tmp_path, source)) as job:
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", location)
    shutil.rmtree(tmp_path / ".lockstep")

    write_event_job(tmp_path, source | {"scan.watermark.idle-timeout": "500ms"})
    with run_s3_proxy(minio.port, delay_request) as proxy:
        set_environment(monkeypatch, minio.get_environment(proxy.server_port))
        with RunningJob(tmp_path, "--from-savepoint", location) as delayed_job:
            try:
                delayed_job.wait_until(has_request.is_set, "a request for the savepoint")
                delayed_job.process.send_signal(signal.SIGSTOP)
            finally:
                is_released.set()
            set_environment(monkeypatch, minio.get_environment())
            with ObservedJob(tmp_path, "--from-savepoint", location) as job:
                job.wait_for_committed_events(20)
                job.stop()
            overrides = read_audit(tmp_path, "--overrides")
            assert "idle" in [override["kind"] for override in overrides]
            delayed_job.process.send_signal(signal.SIGCONT)
            wait_until(
                lambda: delayed_job.process.poll() or delayed_job.count_checkpoints(), "a refusal or a checkpoint"
            )
            delayed_job.process.terminate()
            delayed_job.process.wait(120)
    remaining_overrides = read_audit(tmp_path, "--overrides")
    assert [override for override in overrides if override not in remaining_overrides] == []
    verify_job(tmp_path)


def test_same_command_resumes_after_access_to_the_savepoint_has_ended(minio, monkeypatch, tmp_path):
    location = f"s3://{BUCKET}/revoked"
    options = ["--store", "new", "--from-savepoint", location]
    set_environment(monkeypatch, minio.get_environment())
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", location)
    with RunningJob(tmp_path, *options) as job:
        job.wait_for_checkpoints(2)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "revoked")
    finish_live_job(tmp_path, *options)


def test_run_continues_after_sigterm_to_one_child(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", 3, "--parallelism", 1) as job:
        job.wait_for_checkpoints(2)
        os.kill(job.list_child_ids()[-1], signal.SIGTERM)
        job.wait_for_checkpoints(30)


def test_job_continues_without_a_follower_whose_store_has_become_read_only(monkeypatch, tmp_path):
    if subprocess.run("unshare -rm true", shell=True, capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    store_path = tmp_path / ".lockstep"
    wrapper_path = tmp_path / "run-in-namespace"
    mount_script = f'mount --bind "{store_path}" "{store_path}" && exec "{BINARY}" "$@"'
    wrapper_path.write_text(f"#!/bin/sh\nexec unshare -rm sh -c '{mount_script}' sh \"$@\"\n")
    wrapper_path.chmod(0o755)
    write_live_job(tmp_path / "job.sql")
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        monkeypatch.setattr(background_process, "BINARY", wrapper_path)
        with start_node(tmp_path) as follower:
            wait_for_nodes(tmp_path, 2)
            submit_job(tmp_path, "job.sql")
            wait_for_checkpoints(tmp_path, "job", 5)
            command = ["nsenter", "-t", str(follower.process.pid), "-U", "-m", "--preserve-credentials"]
            command += ["mount", "-o", "remount,bind,ro", store_path]
            # The remount fails while a file is open for writing.
            wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "a read-only mount")
            expected_count = get_status(tmp_path, "job")["checkpoint_count"] + 20

            def has_continued():
                status = get_status(tmp_path, "job")
                assert status["state"] == "running", status["error"]
                return status.get("checkpoint_count", 0) >= expected_count

            wait_until(has_continued, "20 more checkpoints")


def test_node_joins_or_exits_once_its_volume_is_mounted(tmp_path):
    (tmp_path / "empty").mkdir()
    (tmp_path / "mount").symlink_to("empty")
    (tmp_path / "new-mount").symlink_to(".lockstep")
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        with start_node(tmp_path, "--store", "mount") as node:
            node.wait_until(lambda: "leading 1 node" in node.read_log(), "a cluster in the empty mount point")
            (tmp_path / "new-mount").replace(tmp_path / "mount")

            def has_joined_or_failed():
                return node.process.poll() == FAILED_STATUS or len(get_status(tmp_path)["nodes"]) == 2

            wait_until(has_joined_or_failed, "the node to join or exit", timeout_seconds=30)


@pytest.mark.parametrize("user_info", ["user:2024;Summer", "user:2024?Summer", "team$user:Summer"])
def test_password_in_a_url_is_not_stored(user_info, tmp_path):
    write_live_job(tmp_path / "job.sql")
    options = {"connector": "kafka", "topic": "a", "properties.bootstrap.servers": "127.0.0.1:1"}
    options |= {"format": "avro-confluent", "avro-confluent.url": f"https://{user_info}@127.0.0.1:1"}
    with (tmp_path / "job.sql").open("a") as file:
        file.write(f"CREATE TABLE unused (id BIGINT) WITH ({format_options(options)});")
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        result = subprocess.run([BINARY, "submit", "job.sql", "--checkpoint-interval", "1h"], cwd=tmp_path)
    paths = [path for path in (tmp_path / ".lockstep").rglob("*") if path.is_file()]
    assert [path for path in paths if b"Summer" in path.read_bytes()] == []
    assert result.returncode == REFUSED_STATUS


def test_stop_continues_with_the_successor_of_a_paused_leader(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with start_node(tmp_path) as leader:
        wait_for_nodes(tmp_path, 1)
        with start_node(tmp_path) as follower:
            wait_for_nodes(tmp_path, 2)
            submit_job(tmp_path, "job.sql")
            wait_for_checkpoints(tmp_path, "job", 2)
            leader.process.send_signal(signal.SIGSTOP)
            with BackgroundProcess(tmp_path, "stop", "job") as client:
                follower.wait_until(lambda: "leading" in follower.read_log(), "a new leader")
                leader.process.send_signal(signal.SIGCONT)
                client.wait_for_exit(0)
            assert get_status(tmp_path, "job")["state"] == "stopped"


@pytest.mark.xdist_group("control_plane_faults")
@pytest.mark.parametrize("tries_damaged_savepoint", [False, True])
def test_failed_restore_keeps_the_overrides_of_the_earlier_restore(tries_damaged_savepoint, kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic)
    driver.produce(topic, [Message(format_event(seconds), 0) for seconds in range(25)])
    with ObservedJob(write_event_job(tmp_path, source)) as job:
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", "older")
    with ObservedJob(write_event_job(tmp_path, source | {"scan.watermark.idle-timeout": "500ms"})) as job:
        job.wait_for_committed_events(20)
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", "newer")
    shutil.rmtree(tmp_path / ".lockstep")

    write_event_job(tmp_path, source | {"properties.bootstrap.servers": f"127.0.0.1:{find_free_port()}"})
    with RunningJob(tmp_path, "--from-savepoint", "newer") as job:
        job.wait_until(lambda: "will restart" in job.read_log(), "a failed start")
    write_event_job(tmp_path, source)
    if tries_damaged_savepoint:
        shutil.rmtree(tmp_path / "older/parts")
        run_lockstep(tmp_path, "run", "job.sql", "--from-savepoint", "older", expected_status=FAILED_STATUS, timeout=60)
    with RunningJob(tmp_path, "--from-savepoint", "newer") as job:
        job.wait_for_checkpoints(2)
        job.stop()
    assert "idle" in [override["kind"] for override in read_audit(tmp_path, "--overrides")]
    verify_job(tmp_path)
