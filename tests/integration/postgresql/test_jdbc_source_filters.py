"""A filter that Flink lets the server evaluate never selects other rows than there."""

import pytest
from background_process import RunningJob
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep

SCHEMA = """
CREATE TABLE accounts (id integer, status char(10), name text COLLATE "en-x-icu", code text, rounded numeric,
                       exact numeric, ratio float8, weight float8);
INSERT INTO accounts VALUES (1, 'active', 'Zoe', 'Zoe', 1.001, 1.5, 'NaN', 6), (2, 'closed', 'ann', 'ann', 1, 1, 6, 1)
"""
REFUSAL = "could select other rows than in Flink"


def write_job(directory, database, condition, options=None, other_statements=""):
    (directory / "job.sql").write_text(f"""
        CREATE TABLE accounts (id INT, status STRING, name STRING, code STRING, rounded DECIMAL(8, 2),
          exact DECIMAL(8, 2), ratio DOUBLE, weight DOUBLE)
        WITH ({format_options(database.get_table_options("accounts") | (options or {}))});
        CREATE TABLE ids (id INT) WITH ('connector' = 'filesystem', 'path' = 'output/ids', 'format' = 'csv');
        INSERT INTO ids SELECT id FROM accounts WHERE {condition};
        {other_statements}""")


@pytest.mark.parametrize(
    "condition",
    [
        "status = 'active'",
        "status IN ('active', 'new')",
        "MOD(id, 2) = 1 AND (id > 5 OR status <> 'closed')",
        "name >= 'm'",
        "name BETWEEN 'a' AND 'm'",
        "rounded > 1.00",
        "rounded > 1",
        "ratio > 5e0",
    ],
)
def test_condition_that_the_server_evaluates_differently_fails_before_any_row(tmp_path, database, condition):
    database.execute_sql(SCHEMA)
    write_job(tmp_path, database, condition)
    assert REFUSAL in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert not any(read_committed_rows(tmp_path / "output").values())
    write_job(tmp_path, database, condition, {"filter.handling.policy": "never"})
    run_lockstep(tmp_path, "run", "job.sql")


@pytest.mark.parametrize(
    "condition", ["RTRIM(status) = 'active'", "name = 'Zoe'", "code < 'a'", "exact > 1.00", "weight > 5e0"]
)
def test_other_conditions_are_accepted(tmp_path, database, condition):
    database.execute_sql(SCHEMA)
    write_job(tmp_path, database, condition)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_committed_rows(tmp_path / "output") == {"ids": [b"1"]}


def test_edited_condition_is_checked_against_the_stored_copy(tmp_path, database):
    database.execute_sql(SCHEMA)
    endless_query = """
        CREATE TABLE ticks (id INT) WITH ('connector' = 'datagen', 'rows-per-second' = '9');
        CREATE TABLE discarded WITH ('connector' = 'blackhole') AS SELECT * FROM ticks;"""
    write_job(tmp_path, database, "id > 0", other_statements=endless_query)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    database.execute_sql("DROP TABLE accounts")
    write_job(tmp_path, database, "status = 'active'", other_statements=endless_query)
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=FAILED_STATUS, timeout=60)
    assert REFUSAL in result.stderr
