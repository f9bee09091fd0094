"""The URL, the sessions and the error messages of the 'jdbc' connector."""

import threading
import uuid
from dataclasses import replace

import pytest
from background_process import RunningJob
from cluster_client import get_status, start_cluster, submit_job, wait_for_nodes
from fault_proxies import run_postgres_proxy
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from postgres_jobs import assert_whole_sequence, wait_for_more_invoices, write_copy_job, write_sequence_job
from postgres_server import PASSWORD, PASSWORD_VARIABLE
from store_contents import read_store_bytes

FILE_SOURCE = {"connector": "filesystem", "path": "charges.csv", "format": "csv"}
FILE_SINK = {"connector": "filesystem", "path": "output/invoices", "format": "csv"}


@pytest.mark.parametrize("name", ["sslmode", "channelBinding", "gssEncMode"])
def test_empty_protection_parameter_is_refused(tmp_path, database, monkeypatch, name):
    monkeypatch.setenv("PROTECTION_MODE", "")
    url = f"{database.get_url()}?ssl=true&{name}=${{env:PROTECTION_MODE}}"
    write_sequence_job(tmp_path, database.get_table_options("invoices") | {"url": url}, last_id=1)
    assert f"'{name}' is empty" in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr


@pytest.mark.parametrize("password", [PASSWORD, f"${{env:{PASSWORD_VARIABLE}}}"])
def test_mistyped_url_publishes_no_password(tmp_path, database, password):
    prefixes = [";password=", "&password=", "?user=billing?password=", "?user=billing;password=", "?password:"]
    prefixes += ["?user=billing password=", "?options=-c%20a.b=c?password=", f"?password=${{env:{PASSWORD_VARIABLE}}}&"]
    with start_cluster(tmp_path, 1) as cluster:
        wait_for_nodes(tmp_path, 1)
        for prefix in prefixes:
            url = database.get_url() + prefix + password
            write_sequence_job(tmp_path, database.get_table_options("invoices") | {"url": url})
            result = submit_job(tmp_path, "job.sql", expected_status=REFUSED_STATUS)
            assert PASSWORD not in result.stdout + result.stderr, prefix
        assert PASSWORD not in cluster.read_log()
    assert PASSWORD.encode() not in read_store_bytes(tmp_path)


def test_idle_sessions_are_closed(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    write_sequence_job(tmp_path, database.get_table_options("invoices"), last_id=10)
    with start_cluster(tmp_path, 1) as cluster:
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        cluster.wait_until(lambda: get_status(tmp_path, "job")["state"] == "finished", "the end of the job")
        cluster.wait_until(lambda: database.count_sessions() == 0, "the end of all sessions")


def test_nodes_share_a_small_connection_limit(tmp_path, postgres, database):
    postgres.execute_as_superuser(f"ALTER DATABASE {database.name} CONNECTION LIMIT 2")
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    (tmp_path / "charges").mkdir()
    for index in range(12):
        (tmp_path / f"charges/{index}.csv").write_text(f"{index}\n")
    write_copy_job(tmp_path, FILE_SOURCE | {"path": "charges"}, database.get_table_options("invoices"), "id BIGINT")
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 4, "--parallelism", 1, timeout=120)
    assert postgres.execute_as_superuser("SELECT count(*) FROM invoices", database.name) == ["12"]


def test_lock_on_one_table_stops_no_other_job(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint); CREATE TABLE notes (note text)")
    write_sequence_job(tmp_path, database.get_table_options("invoices"))
    sink_options = format_options(database.get_table_options("notes"))
    (tmp_path / "large.sql").write_text(
        "CREATE TABLE ticks (note STRING) WITH ('connector' = 'datagen', 'rows-per-second' = '10');"
        + "".join(f"CREATE TABLE notes{index} WITH ({sink_options}) AS SELECT * FROM ticks;" for index in range(8))
    )
    with start_cluster(tmp_path, 1) as cluster:
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "job.sql")
        submit_job(tmp_path, "large.sql")
        cluster.wait_until(lambda: database.count_rows("notes"), "the first notes")
        with database.hold_transaction("LOCK TABLE notes IN SHARE MODE"):
            cluster.wait_until(lambda: database.count_sessions("wait_event = 'relation'") >= 8, "8 blocked sessions")
            for _ in range(2):
                wait_for_more_invoices(cluster, database)


