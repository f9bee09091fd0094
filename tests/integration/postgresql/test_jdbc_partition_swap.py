"""A 'jdbc' source that waits for a change of a table's partitions copies all rows, also through a function."""

import contextlib

import pytest
from background_process import RunningJob
from lockstep_command import read_committed_rows
from postgres_jobs import write_copy_job

FILE_SINK = {"connector": "filesystem", "path": "output/invoices", "format": "csv"}
ROW_COUNT = 100
SCHEMA = f"""
CREATE TABLE rates (id bigint) PARTITION BY RANGE (id);
CREATE TABLE old_rates PARTITION OF rates FOR VALUES FROM (0) TO (1000);
CREATE TABLE other_rates PARTITION OF rates DEFAULT;
CREATE TABLE staged_rates (id bigint);
INSERT INTO rates SELECT generate_series(1, {ROW_COUNT});
CREATE FUNCTION list_rates() RETURNS TABLE (id bigint) LANGUAGE plpgsql STABLE
AS 'BEGIN RETURN QUERY SELECT rates.id FROM rates; END';"""
CHANGES = {
    "merge": "ALTER TABLE rates DETACH PARTITION old_rates; INSERT INTO rates TABLE old_rates; DROP TABLE old_rates",
    "swap": """INSERT INTO staged_rates TABLE old_rates; ALTER TABLE rates DETACH PARTITION old_rates;
        ALTER TABLE rates ATTACH PARTITION staged_rates FOR VALUES FROM (0) TO (1000)""",
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize(
    "relation",
    [pytest.param("rates", id="control"), pytest.param("list_rates()", id="function")],
)
def test_source_copies_the_rows_of_a_replaced_partition(tmp_path, database, relation, change):
    database.execute_sql(f"{SCHEMA} CREATE VIEW charges AS SELECT * FROM {relation}")
    write_copy_job(tmp_path, database.get_table_options("charges"), FILE_SINK, "id BIGINT")
    with contextlib.ExitStack() as stack:
        with database.hold_transaction(CHANGES[change]):
            job = stack.enter_context(RunningJob(tmp_path))
            job.wait_until(lambda: database.count_sessions("wait_event = 'relation'"), "a wait for the table's lock")
        job.wait_for_exit(0)
    assert len(read_committed_rows(tmp_path / "output").get("invoices", [])) == ROW_COUNT
