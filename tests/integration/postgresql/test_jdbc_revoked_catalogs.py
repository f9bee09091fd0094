"""A job runs on a server that hides its settings, its other databases or its other sessions."""

import pytest
from known_bugs import mark_known_bug
from lockstep_command import run_lockstep
from postgres_jobs import write_copy_job

ROW_COUNT = 10
PRIVILEGES = [
    "SELECT ON pg_settings",
    "SELECT ON pg_database",
    "EXECUTE ON FUNCTION pg_stat_get_activity",
    "EXECUTE ON FUNCTION pg_lock_status",
]


@pytest.mark.parametrize(
    "privilege",
    [
        pytest.param("SELECT ON pg_roles", id="control"),
        *(pytest.param(privilege, id=privilege.split()[-1], marks=mark_known_bug(670)) for privilege in PRIVILEGES),
    ],
)
def test_job_runs_without_a_catalog_privilege(tmp_path, postgres, database, privilege):
    database.execute_sql(f"""
        CREATE TABLE charges AS SELECT generate_series(1, {ROW_COUNT})::bigint AS id;
        CREATE TABLE invoices (id bigint)""")
    postgres.execute_as_superuser(f"REVOKE {privilege} FROM PUBLIC", database.name)
    write_copy_job(tmp_path, *map(database.get_table_options, ("charges", "invoices")), "id BIGINT")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    assert database.count_rows("invoices") == ROW_COUNT
