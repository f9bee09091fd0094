"""A 'jdbc' sink writes a view whatever its columns' names, and without the privilege to use PL/pgSQL."""

import pytest
from lockstep_command import run_lockstep
from postgres_jobs import write_copy_job

FILE_SOURCE = {"connector": "filesystem", "path": "charges.csv", "format": "csv"}
ROW_COUNT = 100


@pytest.mark.parametrize(
    ("column_name", "can_use_plpgsql"),
    [
        pytest.param("matched", True, id="control"),
        pytest.param("found", True, id="column_named_found"),
        pytest.param("matched", False, id="revoked_language"),
    ],
)
def test_view_receives_all_rows(tmp_path, postgres, database, column_name, can_use_plpgsql):
    database.execute_sql(f"""
        CREATE TABLE stored_invoices (id integer, {column_name} boolean);
        CREATE VIEW invoices AS SELECT * FROM stored_invoices;
        CREATE FUNCTION store_invoice() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO stored_invoices VALUES (NEW.*); RETURN NEW; END';
        CREATE TRIGGER on_insert INSTEAD OF INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION store_invoice()""")
    if can_use_plpgsql:  # A rule makes the sink insert each row by itself.
        database.execute_sql("CREATE RULE on_insert AS ON INSERT TO stored_invoices DO ALSO NOTHING")
    else:
        postgres.execute_as_superuser("REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC", database.name)
    (tmp_path / "charges.csv").write_text("".join(f"{id_},true\n" for id_ in range(ROW_COUNT)))
    write_copy_job(tmp_path, FILE_SOURCE, database.get_table_options("invoices"), f"id INT, `{column_name}` BOOLEAN")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    assert database.count_rows("stored_invoices") == ROW_COUNT
