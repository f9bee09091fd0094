"""Repeated upsert keys, expired rows of Flink, failing key conditions, wide rows and faults of single nodes."""

import contextlib
import gzip
import http.client
import itertools
import json
import os
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from adoption_jobs import preview_edit
from background_process import RunningJob
from bounded_run import run_bounded
from cluster_client import start_node, submit_job, wait_for_checkpoints_while_running, wait_for_nodes
from csv_skip_jobs import add_content_hashes
from event_jobs import FILE_SOURCE, format_event, write_partitions
from kafka_driver import Message
from kafka_jobs import BOUNDED, FILE_SINK, create_topic, read_file_ids, run_job, write_job
from live_job import write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from reconcile_jobs import read_event_counts, run_until_input, write_session_job
from refusable_jobs import run_for_status, stop_job_when
from server_process import wait_until
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window
from upsert_jobs import consume_totals, produce_seconds, write_upsert_job

pytestmark = pytest.mark.xdist_group("operating_limits")

BLACKHOLE_SINK = {"connector": "blackhole"}


@pytest.mark.parametrize("other_key_count", [0, 20_000])
def test_an_upsert_key_of_two_sessions_ends_with_the_later_one(other_key_count, kafka, driver, tmp_path):
    """The late records of seconds 5 and 0 extend the open session to the start of the fired one."""
    topics = (create_topic(driver), create_topic(driver))
    produce_seconds(driver, topics[0], [0, 12, 5, 0], 10)
    driver.produce(topics[0], [Message(format_event(12, 10 + index)) for index in range(other_key_count)])
    query = """SELECT window_start, window_end, k, COUNT(*)
        FROM SESSION(TABLE events PARTITION BY k, DESCRIPTOR(t), INTERVAL '10' SECOND)
        GROUP BY window_start, window_end, k"""
    write_upsert_job(tmp_path, kafka, topics, "window_start, k", query, BOUNDED | {"scan.order": "watermark"})
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, "--batch-size", 4096)
    assert [totals for totals in consume_totals(driver, topics[1]) if len(totals) > 1] == [[1, 3]] * 10


@pytest.mark.parametrize("has_expired", [False, True])
def test_reconcile_does_not_repeat_a_row_of_flink_that_expired_after_a_check(has_expired, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590, 605, 1200])
    write_session_job(tmp_path, topic.declare_table())
    flink_file = tmp_path / "flink/sessions/part-0"
    flink_file.write_text('"2024-01-01 00:09:50","2024-01-01 00:10:35",a,2\n')
    run_until_input(tmp_path, 3)
    arguments = ["reconcile", "job.sql", "flink", "--flink-until", "2024-01-01 00:18:00"]
    run_lockstep(tmp_path, *arguments)
    if has_expired:
        flink_file.unlink()
    run_for_status(tmp_path, *arguments, "--publish")
    assert read_event_counts(tmp_path) == []


def test_a_key_condition_that_fails_on_a_saved_group_can_be_repaired(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)

    def format_job(having):
        return topic.declare_table() + declare_sink("totals") + format_insert("totals", having=having)

    topic.produce_seconds(range(17), k="1")
    topic.produce_seconds([16], k="a")
    (tmp_path / "job.sql").write_text(format_job(""))
    run_until_input(tmp_path, 18)
    (tmp_path / "job.sql").write_text(format_job("HAVING CAST(k AS INT) > 0"))
    with RunningJob(tmp_path, "--allow-changes") as job:
        wait_until(lambda: job.process.poll() is not None or job.count_checkpoints() >= 2, "the change to be final")
        topic.produce_seconds(range(17, 35), k="1")
        stop_job_when(job, lambda: 10 in read_totals(tmp_path, "totals"))
    assert "its state is kept" in preview_edit(tmp_path, format_job("HAVING TRY_CAST(k AS INT) > 0"))
    assert "its state is kept" in preview_edit(tmp_path, format_job(""))
    run_until_window(tmp_path, format_job("HAVING TRY_CAST(k AS INT) > 0"), "totals", 20, "--allow-changes")
    assert read_totals(tmp_path, "totals") == {0: 10, 10: 10, 20: 10}


@pytest.mark.parametrize("ignores_errors", [True, False])
def test_an_unclosed_quote_does_not_block_a_large_csv_file(ignores_errors, tmp_path):
    write_partitions(tmp_path / "input", [["0,valid", '1,"unclosed', *["2," + "x" * 1000] * 70_000]])
    skip_option = {"scan.skip.records": f"{next((tmp_path / 'input').iterdir()).name}:1"}
    source = FILE_SOURCE | {"format": "csv"} | ({"csv.ignore-parse-errors": "true"} if ignores_errors else skip_option)
    write_job(tmp_path, source, FILE_SINK, "id INT, s STRING", query="SELECT id FROM events WHERE s <> ''")
    if not ignores_errors:
        add_content_hashes(tmp_path)
    run_job(tmp_path)
    assert read_file_ids(tmp_path) == [0] + [2] * 70_000


def read_cpu_seconds(node):
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def sample_cpu_shares(nodes, is_stopped):
    """Returns the busiest node's fractions of a core in the 10 s before a standby, or None once `is_stopped` is set."""
    samples = []
    while "moving the work of node" not in nodes[0].read_log():
        samples.append((time.monotonic(), [read_cpu_seconds(node) for node in nodes]))
        if is_stopped.wait(0.15):
            return None
    samples = [sample for sample in samples if sample[0] > samples[-1][0] - 10]
    node_index = max(range(len(nodes)), key=lambda index: samples[-1][1][index] - samples[0][1][index])
    return [
        (end_seconds[node_index] - start_seconds[node_index]) / (end_time - start_time)
        for (start_time, start_seconds), (end_time, end_seconds) in itertools.pairwise(samples)
    ]


