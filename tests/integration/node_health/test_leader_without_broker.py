"""A node that alone cannot reach the broker does not stop the jobs by becoming the leader."""

import contextlib
import threading
import time

import pytest
from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_kafka_proxy
from isolated_nodes import PARTITION_COUNT, start_client_node
from kafka_driver import KafkaDriver
from kafka_jobs import (
    consume_ids,
    create_topic,
    format_options,
    get_table_options,
    make_messages,
    read_file_ids,
    write_job,
)
from live_job import write_live_job
from lockstep_command import run_lockstep
from server_process import wait_until

ELECTION_SECONDS = 6
RECOVERY_TIMEOUT_SECONDS = 45


@pytest.mark.xdist_group("leader_without_broker")
def test_job_continues_after_a_node_without_the_broker_has_become_the_leader(kafka, tmp_path):
    is_cut_off = threading.Event()

    def handle_request(_api_key, frame, forward):
        return None if is_cut_off.is_set() and b"faulty-node" in frame else forward()

    with contextlib.ExitStack() as stack:
        driver = stack.enter_context(KafkaDriver(kafka.get_bootstrap_servers()))
        stack.enter_context(run_kafka_proxy(kafka, handle_request))
        topic = create_topic(driver, PARTITION_COUNT)
        write_job(tmp_path, get_table_options(kafka, topic, "PROXY") | {"properties.client.id": "${env:CLIENT_ID}"})

        def start_named_node(client_id):
            return stack.enter_context(start_client_node(tmp_path, client_id))

        def produce_and_await_ids(begin, end):
            driver.produce(topic, make_messages(range(begin, end), PARTITION_COUNT))
            wait_until(lambda: read_file_ids(tmp_path) == list(range(end)), f"{end} rows", RECOVERY_TIMEOUT_SECONDS)

        first_leader = start_named_node("healthy-node")
        wait_for_nodes(tmp_path, 1)
        start_named_node("faulty-node")
        wait_for_nodes(tmp_path, 2)
        submit_job(tmp_path, "job.sql")
        produce_and_await_ids(0, 600)

        is_cut_off.set()
        produce_and_await_ids(600, 1200)

        # A rolling restart replaces the leader.
        first_leader.stop()
        time.sleep(ELECTION_SECONDS)
        for _ in range(2):
            start_named_node("healthy-node")
        produce_and_await_ids(1200, 1800)


@pytest.mark.xdist_group("leader_without_broker")
def test_job_starts_although_it_was_submitted_to_a_leader_without_the_broker(kafka, driver, tmp_path):
    def handle_request(_api_key, frame, forward):
        return None if b"faulty-node" in frame else forward()

    topic = create_topic(driver, PARTITION_COUNT)
    driver.produce(topic, make_messages(range(600), PARTITION_COUNT))
    write_job(tmp_path, get_table_options(kafka, topic, "PROXY") | {"properties.client.id": "${env:CLIENT_ID}"})
    with run_kafka_proxy(kafka, handle_request), start_client_node(tmp_path, "faulty-node"):
        wait_for_nodes(tmp_path, 1)
        with start_client_node(tmp_path, "healthy-node"):
            wait_for_nodes(tmp_path, 2)
            submit_job(tmp_path, "job.sql")
            wait_until(lambda: read_file_ids(tmp_path) == list(range(600)), "600 rows", RECOVERY_TIMEOUT_SECONDS)


@contextlib.contextmanager
def run_job_with_blocked_nodes(kafka, driver, directory, client_ids, is_blocked=lambda: True):
    """Submits a Kafka job beside a running job. The node with the first of `client_ids` is the leader."""

    def handle_request(_api_key, frame, forward):
        return None if is_blocked() and b"blocked-node" in frame else forward()

    topic = create_topic(driver, PARTITION_COUNT)
    write_job(directory, get_table_options(kafka, topic, "PROXY") | {"properties.client.id": "${env:CLIENT_ID}"})
    write_live_job(directory / "live.sql", output="live-output")
    with contextlib.ExitStack() as stack:
        stack.enter_context(run_kafka_proxy(kafka, handle_request))
        for index, client_id in enumerate(client_ids):
            stack.enter_context(start_client_node(directory, client_id))
            wait_for_nodes(directory, index + 1)
        submit_job(directory, "live.sql")
        wait_for_checkpoints(directory, "live", 1)
        stack.enter_context(BackgroundProcess(directory, "submit", "job.sql"))
        yield topic


