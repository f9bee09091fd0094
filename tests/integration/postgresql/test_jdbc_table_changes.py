"""The transaction that reads or writes a table has locked it and checked it."""

import contextlib

import pytest
from background_process import BackgroundProcess, RunningJob
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from postgres_jobs import assert_whole_sequence, wait_for_more_invoices, write_copy_job, write_sequence_job
from postgres_server import PASSWORD, PASSWORD_VARIABLE, PostgresServer

FILE_SINK = {"connector": "filesystem", "path": "output/invoices", "format": "csv"}
WAITS_FOR_LOCK = "wait_event = 'relation'"
REWRITES = {
    "reload": "TRUNCATE {0}; INSERT INTO {0} SELECT generate_series(1, 100)",
    "alter": "ALTER TABLE {0} ALTER id TYPE integer",
    "swap": "ALTER TABLE {0} RENAME TO previous; CREATE TABLE {0} AS SELECT * FROM previous",
}


@pytest.mark.parametrize("rewrite", REWRITES)
def test_source_that_waits_for_a_rewrite_copies_all_rows(tmp_path, database, rewrite):
    database.execute_sql("CREATE TABLE charges AS SELECT generate_series(1, 100)::bigint AS id")
    write_copy_job(tmp_path, database.get_table_options("charges"), FILE_SINK, "id BIGINT")
    with contextlib.ExitStack() as stack:
        with database.hold_transaction(REWRITES[rewrite].format("charges")):
            job = stack.enter_context(RunningJob(tmp_path))
            job.wait_until(lambda: database.count_sessions(WAITS_FOR_LOCK), "the source to wait")
        job.wait_for_exit(0)
    assert len(read_committed_rows(tmp_path / "output").get("invoices", [])) == 100


FUNCTION_SCHEMA = """
CREATE TABLE rates AS SELECT generate_series(1, 100)::bigint AS id;
CREATE FUNCTION list_rates() RETURNS TABLE (id bigint) LANGUAGE plpgsql STABLE
AS 'BEGIN RETURN QUERY SELECT rates.id::bigint FROM rates; END';
CREATE FUNCTION has_rate(bigint) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT $1 IN (SELECT id FROM rates)';
"""
FUNCTION_READERS = {
    "table_function": "CREATE VIEW charges AS SELECT * FROM list_rates()",
    "scalar_function": "CREATE VIEW charges AS SELECT id FROM generate_series(1, 100) id WHERE has_rate(id)",
    "policy": """CREATE TABLE charges AS TABLE rates; CREATE POLICY rated ON charges USING (has_rate(id));
                 ALTER TABLE charges ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""",
}


@pytest.mark.parametrize(
    ("reader", "rewrite", "can_list_locks"),
    [
        *(("table_function", rewrite, True) for rewrite in REWRITES),
        ("scalar_function", "reload", True),
        ("policy", "reload", True),
        ("table_function", "reload", False),
    ],
)
def test_source_behind_a_function_copies_all_rows(tmp_path, postgres, database, reader, rewrite, can_list_locks):
    database.execute_sql(FUNCTION_SCHEMA + FUNCTION_READERS[reader])
    if not can_list_locks:
        postgres.execute_as_superuser("REVOKE SELECT ON pg_locks FROM PUBLIC", database.name)
    write_copy_job(tmp_path, database.get_table_options("charges"), FILE_SINK, "id BIGINT")
    with contextlib.ExitStack() as stack:
        with database.hold_transaction(REWRITES[rewrite].format("rates")):
            job = stack.enter_context(RunningJob(tmp_path))
            job.wait_until(lambda: database.count_sessions(WAITS_FOR_LOCK), "the source to wait")
        job.wait_for_exit(0)
    assert len(read_committed_rows(tmp_path / "output").get("invoices", [])) == 100


