"""A rule of a 'jdbc' sink's table sees the earlier rows of all nodes."""

import pytest
from known_bugs import mark_known_bug
from lockstep_command import run_lockstep
from postgres_jobs import write_copy_job

FILE_SOURCE = {"connector": "filesystem", "path": "charges", "format": "csv"}
FILE_COUNT = 6
ID_COUNT = 100


@pytest.mark.parametrize(
    "node_count", [pytest.param(1, id="control"), pytest.param(3, marks=mark_known_bug(669, is_deterministic=False))]
)
def test_rule_ignores_all_duplicates(tmp_path, database, node_count):
    # The trigger keeps each transaction open long enough for those of the other nodes to overlap it.
    database.execute_sql("""
        CREATE TABLE invoices (id integer, amount numeric(8, 2));
        CREATE RULE ignore_duplicates AS ON INSERT TO invoices
        WHERE EXISTS (SELECT FROM invoices WHERE id = NEW.id) DO INSTEAD NOTHING;
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.01); RETURN NEW; END';
        CREATE TRIGGER on_insert BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION delay_row()""")
    (tmp_path / "charges").mkdir()
    for index in range(FILE_COUNT):
        (tmp_path / f"charges/{index}.csv").write_text("".join(f"{id_},1\n" for id_ in range(ID_COUNT)))
    write_copy_job(tmp_path, FILE_SOURCE, database.get_table_options("invoices"))
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 1, "--nodes", node_count)
    assert database.count_rows("invoices") == ID_COUNT
