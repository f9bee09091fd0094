"""Failures and planned changes move only the state of the key groups that change their owner."""

import contextlib
import re
import signal
import threading
import time
import uuid

import pytest
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from fault_proxies import run_s3_proxy
from lockstep_command import read_committed_rows, run_lockstep
from minio_server import BUCKET
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("minio")

MIN_BACKLOG_EVENT_COUNT = 395_000
MIN_STATE_BYTES = 80_000_000
COLUMNS = """(bid_id BIGINT, fraud_score DOUBLE, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)"""


def write_job(directory, is_real_time):
    """A backlog opens 250,000 groups with wide keys, and 20 events per second then update some of them."""
    (directory / "job.sql").write_text(f"""
CREATE TABLE backlog {COLUMNS} WITH ('connector' = 'vireo-generator', 'scale' = '0.1', 'partitions' = '4',
  'start-time' = '2025-01-01 00:10:00', 'duration' = '2 s');
CREATE TABLE live {COLUMNS} WITH ('connector' = 'vireo-generator', 'scale' = '0.00001', 'partitions' = '1',
  'start-time' = '2025-01-01 00:10:10', 'duration' = '1000 s', 'real-time' = '{str(is_real_time).lower()}');
CREATE VIEW bid AS SELECT *, REPEAT(MD5(CAST(MOD(bid_id, 400009) AS STRING)), 11) AS id
FROM (SELECT * FROM backlog UNION ALL SELECT * FROM live);
CREATE TABLE totals WITH ('connector' = 'filesystem', 'path' = 'output/totals', 'format' = 'csv') AS
SELECT HASH_CODE(id) AS id_hash, COUNT(*) AS bid_count, SUM(fraud_score) AS score
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, id;
""")


class LargeStateCluster:
    def __init__(self, directory, stack):
        self._directory = directory
        self._stack = stack
        self.options = ["--store", f"s3://{BUCKET}/{uuid.uuid4().hex}"]
        self.nodes = []
        self.on_part_read = lambda: None

    def add_node(self):
        node = start_node(self._directory, *self.options, "--log-level", "debug", "--memory-limit", "2GiB")
        self.nodes.append(self._stack.enter_context(node))
        wait_for_nodes(self._directory, len(self.nodes), *self.options)

    def remove_node(self, index, stop_signal):
        self.nodes.pop(index).process.send_signal(stop_signal)
        wait_for_nodes(self._directory, len(self.nodes), *self.options)

    def build_state(self, node_count):
        for _ in range(node_count):
            self.add_node()
        write_job(self._directory, is_real_time=True)
        submit_job(self._directory, "job.sql", *self.options)

        def count_events():
            return get_status(self._directory, "job", *self.options).get("input_events", 0)

        wait_until(lambda: count_events() > MIN_BACKLOG_EVENT_COUNT, "the backlog")
        assert self.count_written_bytes() > MIN_STATE_BYTES

    def count_written_bytes(self):
        wait_for_checkpoints(self._directory, "job", 3, *self.options)
        return sum(map(int, re.findall(r"saved checkpoint \d+ \((\d+) bytes\)", self.nodes[0].read_log())))


@pytest.fixture
def cluster(minio, monkeypatch, tmp_path):
    with contextlib.ExitStack() as stack:
        cluster = LargeStateCluster(tmp_path, stack)

        def observe_request(method, path):
            if method == "GET" and "/parts/" in path.partition("?")[0]:
                cluster.on_part_read()

        proxy = stack.enter_context(run_s3_proxy(minio.port, observe_request))
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        yield cluster


def test_unchanged_state_is_not_uploaded_again_and_its_savepoint_is_complete(cluster, tmp_path):
    cluster.build_state(node_count=3)
    first_written_bytes = cluster.count_written_bytes()
    cluster.remove_node(1, signal.SIGKILL)
    cluster.count_written_bytes()
    for _ in range(2):
        cluster.add_node()
        cluster.count_written_bytes()
    cluster.remove_node(1, signal.SIGTERM)
    wait_for_checkpoints(tmp_path, "job", 35, *cluster.options)
    assert cluster.count_written_bytes() - first_written_bytes < MIN_STATE_BYTES / 2
    assert "preloading state on 1 node" in cluster.nodes[0].read_log()

    run_lockstep(tmp_path, "stop", "job", *cluster.options)
    run_lockstep(tmp_path, "savepoint", "create", tmp_path / "savepoint", *cluster.options)
    write_job(tmp_path, is_real_time=False)
    run_lockstep(tmp_path, "run", "job.sql", "--from-savepoint", "savepoint")
    assert len(read_committed_rows(tmp_path / "output")["totals"]) > 250_000
    run_lockstep(tmp_path, "verify", "job.sql")


def test_joining_node_waits_for_a_long_restore(cluster, tmp_path):
    cluster.build_state(node_count=1)
    run_lockstep(tmp_path, "stop", "job", *cluster.options)
    lock = threading.Lock()
    end_time = time.monotonic() + 14

    def read_slowly():
        with lock:
            time.sleep(1.5 if time.monotonic() < end_time else 0)

    cluster.on_part_read = read_slowly
    submit_job(tmp_path, "job.sql", *cluster.options)
    cluster.add_node()
    cluster.count_written_bytes()
    checkpoint_ids = re.findall(r"starting attempt .* from checkpoint (\d+)", cluster.nodes[0].read_log())
    assert len(set(checkpoint_ids)) == len(checkpoint_ids) == 3
