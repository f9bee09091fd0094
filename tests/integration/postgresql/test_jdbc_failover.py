"""A 'jdbc' sink follows a failover, and its marker never passes a row that the promoted standby lacks."""

import contextlib
import dataclasses
import re
import select
import socket
import socketserver
import threading
from types import SimpleNamespace

import pytest
from background_process import RunningJob
from fault_proxies import serve_in_background
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, run_lockstep
from postgres_jobs import TICKS_SQL, assert_whole_sequence, wait_for_more_invoices, write_copy_job, write_sequence_job
from postgres_server import PASSWORD, PASSWORD_VARIABLE, PostgresServer
from server_process import LOOPBACK_HOST, wait_until

ROW_TEXT = "text-of-an-invoice"
KEY_COUNT = 60_000
PARTS_PER_ROUND = 8
FILE_SOURCE = {"connector": "filesystem", "path": "charges.csv", "format": "csv"}


def run_replication_link(primary_port, is_down):
    """The link fails for good once `is_down` is set, or when it would carry ROW_TEXT."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((LOOPBACK_HOST, primary_port)) as server:
                peers = {server: self.request, self.request: server}
                while data := (sender := select.select(list(peers), [], [])[0][0]).recv(1 << 20):
                    if ROW_TEXT.encode() in data:
                        is_down.set()
                    if is_down.is_set():
                        return
                    peers[sender].sendall(data)

    return serve_in_background(socketserver.ThreadingTCPServer((LOOPBACK_HOST, 0), Handler))


def format_url(database, *ports):
    return f"jdbc:postgresql://{','.join(f'{LOOPBACK_HOST}:{port}' for port in ports)}/{database.name}"


@pytest.fixture
def pair(monkeypatch):
    """A primary and its asynchronous standby, with the table `invoices` and the options of a sink that lists both."""
    monkeypatch.setenv(PASSWORD_VARIABLE, PASSWORD)
    is_link_down = threading.Event()
    with contextlib.ExitStack() as stack:
        primary = stack.enter_context(PostgresServer())
        primary.change_setting("fsync", "off")  # A promotion would wait for the disk, and no test cuts the power.
        database = primary.create_database()
        database.execute_sql("CREATE TABLE invoices (id bigint, note text)")
        link = stack.enter_context(run_replication_link(primary.port, is_link_down))
        standby = stack.enter_context(PostgresServer(replication_port=link.server_address[1]))
        yield SimpleNamespace(
            primary=primary,
            standby=standby,
            database=database,
            replica=dataclasses.replace(database, port=standby.port),
            is_link_down=is_link_down,
            options=database.get_table_options("invoices") | {"url": format_url(database, primary.port, standby.port)},
        )


def require_synchronous_commits(pair):
    pair.primary.change_setting("synchronous_standby_names", "*")
    query = "SELECT sync_state FROM pg_stat_replication"
    wait_until(lambda: pair.primary.execute_as_superuser(query) == ["sync"], "a synchronous standby")


def fail_over(pair):
    pair.primary.crash()
    pair.standby.promote()


def test_unconfirmed_commit_does_not_count_as_published(tmp_path, pair):
    require_synchronous_commits(pair)
    (tmp_path / "charges.csv").write_text("".join(f"{index},{ROW_TEXT}\n" for index in range(1000)))
    write_copy_job(tmp_path, FILE_SOURCE, pair.options, "id BIGINT, note STRING")
    arguments = ["--parallelism", 1, "--checkpoint-interval", "1h"]
    with RunningJob(tmp_path, *arguments) as job:
        job.wait_until(pair.is_link_down.is_set, "the rows")
        job.wait_until(lambda: pair.database.count_sessions("wait_event = 'SyncRep' AND query = 'COMMIT'"), "a COMMIT")
        pair.primary.crash()
    pair.primary.start()
    assert pair.database.count_rows("invoices") == 1000
    with RunningJob(tmp_path, *arguments) as job:
        job.wait_until(lambda: pair.database.count_sessions("wait_event = 'SyncRep'"), "a further write")
        fail_over(pair)
        job.wait_for_exit(0)
    assert pair.replica.execute_sql("SELECT count(*), count(DISTINCT id) FROM invoices") == ["1000|1000"]
    assert pair.replica.execute_sql("SELECT watermark FROM _lockstep_markers") == [str(2**63 - 1)]


def test_synchronous_failover_of_a_running_job_loses_no_row(tmp_path, pair):
    require_synchronous_commits(pair)
    write_sequence_job(tmp_path, pair.options)
    with RunningJob(tmp_path, "--nodes", 2) as job:
        wait_for_more_invoices(job, pair.database)
        fail_over(pair)
        wait_for_more_invoices(job, pair.replica)
        job.stop()
    assert_whole_sequence(pair.replica, "invoices (id)")


def write_window_job(directory, options):
    (directory / "job.sql").write_text(f"""{TICKS_SQL}
        CREATE TABLE invoices (id BIGINT) WITH ({format_options(options)});
        INSERT INTO invoices SELECT MAX(id) FROM TUMBLE(TABLE ticks, DESCRIPTOR(ts), INTERVAL '0.1' SECOND)
        GROUP BY window_start, window_end;""")


def read_last_complete_id(database):
    return int(database.execute_sql("SELECT (watermark + 1) / 100 - 1 FROM _lockstep_markers")[0])


@pytest.mark.parametrize("is_running", [True, False])
def test_marker_does_not_pass_rows_that_an_asynchronous_standby_lacks(tmp_path, pair, is_running):
    write_window_job(tmp_path, pair.options)
    with RunningJob(tmp_path, "--nodes", 2) as job:
        wait_for_more_invoices(job, pair.replica)
        pair.is_link_down.set()
        for _ in range(2):
            last_id = int(pair.database.execute_sql("SELECT max(id) FROM invoices")[0])
            job.wait_until(lambda bound=last_id: read_last_complete_id(pair.database) > bound, "a later marker")
        if not is_running:
            job.stop()
        fail_over(pair)
        if is_running:
            assert "has lost rows that the server had confirmed" in job.wait_for_exit(FAILED_STATUS)
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS, timeout=60).stderr
    complete_id = read_last_complete_id(pair.replica)
    assert complete_id < last_id
    assert complete_id <= int(pair.replica.execute_sql("SELECT max(id) FROM invoices")[0])

    lost_output = re.search(r"'sink.skip.lost-output' = '(\S+)'", error)[1]
    write_window_job(tmp_path, pair.options | {"sink.skip.lost-output": lost_output})
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: read_last_complete_id(pair.replica) > last_id, "the marker to pass the lost rows")
        job.stop()
    assert pair.replica.execute_sql("SELECT count(*) - count(DISTINCT id) FROM invoices") == ["0"]


def test_silent_first_server_is_passed_over(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    with socket.create_server((LOOPBACK_HOST, 0)) as silent_server:
        url = format_url(database, silent_server.getsockname()[1], database.port)
        write_sequence_job(tmp_path, database.get_table_options("invoices") | {"url": url}, last_id=10)
        run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    assert database.count_rows("invoices") == 10


def test_first_server_without_a_free_connection_is_passed_over(tmp_path, pair):
    fail_over(pair)
    pair.primary.start()
    pair.primary.execute_as_superuser("ALTER USER billing CONNECTION LIMIT 0")
    write_sequence_job(tmp_path, pair.options, last_id=10)
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    assert pair.replica.count_rows("invoices") == 10


def run_failover_proxy(pair):
    """Acts as the pair's virtual address, and promotes the standby after the first round.

    The client learns of the failover from all its idle sessions but one, which breaks at its next statement.
    """
    state = {"port": pair.primary.port, "commit_count": 0}
    lock = threading.Lock()

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with lock:
                port = state["port"]
            has_rows = is_committing = False
            with contextlib.suppress(ConnectionError), socket.create_connection((LOOPBACK_HOST, port)) as server:
                peers = {server: self.request, self.request: server}
                while data := (sender := select.select(list(peers), [], [])[0][0]).recv(1 << 20):
                    if sender is self.request:
                        has_rows |= ROW_TEXT.encode() in data
                        is_committing = has_rows and b"COMMIT\0" in data
                    elif is_committing and self.count_commit():
                        self.request.sendall(data)
                        self.request.recv(1 << 20)
                        return
                    elif is_committing:
                        has_rows = is_committing = False
                    peers[sender].sendall(data)

        def count_commit(self):
            with lock:
                state["commit_count"] += 1
                if state["commit_count"] != PARTS_PER_ROUND:
                    return False
                fail_over(pair)
                state["port"] = pair.standby.port
                return True

    return serve_in_background(socketserver.ThreadingTCPServer((LOOPBACK_HOST, 0), Handler))


def test_each_key_has_its_last_row_after_a_failover_between_rounds(tmp_path, pair):
    pair.database.execute_sql(
        "CREATE TABLE totals (period timestamp, id bigint, charge_count bigint, note text, PRIMARY KEY (period, id))"
    )
    lines = (f"{id_},2026-01-01 00:0{minute}:00\n" for minute in range(2) for id_ in range(KEY_COUNT))
    (tmp_path / "charges.csv").write_text("".join(lines))
    with run_failover_proxy(pair) as proxy:
        url = pair.database.get_url(proxy.server_address[1]) + "?sslmode=disable"
        (tmp_path / "job.sql").write_text(f"""
            CREATE TABLE charges (id BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
            WITH ('connector' = 'filesystem', 'path' = 'charges.csv', 'format' = 'csv');
            CREATE TABLE totals (`period` TIMESTAMP(3), id BIGINT, charge_count BIGINT, note STRING,
              PRIMARY KEY (`period`, id) NOT ENFORCED)
            WITH ({format_options(pair.database.get_table_options("totals") | {"url": url})});
            INSERT INTO totals SELECT window_start, id, COUNT(*), REPEAT('{ROW_TEXT}', 10)
            FROM CUMULATE(TABLE charges, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '2' MINUTE)
            GROUP BY window_start, window_end, id;""")
        with RunningJob(tmp_path, "--parallelism", 1, "--checkpoint-interval", "1h") as job:
            job.wait_for_exit(0)
    database = pair.replica
    assert database.execute_sql("SELECT watermark FROM _lockstep_markers") == [str(2**63 - 1)]
    assert database.execute_sql("SELECT charge_count, count(*) FROM totals GROUP BY 1 ORDER BY 1") == [f"2|{KEY_COUNT}"]
