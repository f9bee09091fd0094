"""A job runs on a server that hides its settings, its other databases or its other sessions."""

import pytest
from lockstep_command import FAILED_STATUS, run_lockstep
from postgres_jobs import write_copy_job, write_sequence_job

ROW_COUNT = 10
PRIVILEGES = [
    "SELECT ON pg_settings",
    "SELECT ON pg_database",
    "SELECT ON pg_collation",
    "SELECT ON pg_inherits",
    "SELECT ON pg_rewrite",
    "SELECT ON pg_trigger",
    "EXECUTE ON FUNCTION pg_stat_get_activity",
    "EXECUTE ON FUNCTION pg_lock_status",
]


@pytest.mark.parametrize(
    "privilege",
    [
        pytest.param("SELECT ON pg_roles", id="control"),
        *(pytest.param(privilege, id=privilege.split()[-1]) for privilege in PRIVILEGES),
    ],
)
@pytest.mark.parametrize("suffix", ["", "_view"], ids=["tables", "views"])
def test_job_runs_without_a_catalog_privilege(tmp_path, postgres, database, privilege, suffix):
    database.execute_sql(f"""
        CREATE TABLE charges AS SELECT generate_series(1, {ROW_COUNT})::bigint AS id;
        CREATE TABLE invoices (id bigint);
        CREATE VIEW charges_view AS SELECT * FROM charges;
        CREATE VIEW invoices_view AS SELECT * FROM invoices;
        ALTER DATABASE {database.name} SET statement_timeout = '5min'""")
    postgres.execute_as_superuser(f"REVOKE {privilege} FROM PUBLIC", database.name)
    write_copy_job(tmp_path, *map(database.get_table_options, ("charges" + suffix, "invoices" + suffix)), "id BIGINT")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    assert database.count_rows("invoices") == ROW_COUNT


@pytest.mark.parametrize(("table_name", "remedy"), [("stored", "SET LOGGED"), ("invoices", "GRANT EXECUTE")])
def test_unlogged_table_is_refused_without_the_list_of_locks(tmp_path, postgres, database, table_name, remedy):
    database.execute_sql("CREATE UNLOGGED TABLE stored (id bigint); CREATE VIEW invoices AS SELECT * FROM stored")
    postgres.execute_as_superuser("REVOKE EXECUTE ON FUNCTION pg_lock_status FROM PUBLIC", database.name)
    write_sequence_job(tmp_path, database.get_table_options(table_name), last_id=ROW_COUNT)
    assert remedy in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert database.count_rows("stored") == 0
