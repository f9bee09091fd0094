"""Jobs make progress beside an unreachable node or a slow job, on many nodes, and while windows fire."""

import contextlib
import json
import re
import socket
import threading
from datetime import datetime, timedelta

import pytest
from bounded_run import STALL_TIMEOUT_SECONDS, run_bounded
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from count_jobs import COLUMNS
from event_jobs import FILE_SOURCE, write_partitions
from json_server import run_json_server
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_rows, write_job
from live_job import write_live_job
from lockstep_command import run_lockstep
from server_process import LOOPBACK_HOST, find_free_port, wait_until


@contextlib.contextmanager
def run_live_job(directory):
    """Runs the job `live` on a node with one thread."""
    write_live_job(directory / "live.sql", output="live")
    with start_node(directory):
        wait_for_nodes(directory, 1)
        submit_job(directory, "live.sql")
        wait_for_checkpoints(directory, "live", 2)
        yield


def wait_for_live_checkpoints(directory, count, timeout_seconds=STALL_TIMEOUT_SECONDS):
    def count_checkpoints():
        return get_status(directory, "live")["checkpoint_count"]

    expected_count = count_checkpoints() + count
    wait_until(lambda: count_checkpoints() >= expected_count, f"{count} more checkpoints", timeout_seconds)


def test_healthy_nodes_replace_a_leader_that_they_cannot_reach(tmp_path):
    advertised_host, port = "127.0.0.2", find_free_port()
    with contextlib.ExitStack() as stack:
        # The socket does not listen, so connections to the advertised address are refused.
        stack.enter_context(socket.socket()).bind((advertised_host, port))
        options = ["--listen", f"{LOOPBACK_HOST}:{port}", "--advertise-host", advertised_host]
        unreachable_node = stack.enter_context(start_node(tmp_path, *options))
        unreachable_node.wait_until(lambda: "leading" in unreachable_node.read_log(), "the first term")
        nodes = [unreachable_node, *(stack.enter_context(start_node(tmp_path)) for _ in range(2))]

        def has_several_members():
            return any(re.search(r"leading [23] node", node.read_log()) for node in nodes)

        wait_until(has_several_members, "the healthy nodes to be members", STALL_TIMEOUT_SECONDS)


def test_expensive_expression_does_not_stop_the_checkpoints_of_another_job(tmp_path):
    """The regular expression backtracks for some milliseconds per row."""
    source = {"connector": "vireo-generator", "scale": 0.002, "partitions": 8, "duration": "60 s"}
    query = r"SELECT 1 FROM events WHERE REGEXP(SUBSTRING(MD5(user_id), 1, 21) || '!', '^(\w+\s?)+$')"
    write_job(tmp_path, source, source_columns="user_id STRING", query=query)
    with run_live_job(tmp_path):
        submit_job(tmp_path, "job.sql")
        wait_for_live_checkpoints(tmp_path, 10)


@pytest.mark.xdist_group("cluster_progress")
def test_hung_schema_registry_does_not_stop_the_checkpoints_of_another_job(kafka, driver, tmp_path):
    has_request, has_ended = threading.Event(), threading.Event()

    def handle_request(*_):
        has_request.set()
        has_ended.wait()
        return 503, {}

    topic = create_topic(driver)
    driver.produce(topic, [Message("\0\0\0\0\1\2")])  # The magic byte, the schema id 1 and a record.
    with run_json_server(handle_request) as url, contextlib.ExitStack() as stack:
        stack.callback(has_ended.set)
        write_job(tmp_path, get_table_options(kafka, topic) | {"format": "avro-confluent", "avro-confluent.url": url})
        with run_live_job(tmp_path):
            submit_job(tmp_path, "job.sql")
            wait_until(has_request.is_set, "a request for the schema")
            wait_for_live_checkpoints(tmp_path, 10)


def test_hop_sum_without_a_key_finishes_on_seventeen_nodes(tmp_path):
    event_count, slice_count = 7200, 3600
    lines = [json.dumps({"ms": second * 1000}) for second in range(event_count)]
    write_partitions(tmp_path / "input", [lines[index::17] for index in range(17)])
    query = (
        "SELECT SUM(CAST(ms AS DOUBLE)) FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND, "
        "INTERVAL '1' HOUR)) GROUP BY window_start, window_end"
    )
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, COLUMNS, "total DOUBLE", query)
    run_bounded(tmp_path, "run", "job.sql", "--nodes=17", "--parallelism=1", "--memory-limit=128MiB")
    assert len(read_file_rows(tmp_path)) == event_count + slice_count - 1


def test_checkpoint_does_not_wait_for_many_epochs_of_firing(tmp_path):
    """An epoch fires at most `epoch_row_count` groups. At most 16 of the 40 may end while a checkpoint waits."""
    epoch_row_count = 8192
    write_partitions(tmp_path / "input", [[f"{key},1" for key in range(40 * epoch_row_count)]])
    query = (
        "SELECT MD5(REPEAT(MD5(CAST(id AS STRING)), 300)) "
        "FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) "
        "GROUP BY window_start, window_end, id HAVING COUNT(*) = 1"
    )
    write_job(tmp_path, FILE_SOURCE | {"format": "csv"}, FILE_SINK, f"id INT, {COLUMNS}", "digest STRING", query)
    options = ["--parallelism=1", f"--batch-size={epoch_row_count}", "--checkpoint-interval=100ms"]
    log = run_lockstep(tmp_path, "run", "job.sql", "--log-level=debug", *options).stderr
    end_times = list(map(datetime.fromisoformat, re.findall(r"\[(.+?)\].* and [1-9]\d* result bytes", log)))
    epoch_counts = []
    for time_text, delay_ms in re.findall(r"\[(.+?)\].* was complete ([\d.]+) ms after its cut", log):
        snapshot_time = datetime.fromisoformat(time_text)
        cut_time = snapshot_time - timedelta(milliseconds=float(delay_ms))
        epoch_counts.append(sum(cut_time < end_time <= snapshot_time for end_time in end_times))
    assert max(epoch_counts) <= 16
    # No epoch may fire more than 16 steps either. A step hashes 78 MB, so its epoch exceeds the log's minimum of 40 ms.
    assert len(re.findall(r"for 0 source rows and [1-9]\d* result bytes", log)) >= 40 - 16
    assert len(read_file_rows(tmp_path)) == 40 * epoch_row_count


def test_job_with_many_sinks_does_not_depose_the_leader(tmp_path):
    source = (
        "CREATE TABLE bid (bidder_id BIGINT) WITH ('connector' = 'vireo-generator', 'scale' = '0.00002', "
        "'duration' = '600 s', 'real-time' = 'true');\n"
    )
    query = "CREATE TABLE sink{0} WITH ('connector' = 'blackhole') AS SELECT * FROM bid WHERE bidder_id = {0};\n"
    (tmp_path / "job.sql").write_text(source + "".join(map(query.format, range(5_000))))
    with start_node(tmp_path), start_node(tmp_path):
        wait_for_nodes(tmp_path, 2)
        term = get_status(tmp_path)["term"]
        submit_job(tmp_path, "job.sql")

        def has_saved_checkpoint():
            status = get_status(tmp_path)
            if (status["term"], len(status["nodes"])) != (term, 2):
                pytest.fail("the cluster has lost a member or its leader")
            return status["jobs"][0].get("checkpoint_count")

        wait_until(has_saved_checkpoint, "a checkpoint")
