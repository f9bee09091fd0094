"""A restore starts from the savepoint that it names, and harms neither that savepoint nor another job."""

import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from background_process import BackgroundProcess, RunningJob
from cluster_client import get_status, start_node, submit_job, wait_for_nodes
from event_jobs import ObservedJob, format_event, read_audit, write_event_job
from fault_proxies import run_s3_proxy
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options
from live_job import compute_expected_rows, finish_live_job, write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from minio_server import BUCKET


def create_savepoint(directory, name):
    """Continues the live job until it has published further rows."""
    file_count = len(list(directory.glob("output/scores/part-*")))
    write_live_job(directory / "job.sql")
    with RunningJob(directory) as job:
        job.wait_until(lambda: len(list(directory.glob("output/scores/part-*"))) > file_count, "further rows")
        job.stop()
    run_lockstep(directory, "savepoint", "create", name)


def test_one_of_two_concurrent_restores_is_refused(minio, monkeypatch, tmp_path):
    def delay_import(_, path):
        if "/parts/" in path:
            time.sleep(0.5)

    def restore_job(name):
        write_live_job(tmp_path / f"{name}.sql", output=name)
        options = ["--store", "cluster", "--from-savepoint", location, "--allow-changes"]
        with BackgroundProcess(tmp_path, "submit", f"{name}.sql", *options) as client:
            return client.process.wait(120)

    location = f"s3://{BUCKET}/saved"
    with run_s3_proxy(minio.port, delay_import) as proxy, ThreadPoolExecutor(2) as executor:
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        create_savepoint(tmp_path, location)
        with start_node(tmp_path, "--store", "cluster"):
            wait_for_nodes(tmp_path, 1, "--store", "cluster")
            assert sorted(executor.map(restore_job, ["first", "second"])) == [0, REFUSED_STATUS]
            assert len(get_status(tmp_path, "--store", "cluster")["jobs"]) == 1


@pytest.mark.parametrize("command", [["run", "job.sql", "--from-savepoint", "saved"], ["run", "job.sql"], ["node"]])
def test_savepoint_is_refused_as_a_store(command, tmp_path):
    create_savepoint(tmp_path, "saved")
    paths = sorted((tmp_path / "saved").rglob("*"))
    result = run_lockstep(tmp_path, *command, "--store", "saved", expected_status=REFUSED_STATUS, timeout=30)
    assert "the store is a savepoint" in result.stderr
    assert sorted((tmp_path / "saved").rglob("*")) == paths


def test_current_savepoint_replaces_one_that_the_sinks_refused(tmp_path):
    create_savepoint(tmp_path, "older")
    create_savepoint(tmp_path, "newer")
    write_live_job(tmp_path / "job.sql", is_real_time=False)
    options = ["--store", "cluster", "--wait", "--from-savepoint"]
    with start_node(tmp_path, "--store", "cluster"):
        assert (
            "would repeat rows"
            in submit_job(tmp_path, "job.sql", *options, "older", expected_status=FAILED_STATUS).stderr
        )
        submit_job(tmp_path, "job.sql", *options, "newer")
    assert read_committed_rows(tmp_path / "output") == compute_expected_rows()


def test_forgotten_savepoint_is_restored_by_the_corrected_command(tmp_path):
    create_savepoint(tmp_path, "saved")
    result = run_lockstep(tmp_path, "run", "job.sql", "--store", "new", expected_status=FAILED_STATUS)
    assert "belongs to another job" in result.stderr
    finish_live_job(tmp_path, "--store", "new", "--from-savepoint", "saved")


def test_savepoint_that_the_job_does_not_continue_is_refused(tmp_path):
    create_savepoint(tmp_path, "saved")
    write_live_job(tmp_path / "job.sql", output="other")
    with RunningJob(tmp_path, "--store", "new") as job:
        job.wait_for_checkpoints(1)
    arguments = ["run", "job.sql", "--store", "new", "--from-savepoint", "saved"]
    assert "does not continue" in run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS, timeout=30).stderr


def test_same_command_resumes_with_or_without_its_savepoint(tmp_path):
    create_savepoint(tmp_path, "saved")
    options = ["--store", "new", "--from-savepoint", "saved"]
    for _ in range(2):
        with RunningJob(tmp_path, *options) as job:
            job.wait_for_checkpoints(2)
    shutil.rmtree(tmp_path / "saved")
    finish_live_job(tmp_path, *options)


@pytest.fixture
def idle_savepoints(kafka, driver, tmp_path):
    """Makes the savepoints `without_overrides` and, of the running job, `with_overrides`. Returns the first source."""
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic)
    driver.produce(topic, [Message(format_event(seconds), 0) for seconds in range(25)])
    with ObservedJob(write_event_job(tmp_path, source)) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", "without_overrides")
    with ObservedJob(write_event_job(tmp_path, source | {"scan.watermark.idle-timeout": "500ms"})) as job:
        job.wait_for_committed_events(20)
    run_lockstep(tmp_path, "savepoint", "create", "with_overrides")
    assert list(tmp_path.glob("with_overrides/overrides/*/*"))
    shutil.rmtree(tmp_path / ".lockstep")
    return source


@pytest.mark.xdist_group("savepoint_admission")
def test_refused_restore_leaves_no_overrides(idle_savepoints, tmp_path):
    write_event_job(tmp_path, idle_savepoints, sink=FILE_SINK | {"path": "new"})
    run_lockstep(tmp_path, "run", "job.sql", "--from-savepoint", "with_overrides", expected_status=REFUSED_STATUS)
    assert not [path for path in (tmp_path / ".lockstep").rglob("*") if path.is_file()]
    last_checkpoint = json.loads(run_lockstep(tmp_path, "savepoint", "inspect", "with_overrides").stdout)["checkpoint"]
    shutil.copytree(
        tmp_path / "with_overrides/overrides", tmp_path / ".lockstep/overrides"
    )  # As after a killed import.
    options = ["--from-savepoint", "without_overrides", "--allow-changes", "--checkpoint-interval", "10ms"]
    with RunningJob(tmp_path, *options) as job:
        job.wait_for_checkpoints(last_checkpoint)
        job.stop()
    assert "idle" not in [override["kind"] for override in read_audit(tmp_path, "--overrides")]


@pytest.mark.xdist_group("savepoint_admission")
@pytest.mark.usefixtures("idle_savepoints")
def test_inspect_reports_every_damaged_or_missing_object(tmp_path):
    for path in [path for path in (tmp_path / "with_overrides").rglob("*") if path.is_file() and path.stat().st_size]:
        content = path.read_bytes()
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
        run_lockstep(tmp_path, "savepoint", "inspect", "with_overrides", expected_status=FAILED_STATUS)
        path.unlink()
        run_lockstep(tmp_path, "savepoint", "inspect", "with_overrides", expected_status=FAILED_STATUS)
        path.write_bytes(content)
    run_lockstep(tmp_path, "savepoint", "inspect", "with_overrides")


def test_working_directory_need_not_be_utf8(tmp_path):
    directory = tmp_path / os.fsdecode(b"r\xe9sultats")
    directory.mkdir()
    write_live_job(directory / "job.sql")
    with RunningJob(directory) as job:
        job.wait_for_checkpoints(1)
    run_lockstep(directory, "savepoint", "create", "saved")
    finish_live_job(directory, "--store", "new", "--from-savepoint", "saved")
