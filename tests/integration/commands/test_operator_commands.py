"""A command that exits with 0 has acted on the store and the savepoint that it names."""

import json
import threading
import urllib.request
from contextlib import ExitStack

import pytest
from background_process import BackgroundProcess, RunningJob
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_s3_proxy
from live_job import finish_live_job, write_live_job
from lockstep_command import REFUSED_STATUS, run_lockstep
from minio_server import BUCKET
from server_process import find_free_port, wait_until


def run_for_checkpoints(directory, count, *options):
    with RunningJob(directory, *options) as job:
        job.wait_for_checkpoints(count)
        job.stop()


def inspect_savepoint(directory, location):
    return json.loads(run_lockstep(directory, "savepoint", "inspect", location).stdout)


@pytest.fixture
def s3_location(minio, monkeypatch, tmp_path):
    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    return f"s3://{BUCKET}/{tmp_path.name}"


@pytest.mark.parametrize("kills_first_command", [True, False])
def test_delayed_create_keeps_the_savepoint_of_its_repetition(kills_first_command, minio, s3_location, tmp_path):
    has_request, is_released = threading.Event(), threading.Event()

    def delay_write(method, _):
        if method == "PUT":
            has_request.set()
            is_released.wait()

    write_live_job(tmp_path / "job.sql")
    run_for_checkpoints(tmp_path, 10)
    arguments = ["savepoint", "create", s3_location]
    with (
        run_s3_proxy(minio.port, delay_write) as proxy,
        BackgroundProcess(tmp_path, *arguments, environment=minio.get_environment(proxy.server_port)) as first_command,
    ):
        try:
            first_command.wait_until(has_request.is_set, "the first write")
            run_lockstep(tmp_path, *arguments)
            description = inspect_savepoint(tmp_path, s3_location)
            old_parts = list(tmp_path.glob(".lockstep/parts/*/[0-9]*"))
            with RunningJob(tmp_path) as job:
                job.wait_until(lambda: not any(path.exists() for path in old_parts), "the deletion of the old parts")
                job.stop()
            if kills_first_command:
                first_command.process.kill()
        finally:
            is_released.set()
        first_command.process.wait(120)
    assert inspect_savepoint(tmp_path, s3_location) == description


@pytest.mark.parametrize("reuses_port", [False, True])
def test_stop_does_not_affect_the_cluster_of_another_store(reuses_port, tmp_path):
    write_live_job(tmp_path / "job.sql")
    address = f"127.0.0.1:{find_free_port()}"
    with start_node(tmp_path, "--store", "old", "--api", address):
        wait_for_nodes(tmp_path, 1, "--store", "old")
    with start_node(tmp_path, "--api", address if reuses_port else "127.0.0.1:0"):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_for_checkpoints(tmp_path, "job", 1)
        with BackgroundProcess(tmp_path, "stop", "job", "--store", "old") as client:
            client.process.wait(120)
        assert get_status(tmp_path, "job")["state"] == "running"


@pytest.mark.parametrize("is_copy_ahead", [False, True])
def test_savepoint_of_another_branch_is_refused(is_copy_ahead, tmp_path):
    def create_savepoint(store, min_checkpoint_id, *options):
        write_live_job(tmp_path / "job.sql", output=f"{store}-output")
        run_for_checkpoints(tmp_path, min_checkpoint_id, "--store", store, *options)
        location = f"{store}-{min_checkpoint_id}"
        run_lockstep(tmp_path, "savepoint", "create", location, "--store", store)
        return location, inspect_savepoint(tmp_path, location)["checkpoint"]

    first_location, _ = create_savepoint("original", 1)
    _, copy_checkpoint_id = create_savepoint("copy", 1, "--from-savepoint", first_location, "--allow-changes")
    location, checkpoint_id = create_savepoint("original", copy_checkpoint_id + 1)
    if is_copy_ahead:
        create_savepoint("copy", checkpoint_id + 1)
    write_live_job(tmp_path / "job.sql", is_real_time=False)
    options = ["--store", "copy", "--from-savepoint", location, "--allow-changes", "--parallelism", 2]
    run_lockstep(tmp_path, "run", "job.sql", *options, expected_status=REFUSED_STATUS)


@pytest.mark.parametrize("scheme", ["s3", "s3a", "file"])
def test_savepoint_is_restored_from_the_location_that_created_it(scheme, s3_location, tmp_path):
    location = f"file://{tmp_path}/saved" if scheme == "file" else s3_location.replace("s3", scheme, 1)
    write_live_job(tmp_path / "job.sql")
    run_for_checkpoints(tmp_path, 1)
    run_lockstep(tmp_path, "savepoint", "create", location)
    inspect_savepoint(tmp_path, location)
    finish_live_job(tmp_path, "--store", "new", "--from-savepoint", location)


@pytest.mark.parametrize("submission_count", [7, 8])
def test_liveness_probe_is_answered_during_slow_restores(submission_count, minio, tmp_path):
    requested_paths, is_released = set(), threading.Event()

    def delay_request(_, path):
        requested_paths.add(path)
        is_released.wait()

    write_live_job(tmp_path / "job.sql")
    with ExitStack() as stack:
        proxy = stack.enter_context(run_s3_proxy(minio.port, delay_request))
        stack.callback(is_released.set)
        environment = minio.get_environment(proxy.server_port)
        stack.enter_context(BackgroundProcess(tmp_path, "node", "--parallelism", 1, environment=environment))
        [node] = wait_for_nodes(tmp_path, 1)
        for index in range(submission_count):
            options = ["--name", f"job{index}", "--from-savepoint", f"s3://{BUCKET}/slow{index}"]
            stack.enter_context(BackgroundProcess(tmp_path, "submit", "job.sql", *options))
        wait_until(lambda: len(requested_paths) == submission_count, "a request for each savepoint")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(node["api_url"] + "/livez", timeout=15).close()
