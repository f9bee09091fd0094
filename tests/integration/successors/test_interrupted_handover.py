"""A successor is killed at each write of its handover."""

import itertools
import queue
import uuid

import pytest
from background_process import RunningJob
from fault_proxies import run_s3_proxy
from kafka_jobs import make_messages, read_file_ids, write_job
from lockstep_command import REFUSED_STATUS, run_lockstep
from minio_server import BUCKET
from successor_jobs import create_source, run_until_id

pytestmark = pytest.mark.xdist_group("cluster_handovers")


def kill_at_write(directory, minio, write_index, options):
    """Kills `lockstep run` during that write to its stores, which still takes effect. Returns the write's path."""
    write_indexes = itertools.count()
    processes, paths = queue.SimpleQueue(), queue.SimpleQueue()

    def choose_fault(method, path):
        if method == "PUT" and "/probe/" not in path and next(write_indexes) == write_index:
            processes.get().kill()
            paths.put(path)

    with run_s3_proxy(minio.port, choose_fault) as proxy, pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", minio.get_environment(proxy.server_port)["AWS_ENDPOINT_URL_S3"])
        with RunningJob(directory, *options) as job:
            processes.put(job.process)
            return paths.get(timeout=60)


def test_the_same_command_completes_an_interrupted_handover(kafka, driver, minio, monkeypatch, tmp_path):
    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    topic, source = create_source(kafka, driver)
    write_job(tmp_path, source)
    prefix = f"s3://{BUCKET}/{uuid.uuid4().hex}"
    run_until_id(tmp_path, 9, "--store", f"{prefix}/store-0")
    for index in itertools.count():
        predecessor = f"{prefix}/store-{index}"
        options = ["--store", f"{prefix}/store-{index + 1}", "--predecessor", predecessor]
        path = kill_at_write(tmp_path, minio, index, options)
        driver.produce(topic, make_messages([10 + index]))
        run_until_id(tmp_path, 10 + index, *options)
        assert read_file_ids(tmp_path) == list(range(11 + index))
        for refused_options in (["--store", predecessor], ["--predecessor", predecessor]):
            result = run_lockstep(tmp_path, "run", "job.sql", *refused_options, expected_status=REFUSED_STATUS)
            assert "is retired" in result.stderr
        if f"/store-{index + 1}/log/" in path:
            break
    assert index >= 3  # The manifest, the handover seed and the retirement precede the successor's log entry.
