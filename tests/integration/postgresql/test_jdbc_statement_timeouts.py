"""Under a `statement_timeout`, a transient fault of a 'jdbc' sink is retried."""

import contextlib
import select
import socket
import socketserver
import threading
import time

from background_process import RunningJob
from fault_proxies import serve_in_background
from postgres_jobs import assert_whole_sequence, wait_for_more_invoices, write_sequence_job
from server_process import LOOPBACK_HOST

COPY_DATA_TYPE = b"d"
TIMEOUT_SECONDS = 4


def run_stalling_proxy(port, should_stall, has_stalled):
    """Once `should_stall` is set, it delays the rows of one COPY beyond the timeout, as a paused node does."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((LOOPBACK_HOST, port)) as server, contextlib.suppress(ConnectionError):
                peers = {server: self.request, self.request: server}
                while data := (sender := select.select(list(peers), [], [])[0][0]).recv(1 << 20):
                    if sender is self.request and data.startswith(COPY_DATA_TYPE) and should_stall.is_set():
                        should_stall.clear()
                        time.sleep(TIMEOUT_SECONDS + 1)
                        has_stalled.set()
                    peers[sender].sendall(data)

    return serve_in_background(socketserver.ThreadingTCPServer((LOOPBACK_HOST, 0), Handler))


def test_network_stall_within_a_copy_is_retried(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    database.execute_sql(f"ALTER DATABASE {database.name} SET statement_timeout = '{TIMEOUT_SECONDS}s'")
    should_stall, has_stalled = threading.Event(), threading.Event()
    with run_stalling_proxy(database.port, should_stall, has_stalled) as proxy:
        url = database.get_url(proxy.server_address[1]) + "?sslmode=disable"
        write_sequence_job(tmp_path, database.get_table_options("invoices") | {"url": url})
        with RunningJob(tmp_path, "--parallelism", 1) as job:
            wait_for_more_invoices(job, database)
            should_stall.set()
            job.wait_until(has_stalled.is_set, "the end of the stall")
            for _ in range(3):
                wait_for_more_invoices(job, database)
            job.stop()
    assert_whole_sequence(database)


def test_wait_for_a_lock_is_retried(tmp_path, database):
    database.execute_sql(f"""
        CREATE TABLE invoices (id bigint);
        ALTER DATABASE {database.name} SET statement_timeout = '{TIMEOUT_SECONDS}s';
        ALTER DATABASE {database.name} SET lock_timeout = '{TIMEOUT_SECONDS}s'""")
    write_sequence_job(tmp_path, database.get_table_options("invoices"))
    with RunningJob(tmp_path, "--parallelism", 1) as job:
        wait_for_more_invoices(job, database)
        with database.hold_transaction("LOCK TABLE invoices IN SHARE MODE"):  # As CREATE INDEX does.
            job.wait_until(lambda: "due to lock timeout" in job.read_log(), "a timeout")
        for _ in range(3):
            wait_for_more_invoices(job, database)
        job.stop()
    assert_whole_sequence(database)