@pytest.mark.parametrize("file_name", ["events.csv", "events.csv.gz"])
def test_the_inner_lines_of_an_oversized_csv_field_are_no_records(file_name, tmp_path):
    content = b'0,valid\n1,"first\n' + (b"2," + b"x" * 1000 + b'""\n') * 70_000 + b'last"\n3,valid\n'
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / file_name).write_bytes(gzip.compress(content, 1) if file_name.endswith(".gz") else content)
    source = FILE_SOURCE | {"format": "csv", "csv.ignore-parse-errors": "true"}
    write_job(tmp_path, source, FILE_SINK, "id INT, s STRING", query="SELECT id FROM events WHERE s <> ''")
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert "offset 1 " in error
    assert "larger than the limit of 64 MiB" in error


def test_jobs_with_long_tasks_put_no_node_into_standby(tmp_path):
    """Each node has one core. One node reads the file of all 16 jobs."""
    write_partitions(tmp_path / "input", [[json.dumps({"id": str(index)}) for index in range(200_000)]])
    query = r"SELECT 1 FROM events WHERE REGEXP(SUBSTRING(MD5(id), 1, 19) || '!', '^(\w+\s?)+$')"
    write_job(tmp_path, FILE_SOURCE, BLACKHOLE_SINK, "id STRING", query=query)
    core_ids = sorted(os.sched_getaffinity(0))
    if len(core_ids) < 3:
        pytest.skip("it needs 3 cores")
    with contextlib.ExitStack() as stack:
        nodes = []
        for core_id in core_ids[-3:]:
            os.sched_setaffinity(0, {core_id})
            try:
                nodes.append(stack.enter_context(start_node(tmp_path, "--log-level", "debug")))
            finally:
                os.sched_setaffinity(0, core_ids)
            wait_for_nodes(tmp_path, len(nodes))
        is_stopped = threading.Event()
        sampling = stack.enter_context(ThreadPoolExecutor(1)).submit(sample_cpu_shares, nodes, is_stopped)
        stack.callback(is_stopped.set)
        for index in range(16):
            submit_job(tmp_path, "job.sql", "--name", f"job-{index}")
        try:
            cpu_shares = sampling.result(timeout=25)
        except TimeoutError:
            return
    # A standby takes 3 slow measurements, and is correct if other processes had most of the core during each.
    assert sum(share < 0.4 for share in cpu_shares) >= 3, f"a node went into standby with CPU shares {cpu_shares}"
    pytest.skip("other processes slowed the node down")


def test_copies_of_a_wide_row_do_not_restart_the_job(tmp_path):
    """The copies for the other node exceed 2 GiB."""
    record = {"ms": 0, "payload": "x" * (1 << 20), "ids": [index % 64 for index in range(5000)]}
    write_partitions(tmp_path / "input", [[json.dumps(record)]])
    columns = "payload STRING, ids ARRAY<INT>, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts"
    query = """WITH items AS (SELECT id, payload, ts FROM events CROSS JOIN UNNEST(ids) AS item (id))
        SELECT CHAR_LENGTH(LAST_VALUE(payload)) FROM TUMBLE(TABLE items, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
        GROUP BY window_start, window_end, id"""
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, columns, query=query)
    with RunningJob(tmp_path, "--nodes", 2, "--parallelism", 1) as job:
        wait_until(lambda: job.process.poll() is not None or "Message too long" in job.read_log(), "the job's end")
        assert job.process.poll() == 0
    assert read_file_ids(tmp_path) == [1 << 20] * 64


def test_wide_intermediate_values_stay_within_the_memory_limit(tmp_path):
    """Each row has an intermediate value of 12 KB."""
    write_partitions(tmp_path / "input", [[json.dumps({"id": f"{index:06}"}) for index in range(100_000)]])
    write_job(
        tmp_path, FILE_SOURCE, BLACKHOLE_SINK, "id STRING", "s STRING", "SELECT MD5(REPEAT(id, 2000)) FROM events"
    )
    options = ["--parallelism", 2, "--memory-limit", "128MiB"]
    run_bounded(tmp_path, "run", "job.sql", *options, max_resident_bytes=160 << 20, timeout_seconds=120)


def test_a_json_string_of_gigabytes_fails_the_job(tmp_path):
    write_partitions(tmp_path / "input", [['{"id":"a"}']])
    query = f"SELECT CHAR_LENGTH({'JSON_STRING(' * 40}id{')' * 40}) FROM events"
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, "id STRING", query=query)
    run_bounded(tmp_path, "run", "job.sql", expected_statuses=(REFUSED_STATUS, FAILED_STATUS), timeout_seconds=60)


def test_a_submission_with_many_objects_is_refused(tmp_path):
    """The body has 4 MB."""
    with start_node(tmp_path) as node:
        wait_for_nodes(tmp_path, 1)
        address = re.search(r"API at http://(\S+)", node.read_log())[1]
        with contextlib.closing(http.client.HTTPConnection(address, timeout=20)) as connection:
            connection.request(
                "POST", "/api/v1/jobs", json.dumps([{}] * 1_000_000), {"Content-Type": "application/json"}
            )
            assert connection.getresponse().status == 400


def test_sigusr1_to_a_node_does_not_stop_later_submissions(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        with start_node(tmp_path) as follower:
            wait_for_nodes(tmp_path, 2)
            follower.process.send_signal(signal.SIGUSR1)
            submit_job(tmp_path, "job.sql")
            wait_for_checkpoints_while_running(tmp_path, 20)