@pytest.mark.xdist_group("leader_without_broker")
def test_job_whose_broker_only_one_node_reaches_leaves_other_jobs_their_nodes(kafka, driver, tmp_path):
    with run_job_with_blocked_nodes(kafka, driver, tmp_path, ["blocked-node"] * 3 + ["allowed-node"]):
        time.sleep(3 * ELECTION_SECONDS)
        assert len(get_status(tmp_path)["nodes"]) > 1


@pytest.mark.xdist_group("leader_without_broker")
def test_job_whose_broker_only_the_leader_reaches_leaves_other_jobs_their_nodes(kafka, driver, tmp_path):
    with run_job_with_blocked_nodes(kafka, driver, tmp_path, ["allowed-node"] + ["blocked-node"] * 3):
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            assert len(get_status(tmp_path)["nodes"]) > 1
            time.sleep(1)


@pytest.mark.xdist_group("leader_without_broker")
def test_standby_ends_with_the_job_that_needs_the_broker(kafka, driver, tmp_path):
    with run_job_with_blocked_nodes(kafka, driver, tmp_path, ["allowed-node", "blocked-node"]):
        wait_until(lambda: "it alone cannot reach" in str(get_status(tmp_path)), "the standby")
        run_lockstep(tmp_path, "stop", "job")
        wait_for_nodes(tmp_path, 2)


@pytest.mark.xdist_group("leader_without_broker")
def test_running_job_continues_beside_another_after_most_nodes_lose_its_broker(kafka, driver, tmp_path):
    is_blocked = threading.Event()
    client_ids = ["allowed-node"] + ["blocked-node"] * 2
    with run_job_with_blocked_nodes(kafka, driver, tmp_path, client_ids, is_blocked.is_set) as topic:
        driver.produce(topic, make_messages(range(600), PARTITION_COUNT))
        wait_until(lambda: read_file_ids(tmp_path) == list(range(600)), "600 rows")
        is_blocked.set()
        wait_for_nodes(tmp_path, 1)
        driver.produce(topic, make_messages(range(600, 1200), PARTITION_COUNT))
        wait_until(lambda: read_file_ids(tmp_path) == list(range(1200)), "1200 rows")


@pytest.mark.xdist_group("leader_without_broker")
def test_sinks_continue_while_a_node_loses_its_large_requests(kafka, driver, tmp_path):
    """Requests beyond one packet hang, as behind an MTU black hole."""
    is_healthy = threading.Event()
    is_healthy.set()

    def handle_request(_api_key, frame, forward):
        if len(frame) > 1400 and b"faulty-node" in frame:
            is_healthy.wait()
        return forward()

    topic, *output_topics = (create_topic(driver) for _ in range(4))
    tables = [
        format_options(get_table_options(kafka, name, "PROXY") | {"properties.client.id": "${env:CLIENT_ID}"})
        for name in (topic, *output_topics)
    ]
    (tmp_path / "job.sql").write_text(
        f"CREATE TABLE events (id INT, padding STRING) WITH ({tables[0]});"
        + "".join(f"CREATE TABLE copy{index} WITH ({tables[index]}) AS SELECT * FROM events;" for index in (1, 2, 3))
    )

    def has_rows(row_count):
        return all(len(consume_ids(driver, name)) == row_count for name in output_topics)

    with contextlib.ExitStack() as stack:
        stack.enter_context(run_kafka_proxy(kafka, handle_request))
        stack.callback(is_healthy.set)
        for node_count, client_id in enumerate(["healthy-node", "faulty-node", "healthy-node"], start=1):
            stack.enter_context(start_client_node(tmp_path, client_id))
            wait_for_nodes(tmp_path, node_count)
        submit_job(tmp_path, "job.sql")
        driver.produce(topic, make_messages([0], padding_size=2000))
        wait_until(lambda: has_rows(1), "the first row")
        is_healthy.clear()
        driver.produce(topic, make_messages([1], padding_size=2000))
        wait_until(lambda: has_rows(2), "the second row", 15)
