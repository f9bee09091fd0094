"""`--from-savepoint` for a store that already has the job, while the savepoint cannot be read."""

import shutil

import pytest
from background_process import BackgroundProcess, RunningJob
from cluster_client import start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from event_jobs import ObservedJob, format_event, read_audit, verify_job, write_event_job
from fault_proxies import run_s3_proxy
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options
from live_job import write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from minio_server import BUCKET
from server_process import find_free_port


@pytest.mark.xdist_group("control_plane_faults")
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_killed_restore_keeps_the_overrides_of_the_earlier_restore(
    is_interrupted, kafka, driver, minio, monkeypatch, tmp_path
):
    listing_paths = []

    def block_listing(_, path):
        if "list-type" not in path:
            return None
        listing_paths.append(path)
        return "hang"

    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    older_location = f"s3://{BUCKET}/older-{is_interrupted}"
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic)
    driver.produce(topic, [Message(format_event(seconds), 0) for seconds in range(25)])
    with ObservedJob(write_event_job(tmp_path, source)) as job:
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", older_location)
    with ObservedJob(write_event_job(tmp_path, source | {"scan.watermark.idle-timeout": "500ms"})) as job:
        job.wait_for_committed_events(20)
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", "newer")
    shutil.rmtree(tmp_path / ".lockstep")

    write_event_job(tmp_path, source | {"properties.bootstrap.servers": f"127.0.0.1:{find_free_port()}"})
    with RunningJob(tmp_path, "--from-savepoint", "newer") as job:
        job.wait_until(lambda: "will restart" in job.read_log(), "a failed start")
    write_event_job(tmp_path, source)
    with run_s3_proxy(minio.port, block_listing) as proxy:
        environment = minio.get_environment(proxy.server_port if is_interrupted else None)
        with BackgroundProcess(
            tmp_path, "run", "job.sql", "--from-savepoint", older_location, environment=environment
        ) as job:
            if is_interrupted:
                job.wait_until(lambda: listing_paths, "the listing of the savepoint's overrides")
            else:
                assert "would repeat rows" in job.wait_for_exit(FAILED_STATUS)
    if is_interrupted:
        assert "idle" in [override["kind"] for override in read_audit(tmp_path, "--overrides")]
        # Up to release 0.4.0, such a restore had deleted those overrides, and left this marker.
        for path in list(tmp_path.glob(".lockstep/manifests/*")):
            path.with_name(f"{path.name}-replaced").touch()
        assert "was interrupted" in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    with RunningJob(tmp_path, "--from-savepoint", "newer") as job:
        job.wait_for_checkpoints(2)
        job.stop()
    verify_job(tmp_path)
    assert "idle" in [override["kind"] for override in read_audit(tmp_path, "--overrides")]


def test_submit_reports_that_it_ignores_an_unreadable_savepoint(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        wait_for_checkpoints(tmp_path, "job", 1)
        run_lockstep(tmp_path, "stop", "job")
        with BackgroundProcess(tmp_path, "submit", "job.sql", "--from-savepoint", "missing") as client:
            client.process.wait(120)
            assert "savepoint" in client.read_log()
