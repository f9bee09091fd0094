"""Nodes with a fault of their own go into standby, so that the job continues on the other nodes."""

import contextlib
import functools
import itertools
import threading
import time
import uuid

import pytest
from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_kafka_proxy, run_s3_proxy
from faulty_node_clusters import NODE_COUNT, ONE_PARTITION_SOURCE
from isolated_nodes import PARTITION_COUNT, start_client_node
from kafka_jobs import create_topic, get_table_options, make_messages, read_file_ids, write_job
from live_job import write_live_job
from minio_server import BUCKET
from server_process import wait_until

API_VERSIONS_KEY = 18
RECOVERY_TIMEOUT_SECONDS = 35


@pytest.mark.xdist_group("leader_without_broker")
def test_running_job_continues_beside_another_after_nodes_without_its_broker_join(kafka, driver, tmp_path):
    has_blocked_request = threading.Event()

    def handle_request(_api_key, frame, forward):
        if b"blocked-node" not in frame:
            return forward()
        has_blocked_request.set()
        return None

    topic = create_topic(driver, PARTITION_COUNT)
    driver.produce(topic, make_messages(range(600), PARTITION_COUNT))
    write_job(tmp_path, get_table_options(kafka, topic, "PROXY") | {"properties.client.id": "${env:CLIENT_ID}"})
    write_live_job(tmp_path / "live.sql", output="live-output")
    with run_kafka_proxy(kafka, handle_request), contextlib.ExitStack() as stack:
        for _ in range(2):
            stack.enter_context(start_client_node(tmp_path, "allowed-node"))
        wait_for_nodes(tmp_path, 2)
        submit_job(tmp_path, "live.sql")
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: read_file_ids(tmp_path) == list(range(600)), "600 rows")
        for _ in range(3):
            stack.enter_context(start_client_node(tmp_path, "blocked-node"))
        wait_until(has_blocked_request.is_set, "a request of a new node")
        driver.produce(topic, make_messages(range(600, 1200), PARTITION_COUNT))
        wait_until(lambda: read_file_ids(tmp_path) == list(range(1200)), "1200 rows", RECOVERY_TIMEOUT_SECONDS)


@pytest.mark.xdist_group("leader_without_broker")
@pytest.mark.parametrize("leader_client_id", ["allowed-node", "blocked-node"])
def test_job_continues_beside_another_after_a_restart_with_most_nodes_without_its_broker(
    leader_client_id, kafka, driver, tmp_path
):
    def handle_request(_api_key, frame, forward):
        return None if b"blocked-node" in frame else forward()

    topic = create_topic(driver, PARTITION_COUNT)
    driver.produce(topic, make_messages(range(600), PARTITION_COUNT))
    write_job(tmp_path, get_table_options(kafka, topic, "PROXY") | {"properties.client.id": "${env:CLIENT_ID}"})
    write_live_job(tmp_path / "live.sql", output="live-output")
    with run_kafka_proxy(kafka, handle_request), contextlib.ExitStack() as stack:
        with start_client_node(tmp_path, "allowed-node"):
            wait_for_nodes(tmp_path, 1)
            submit_job(tmp_path, "live.sql")
            submit_job(tmp_path, "job.sql")
            wait_until(lambda: read_file_ids(tmp_path) == list(range(600)), "600 rows")
        leader = stack.enter_context(start_client_node(tmp_path, leader_client_id))
        wait_until(lambda: "leading" in leader.read_log(), "the new term")
        for client_id in ["blocked-node"] * 3 + ["allowed-node"]:
            stack.enter_context(start_client_node(tmp_path, client_id))
        wait_until(lambda: leader.read_log().count("leading") > 1, "a view with the new nodes")
        driver.produce(topic, make_messages(range(600, 1200), PARTITION_COUNT))
        wait_until(lambda: read_file_ids(tmp_path) == list(range(1200)), "1200 rows", 90)


@pytest.mark.xdist_group("fault_attribution")
def test_job_continues_after_the_uploads_of_its_only_node_with_data_stall(minio, monkeypatch, tmp_path):
    is_faulty = threading.Event()
    uploader_indexes = []
    store_options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]

    def choose_fault(node_index, method, path):
        if not is_faulty.is_set() or method != "PUT" or "/parts/" not in path:
            return None
        uploader_indexes.append(node_index)
        return "hang" if node_index == uploader_indexes[0] else None

    def count_checkpoints():
        return get_status(tmp_path, "job", *store_options).get("checkpoint_count", 0)

    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    write_job(tmp_path, ONE_PARTITION_SOURCE, source_columns="bidder_id BIGINT", sink_columns="bidder_id BIGINT")
    with contextlib.ExitStack() as stack:
        for index in range(NODE_COUNT):
            proxy = stack.enter_context(run_s3_proxy(minio.port, functools.partial(choose_fault, index)))
            environment = minio.get_environment(proxy.server_port)
            arguments = ["node", "--parallelism", 1, *store_options]
            stack.enter_context(BackgroundProcess(tmp_path, *arguments, environment=environment))
        wait_for_nodes(tmp_path, NODE_COUNT, *store_options)
        submit_job(tmp_path, "job.sql", *store_options)
        wait_for_checkpoints(tmp_path, "job", 2, *store_options)
        is_faulty.set()
        wait_until(lambda: uploader_indexes, "a hanging upload")
        expected_count = count_checkpoints() + 3
        wait_until(lambda: count_checkpoints() >= expected_count, "3 more checkpoints", RECOVERY_TIMEOUT_SECONDS)


@pytest.mark.xdist_group("leader_without_broker")
def test_node_without_the_broker_goes_into_standby_although_a_few_connections_are_slow(kafka, driver, tmp_path):
    """One in 20 connections of the other nodes takes 1 s, as after a lost SYN packet."""
    is_faulty = threading.Event()
    connection_counter = itertools.count(1)

    def handle_request(api_key, frame, forward):
        if is_faulty.is_set() and b"faulty-node" in frame:
            return None
        if is_faulty.is_set() and api_key == API_VERSIONS_KEY and next(connection_counter) % 20 == 0:
            time.sleep(1)
        return forward()

    source = get_table_options(kafka, create_topic(driver, PARTITION_COUNT), "PROXY")
    write_job(tmp_path, source | {"properties.client.id": "${env:CLIENT_ID}"})
    with run_kafka_proxy(kafka, handle_request), contextlib.ExitStack() as stack:
        for node_count, client_id in enumerate(["healthy-node", "healthy-node", "faulty-node"], start=1):
            node = stack.enter_context(start_client_node(tmp_path, client_id))
            wait_for_nodes(tmp_path, node_count)
        submit_job(tmp_path, "job.sql")
        is_faulty.set()
        wait_until(lambda: "alone cannot reach" in node.read_log(), "the standby", RECOVERY_TIMEOUT_SECONDS)
