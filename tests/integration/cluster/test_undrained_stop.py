"""A stop exits with 0 only if the job has emitted its due windows and published its output."""

import json
import signal
import threading
import time

import pytest
from background_process import RunningJob
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints
from event_jobs import format_count_query, format_event, write_event_job, write_partitions
from fault_proxies import run_kafka_proxy
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import consume_ids, create_topic, get_table_options, read_file_rows, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from server_process import find_free_port

pytestmark = pytest.mark.xdist_group("undrained_stop")

SOURCE = {"connector": "vireo-generator", "scale": 0.0001, "partitions": 1, "real-time": "true", "duration": "1 h"}
UNDRAINED_ERROR = "has stopped before it emitted its due windows and published its output"


@pytest.fixture(scope="module")
def cluster(require_micromamba, tmp_path_factory):
    with KafkaCluster(tmp_path_factory.mktemp("kafka")) as kafka_cluster:
        yield kafka_cluster


def write_copy_job(directory, sink):
    options = sink | {"scan.startup.mode": None}
    return write_job(directory, SOURCE, options, "bid_id BIGINT", "id BIGINT")


def prepare_job(cluster, directory):
    """Returns the sink's topic."""
    with KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        topic = create_topic(driver)
    write_copy_job(directory, get_table_options(cluster, topic))
    return topic


def check_output(cluster, topic, report):
    with KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        ids = consume_ids(driver, topic)
    assert len(ids) == report["output_rows"] > 0


def test_stop_during_an_outage_of_the_sink_fails_until_the_job_is_resumed(cluster, tmp_path):
    """`run` and a cluster share the outage, since each stop takes 30 s."""
    run_directory, node_directory = tmp_path / "run", tmp_path / "node"
    run_topic, node_topic = prepare_job(cluster, run_directory), prepare_job(cluster, node_directory)
    with start_node(node_directory), RunningJob(run_directory) as job:
        submit_job(node_directory, "job.sql")
        wait_for_checkpoints(node_directory, "job", 2)
        job.wait_for_checkpoints(2)
        cluster.brokers[0].stop()
        try:
            wait_for_checkpoints(node_directory, "job", 3)
            job.wait_for_checkpoints(3)
            job.process.send_signal(signal.SIGTERM)
            assert UNDRAINED_ERROR in run_lockstep(node_directory, "stop", "job", expected_status=FAILED_STATUS).stderr
            assert UNDRAINED_ERROR in job.wait_for_exit(FAILED_STATUS)
        finally:
            cluster.brokers[0].start()
            cluster.brokers[0].wait_until_ready()
        status = get_status(node_directory, "job")
        assert (status["state"], status["is_drained"]) == ("stopped", False)

        submit_job(node_directory, "job.sql")
        wait_for_checkpoints(node_directory, "job", 1)
        run_lockstep(node_directory, "stop", "job")
        check_output(cluster, node_topic, get_status(node_directory, "job"))
    with RunningJob(run_directory, "--report", "report.json") as job:
        job.wait_for_checkpoints(1)
        job.stop()
    check_output(cluster, run_topic, json.loads((run_directory / "report.json").read_text()))


def test_stop_during_the_backoff_of_a_restart_still_drains(cluster, tmp_path):
    topic = prepare_job(cluster, tmp_path)
    is_reachable = threading.Event()
    is_reachable.set()
    with run_kafka_proxy(cluster, lambda _, __, forward: forward() if is_reachable.is_set() else None):
        write_copy_job(tmp_path, get_table_options(cluster, topic, "PROXIED"))
        with RunningJob(tmp_path) as job:
            job.wait_for_checkpoints(2)
            is_reachable.clear()
            job.wait_for_checkpoints(5)
        with RunningJob(tmp_path, "--report", "report.json") as job:
            job.wait_until(lambda: "will restart" in job.read_log(), "a backoff")
            job.process.send_signal(signal.SIGTERM)
            is_reachable.set()
            job.wait_for_exit(0)
    check_output(cluster, topic, json.loads((tmp_path / "report.json").read_text()))


def test_job_that_never_started_stops_cleanly(tmp_path):
    servers = f"127.0.0.1:{find_free_port()}"  # Nothing listens there.
    write_copy_job(
        tmp_path, {"connector": "kafka", "topic": "a", "properties.bootstrap.servers": servers, "format": "json"}
    )
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: "will restart" in job.read_log(), "a failed start")
        job.stop()


def test_stop_continues_while_a_due_window_makes_progress(tmp_path):
    """The process gets a small share of the time, so that the window takes longer than the stop's 30 s."""
    key_count = 300_000
    write_partitions(tmp_path / "input", [[format_event(1, key) for key in range(key_count)]])
    query = format_count_query().replace("COUNT(*)", "COUNT(*) * CHAR_LENGTH(MD5(REPEAT(MD5(CAST(k AS STRING)), 150)))")
    write_event_job(tmp_path, query=query)
    with RunningJob(tmp_path, "--parallelism", 1, "--checkpoint-interval", "10ms") as job:
        job.wait_until(lambda: list(tmp_path.glob("output/results/part-*")), "the first rows")
        job.process.send_signal(signal.SIGTERM)
        for _ in range(70):
            job.process.send_signal(signal.SIGSTOP)
            time.sleep(0.47)
            job.process.send_signal(signal.SIGCONT)
            time.sleep(0.03)
        job.wait_for_exit(0)
    assert len(read_file_rows(tmp_path)) == key_count