def test_stale_writer_with_a_default_role_is_ended(tmp_path, postgres, database):
    user_name = f"user_{uuid.uuid4().hex}"
    postgres.execute_as_superuser(
        f"CREATE USER {user_name} PASSWORD '{PASSWORD}' IN ROLE billing; ALTER USER {user_name} SET role = billing"
    )
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    options = replace(database, user_name=user_name).get_table_options("invoices")
    write_sequence_job(tmp_path, options)
    with RunningJob(tmp_path) as job:
        wait_for_more_invoices(job, database)
    is_held = threading.Event()
    is_released = threading.Event()

    def hold_commit():
        is_held.set()
        is_released.wait()

    with run_postgres_proxy(database.port, hold_commit) as proxy:
        write_sequence_job(tmp_path, options | {"url": database.get_url(proxy.server_address[1])})
        with RunningJob(tmp_path) as job:
            job.wait_until(is_held.is_set, "an open transaction")
        write_sequence_job(tmp_path, options)
        with RunningJob(tmp_path) as job:
            wait_for_more_invoices(job, database)
            job.stop()
        is_released.set()
    assert_whole_sequence(database)


def test_statement_timeout_fails_a_slow_scan(tmp_path, database):
    database.execute_sql("CREATE VIEW charges AS SELECT 1::bigint AS id FROM pg_sleep(600)")
    options = database.get_table_options("charges") | {"url": database.get_url() + "?options=-c%20statement_timeout=2s"}
    write_copy_job(tmp_path, options, FILE_SINK, "id BIGINT")
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert "statement timeout (3 times in a row)" in error
    assert error.count("will restart") == 2


def test_wait_for_a_lock_outlasts_the_statement_timeout(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    url = database.get_url() + "?options=-c%20statement_timeout=10s"
    write_sequence_job(tmp_path, database.get_table_options("invoices") | {"url": url})
    with RunningJob(tmp_path) as job:
        wait_for_more_invoices(job, database)
        with database.hold_transaction("LOCK TABLE invoices IN SHARE MODE"):
            job.wait_until(lambda: "will be retried" in job.read_log(), "a timeout")
        wait_for_more_invoices(job, database)


def test_error_that_quotes_a_large_value_is_shortened(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id uuid)")
    (tmp_path / "charges.csv").write_text("é" * 500000 + "\n")
    write_copy_job(tmp_path, FILE_SOURCE, database.get_table_options("invoices"), "id STRING")
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert "invalid input syntax for type uuid" in error
    assert len(error) < 10000
    assert "\N{REPLACEMENT CHARACTER}" not in error


def test_integer_over_a_numeric_column_needs_no_function_of_postgresql_13(tmp_path, postgres, database):
    postgres.execute_as_superuser("ALTER FUNCTION trim_scale RENAME TO removed_function", database.name)
    database.execute_sql("CREATE TABLE charges (id) AS VALUES (100::numeric), (10.00), (0.0)")
    write_copy_job(tmp_path, database.get_table_options("charges"), FILE_SINK, "id INT")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_committed_rows(tmp_path / "output") == {"invoices": [b"0", b"10", b"100"]}


@pytest.mark.parametrize("view", ["pg_stat_activity", "pg_roles", "pg_locks"])
def test_job_runs_without_access_to_a_system_view(tmp_path, postgres, database, view):
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    postgres.execute_as_superuser(f"REVOKE SELECT ON {view} FROM PUBLIC", database.name)
    write_sequence_job(tmp_path, database.get_table_options("invoices"), last_id=10)
    run_lockstep(tmp_path, "run", "job.sql")
    assert database.count_rows("invoices") == 10
