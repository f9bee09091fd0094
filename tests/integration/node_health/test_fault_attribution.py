"""The cluster distinguishes a fault of one node from a fault of a server and from a wrong configuration."""

import contextlib
import functools
import random
import subprocess
import threading
import time
import uuid

import background_process
import pytest
from background_process import BackgroundProcess
from cluster_client import start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_kafka_proxy, run_s3_proxy
from faulty_node_clusters import NODE_COUNT, ONE_PARTITION_SOURCE
from kafka_jobs import create_topic, get_table_options, write_job
from live_job import write_live_job
from lockstep_command import BINARY, FAILED_STATUS
from minio_server import BUCKET
from server_process import wait_until


def has_upload_standby(nodes):
    return any("uploads to the store stall" in node.read_log() for node in nodes)


def test_uploads_that_hang_for_all_nodes_put_none_into_standby(minio, monkeypatch, tmp_path):
    is_faulty = threading.Event()
    store_options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]

    def choose_fault(method, path):
        return "hang" if is_faulty.is_set() and method == "PUT" and "/parts/" in path else None

    write_job(tmp_path, ONE_PARTITION_SOURCE, source_columns="bidder_id BIGINT", sink_columns="bidder_id BIGINT")
    with run_s3_proxy(minio.port, choose_fault) as proxy, contextlib.ExitStack() as stack:
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        nodes = [stack.enter_context(start_node(tmp_path, *store_options)) for _ in range(NODE_COUNT)]
        wait_for_nodes(tmp_path, NODE_COUNT, *store_options)
        submit_job(tmp_path, "job.sql", *store_options)
        wait_for_checkpoints(tmp_path, "job", 5, *store_options)
        is_faulty.set()
        with pytest.raises(TimeoutError):
            wait_until(lambda: has_upload_standby(nodes), "a standby", 25)


@pytest.mark.xdist_group("fault_attribution")
@pytest.mark.parametrize("hang_counts", [(1, 3, 0), (0, 3, 0)])
def test_uploads_that_hang_by_chance_put_no_node_into_standby(hang_counts, minio, monkeypatch, tmp_path):
    """`hang_counts` has, for each node, the number of consecutive uploads that hang."""
    remaining_counts = [0] * NODE_COUNT
    store_options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]

    def choose_fault(node_index, method, path):
        if method != "PUT" or "/parts/" not in path or remaining_counts[node_index] <= 0:
            return None
        remaining_counts[node_index] -= 1
        return "hang"

    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    write_live_job(tmp_path / "job.sql")
    with contextlib.ExitStack() as stack:
        nodes = []
        for index in range(NODE_COUNT):
            proxy = stack.enter_context(run_s3_proxy(minio.port, functools.partial(choose_fault, index)))
            environment = minio.get_environment(proxy.server_port)
            arguments = ["node", "--parallelism", 1, *store_options]
            nodes.append(stack.enter_context(BackgroundProcess(tmp_path, *arguments, environment=environment)))
        wait_for_nodes(tmp_path, NODE_COUNT, *store_options)
        submit_job(tmp_path, "job.sql", *store_options)
        wait_for_checkpoints(tmp_path, "job", 2, *store_options)
        remaining_counts[:] = hang_counts
        wait_until(lambda: max(remaining_counts) <= 0 or has_upload_standby(nodes), "the last hanging upload", 90)
        wait_for_checkpoints(tmp_path, "job", 2, *store_options)
        assert not has_upload_standby(nodes)


def test_submission_with_a_new_sink_on_a_read_only_volume_fails(monkeypatch, tmp_path):
    if subprocess.run("unshare -rm true", shell=True, capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    (tmp_path / "output").mkdir()
    wrapper_path = tmp_path / "run-in-namespace"
    mount_script = f'mount -t tmpfs -o ro tmpfs output && exec "{BINARY}" "$@"'
    wrapper_path.write_text(f"#!/bin/sh\nexec unshare -rm sh -c '{mount_script}' sh \"$@\"\n")
    wrapper_path.chmod(0o755)
    monkeypatch.setattr(background_process, "BINARY", wrapper_path)
    write_live_job(tmp_path / "job.sql")
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        assert "Read-only file system" in submit_job(tmp_path, "job.sql", expected_status=FAILED_STATUS).stderr


@pytest.mark.xdist_group("kafka_connectivity")
def test_node_whose_requests_to_the_broker_often_hang_goes_into_standby(kafka, driver, tmp_path):
    generator = random.Random(0)
    is_faulty = threading.Event()

    def handle_request(_api_key, frame, forward):
        if is_faulty.is_set() and b"faulty-node" in frame and generator.random() < 0.5:
            time.sleep(8)
        return forward()

    source = get_table_options(kafka, create_topic(driver, 2 * NODE_COUNT), "PROXY")
    write_job(tmp_path, source | {"properties.client.id": "${env:CLIENT_ID}"})
    with run_kafka_proxy(kafka, handle_request), contextlib.ExitStack() as stack:
        for node_count, client_id in enumerate(["healthy-node", "healthy-node", "faulty-node"], start=1):
            node = BackgroundProcess(tmp_path, "node", "--parallelism", 1, environment={"CLIENT_ID": client_id})
            stack.enter_context(node)
            wait_for_nodes(tmp_path, node_count)
        submit_job(tmp_path, "job.sql")
        is_faulty.set()
        wait_until(lambda: "alone cannot reach" in node.read_log(), "the standby", 35)