def test_function_that_creates_a_temporary_table_is_called_once(tmp_path, database):
    database.execute_sql("""
        CREATE TABLE rates AS SELECT 1.5;
        CREATE FUNCTION list_rates() RETURNS SETOF numeric LANGUAGE plpgsql
        AS 'BEGIN CREATE TEMP TABLE copied ON COMMIT DROP AS TABLE rates; RETURN QUERY TABLE copied; END';
        CREATE VIEW charges AS SELECT * FROM list_rates() amount""")
    write_copy_job(tmp_path, database.get_table_options("charges"), FILE_SINK, "amount DECIMAL(4, 1)")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_committed_rows(tmp_path / "output") == {"invoices": [b"1.5"]}


def test_verify_that_waits_for_a_rewrite_reads_all_rows(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    write_sequence_job(tmp_path, database.get_table_options("invoices"), last_id=100)
    run_lockstep(tmp_path, "run", "job.sql")
    with contextlib.ExitStack() as stack:
        with database.hold_transaction(REWRITES["alter"].format("invoices")):
            command = stack.enter_context(BackgroundProcess(tmp_path, "verify", "job.sql"))
            command.wait_until(lambda: database.count_sessions(WAITS_FOR_LOCK), "the command to wait")
        command.wait_for_exit(0)


def test_table_that_replaces_the_sinks_gets_no_row(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint)")
    write_sequence_job(tmp_path, database.get_table_options("invoices"))
    with RunningJob(tmp_path) as job:
        wait_for_more_invoices(job, database)
        with database.hold_transaction(
            "ALTER TABLE invoices RENAME TO kept; CREATE TABLE invoices (id bigint, number serial)"
        ):
            job.wait_until(lambda: database.count_sessions(WAITS_FOR_LOCK), "the sink to wait")
        assert "was deleted or replaced" in job.wait_for_exit(FAILED_STATUS)
    assert database.execute_sql("SELECT is_called FROM invoices_number_seq") == ["f"]  # Not even an aborted one.
    database.execute_sql("DROP TABLE invoices; ALTER TABLE kept RENAME TO invoices")
    with RunningJob(tmp_path) as job:
        wait_for_more_invoices(job, database)
        job.stop()
    assert_whole_sequence(database)


def test_table_that_becomes_unlogged_gets_no_further_row(tmp_path, database):
    database.execute_sql("CREATE TABLE invoices (id bigint) PARTITION BY RANGE (id)")
    database.execute_sql("CREATE TABLE all_ids PARTITION OF invoices DEFAULT")
    write_sequence_job(tmp_path, database.get_table_options("invoices"))
    with RunningJob(tmp_path) as job:
        wait_for_more_invoices(job, database)
        (row_count,) = database.execute_sql(
            "BEGIN; ALTER TABLE all_ids SET UNLOGGED; SELECT count(*) FROM all_ids; COMMIT"
        )
        assert "all_ids is UNLOGGED" in job.wait_for_exit(FAILED_STATUS)
    assert database.count_rows("invoices") == int(row_count)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_unlogged_table_behind_a_view_gets_no_row(tmp_path, database, has_trigger):
    database.execute_sql("CREATE UNLOGGED TABLE stored (id bigint); CREATE VIEW invoices AS SELECT * FROM stored")
    if has_trigger:
        database.execute_sql("""
            CREATE FUNCTION store_row() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO stored VALUES (NEW.id); RETURN NEW; END';
            CREATE TRIGGER store_row INSTEAD OF INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION store_row()""")
    write_sequence_job(tmp_path, database.get_table_options("invoices"), last_id=10)
    assert "stored is UNLOGGED" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert database.count_rows("stored") == 0
    database.execute_sql("ALTER TABLE stored SET LOGGED")
    run_lockstep(tmp_path, "run", "job.sql")
    assert database.count_rows("stored") == 10


def test_foreign_table_is_refused(tmp_path, postgres, database):
    postgres.execute_as_superuser(
        f"""CREATE EXTENSION postgres_fdw;
        CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw
        OPTIONS (host '127.0.0.1', port '{database.port}', dbname '{database.name}');
        CREATE USER MAPPING FOR billing SERVER remote OPTIONS (user 'billing', password '{PASSWORD}');
        CREATE TABLE stored (id bigint);
        CREATE FOREIGN TABLE invoices (id bigint) SERVER remote OPTIONS (table_name 'stored');
        GRANT ALL ON stored, invoices TO billing""",
        database.name,
    )
    write_sequence_job(tmp_path, database.get_table_options("invoices"), last_id=10)
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert "the foreign table invoices does not commit together" in error


def test_reload_does_not_make_commits_asynchronous(tmp_path, monkeypatch):
    monkeypatch.setenv(PASSWORD_VARIABLE, PASSWORD)
    with PostgresServer() as server:
        database = server.create_database()
        database.execute_sql(
            "CREATE TABLE invoices (id bigint, mode text DEFAULT current_setting('synchronous_commit'))"
        )
        write_sequence_job(tmp_path, database.get_table_options("invoices"))
        with RunningJob(tmp_path) as job:
            wait_for_more_invoices(job, database)
            server.change_setting("synchronous_commit", "off")
            for _ in range(3):
                wait_for_more_invoices(job, database)
        assert database.execute_sql("SELECT DISTINCT mode FROM invoices") == ["on"]


def test_rules_apply_as_to_an_insert(tmp_path, database):
    database.execute_sql("""
        CREATE TABLE invoices (id bigint); CREATE TABLE held (id bigint); CREATE TABLE copies (id bigint);
        CREATE RULE hold AS ON INSERT TO invoices WHERE NEW.id > 2 DO INSTEAD INSERT INTO held VALUES (NEW.id);
        CREATE RULE copy AS ON INSERT TO invoices DO ALSO INSERT INTO copies VALUES (NEW.id)""")
    write_sequence_job(tmp_path, database.get_table_options("invoices"), last_id=3)
    run_lockstep(tmp_path, "run", "job.sql")
    tables = [database.dump_table(name) for name in ("invoices", "held", "copies")]
    assert tables == [["1", "2"], ["3"], ["1", "2", "3"]]


def test_table_with_row_level_security_is_written(tmp_path, database):
    database.execute_sql("""
        CREATE TABLE invoices (id bigint); CREATE POLICY positive_ids ON invoices USING (id > 0);
        ALTER TABLE invoices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""")
    write_sequence_job(tmp_path, database.get_table_options("invoices"), last_id=3)
    run_lockstep(tmp_path, "run", "job.sql")
    assert database.dump_table("invoices") == ["1", "2", "3"]
    run_lockstep(tmp_path, "verify", "job.sql")


LOAD_SQL = "INSERT INTO rates SELECT id, 1 FROM generate_series(1, 100) id"
VIEWS = {
    "function": "SELECT * FROM list_rates()",
    "scalar_function": "SELECT id, get_rate(id) AS amount FROM generate_series(1, 100) id",
}


@pytest.mark.parametrize("view", VIEWS)
def test_source_that_waits_for_a_reload_behind_a_function_copies_all_rows(tmp_path, database, view):
    database.execute_sql(f"""
        CREATE TABLE rates (id integer, amount integer);
        CREATE TABLE invoices (LIKE rates);
        {LOAD_SQL};
        CREATE FUNCTION list_rates() RETURNS TABLE (id integer, amount integer) LANGUAGE plpgsql STABLE
        AS 'BEGIN RETURN QUERY SELECT * FROM rates; END';
        CREATE FUNCTION get_rate(rate_id integer) RETURNS integer LANGUAGE sql STABLE
        AS 'SELECT amount FROM rates WHERE id = rate_id';
        CREATE VIEW charges AS {VIEWS[view]}""")
    options = map(database.get_table_options, ("charges", "invoices"))
    write_copy_job(tmp_path, *options, "id INT, amount INT")
    with contextlib.ExitStack() as stack:
        with database.hold_transaction(f"TRUNCATE rates; {LOAD_SQL}"):
            job = stack.enter_context(RunningJob(tmp_path))
            job.wait_until(lambda: database.count_sessions(WAITS_FOR_LOCK), "a wait for the reload")
        job.wait_for_exit(0)
    run_lockstep(tmp_path, "verify", "job.sql")
    assert database.execute_sql("SELECT count(*), count(amount) FROM invoices") == ["100|100"]
