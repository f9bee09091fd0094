"""A rule of a 'jdbc' sink's table acts as for Flink's statements, which insert one row each."""

import pytest
from lockstep_command import run_lockstep
from postgres_jobs import write_copy_job

FILE_SOURCE = {"connector": "filesystem", "path": "charges.csv", "format": "csv"}
ROWS = [(index % 10, 1) for index in range(1000)]
SCHEMA = """
CREATE TABLE invoices (id integer, amount numeric(8, 2));
CREATE TABLE totals AS SELECT id, 0.00 AS total FROM generate_series(0, 9) id;"""
RULES = {
    "running_total": "DO ALSO UPDATE totals SET total = total + NEW.amount WHERE id = NEW.id",
    "ignore_duplicates": "WHERE EXISTS (SELECT FROM invoices WHERE id = NEW.id) DO INSTEAD NOTHING",
}


@pytest.mark.parametrize("rule", RULES)
def test_rule_sees_one_row_at_a_time(tmp_path, postgres, database, rule):
    expected = postgres.create_database()
    for target in (database, expected):
        target.execute_sql(f"{SCHEMA} CREATE RULE on_insert AS ON INSERT TO invoices {RULES[rule]}")
    inserts = "".join(f"INSERT INTO invoices (id, amount) VALUES {row};" for row in ROWS)
    expected.execute_sql(f"BEGIN; {inserts} COMMIT")
    (tmp_path / "charges.csv").write_text("".join(f"{id_},{amount}\n" for id_, amount in ROWS))
    write_copy_job(tmp_path, FILE_SOURCE, database.get_table_options("invoices"))
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    assert database.count_rows("invoices") == expected.count_rows("invoices")
    assert database.dump_table("totals") == expected.dump_table("totals")


def test_rule_sees_the_rows_of_earlier_parts(tmp_path, database):
    database.execute_sql(f"""
        CREATE TABLE invoices (id integer, "it's" text);
        CREATE RULE on_insert AS ON INSERT TO invoices {RULES["ignore_duplicates"]}""")
    (tmp_path / "charges.csv").write_text("".join(f"{id_},{'x' * 2000}\n" for id_, _ in ROWS))
    write_copy_job(tmp_path, FILE_SOURCE, database.get_table_options("invoices"), "id INT, `it's` STRING")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1)
    assert database.count_rows("invoices") == 10
