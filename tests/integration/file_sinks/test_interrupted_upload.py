"""An S3 sink continues after a node has stopped in the middle of an upload."""

import contextlib
import select
import signal
import socket
import socketserver
import threading

from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_nodes
from fault_proxies import serve_in_background
from minio_server import BUCKET
from server_process import LOOPBACK_HOST, wait_until

STORE_OPTIONS = ["--store", f"s3://{BUCKET}/interrupted-upload/store"]
RECOVERY_TIMEOUT_SECONDS = 25  # MinIO ends a stalled upload after 30 s.
# A row exceeds the 64 KiB up to which a body is sent together with its headers.
SQL = f"""
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '8', 'duration' = '600 s',
      'real-time' = 'true', 'start-time' = '2025-01-01 00:00:00');
CREATE TABLE results (padded_count STRING)
WITH ('connector' = 'filesystem', 'path' = 's3://{BUCKET}/interrupted-upload/results', 'format' = 'json');
INSERT INTO results SELECT RPAD(CAST(COUNT(*) AS STRING), 70000, ' ')
FROM TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND)
GROUP BY window_start, window_end, MOD(bidder_id, 16);
"""


def run_byte_proxy(target_port, inspect_bytes):
    """Unlike run_s3_proxy, it forwards the headers of a request without waiting for its body."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((LOOPBACK_HOST, target_port)) as server:
                peers = {self.request: server, server: self.request}
                while data := (source := select.select(list(peers), [], [])[0][0]).recv(65536):
                    inspect_bytes(data)
                    peers[source].sendall(data)

    return serve_in_background(socketserver.ThreadingTCPServer((LOOPBACK_HOST, 0), Handler))


def test_sink_continues_after_a_node_is_paused_in_an_upload(minio, monkeypatch, tmp_path):
    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    is_fault_enabled, is_paused = threading.Event(), threading.Event()
    nodes = []

    def pause_at_upload(data):
        is_upload = data.startswith(f"PUT /{BUCKET}/interrupted-upload/results/".encode()) and b"100-continue" in data
        if is_upload and is_fault_enabled.is_set():
            nodes[1].process.send_signal(signal.SIGSTOP)
            is_paused.set()

    watermarks = set()

    def count_watermarks():
        queries = get_status(tmp_path, "job", *STORE_OPTIONS).get("queries", [])
        watermarks.update(query["complete_watermark"] for query in queries if query.get("complete_watermark"))
        return len(watermarks)

    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(run_byte_proxy(minio.port, pause_at_upload))
        for port in (minio.port, proxy.server_address[1]):
            environment = {"AWS_ENDPOINT_URL_S3": f"http://{LOOPBACK_HOST}:{port}"}
            arguments = ["node", "--parallelism", 1, *STORE_OPTIONS]
            nodes.append(stack.enter_context(BackgroundProcess(tmp_path, *arguments, environment=environment)))
            wait_for_nodes(tmp_path, len(nodes), *STORE_OPTIONS)
        (tmp_path / "job.sql").write_text(SQL)
        submit_job(tmp_path, "job.sql", *STORE_OPTIONS)
        wait_until(count_watermarks, "a completeness marker")
        is_fault_enabled.set()
        wait_until(is_paused.is_set, "an upload of the follower")
        watermarks.clear()
        wait_until(lambda: count_watermarks() >= 4, "later completeness markers", RECOVERY_TIMEOUT_SECONDS)
