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
    "condition",
    [
        "RTRIM(status) = 'active'",
        "name = 'Zoe'",
        "code < 'a'",
        "exact > 1.00",
        "weight > 5e0",
        "rounded IS NOT NULL AND id = 1",
    ],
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


TYPE_SCHEMA = r"""
CREATE EXTENSION citext;
CREATE TYPE level AS ENUM ('low', 'medium', 'high');
CREATE DOMAIN code AS char(5);
CREATE DOMAIN region_code AS code;
CREATE TABLE accounts (id integer, status char(10), note text, mail citext, risk level, region region_code, opens time);
INSERT INTO accounts VALUES (1, 'active', '50%', 'Ann@x', 'low', 'eu', '10:00'),
  (2, 'closed', '50\x', 'ann@x', 'high', 'us', '09:00'), (3, 'new', E'a\nb', 'b', 'medium', 'us', '09:00')"""
TYPE_COLUMNS = "id INT, status STRING, note STRING, mail STRING, risk STRING, region STRING, opens TIME"
# Without it, the server refuses to compare an enum with Flink's parameter, and compares a citext as text.
URL_PARAMETERS = "?stringtype=unspecified"


def write_type_job(directory, database, condition, url_parameters=URL_PARAMETERS):
    database.execute_sql(TYPE_SCHEMA)
    options = database.get_table_options("accounts") | {"url": database.get_url() + url_parameters}
    (directory / "job.sql").write_text(f"""
        CREATE TABLE accounts ({TYPE_COLUMNS}) WITH ({format_options(options)});
        CREATE TABLE ids (id INT) WITH ('connector' = 'filesystem', 'path' = 'output/ids', 'format' = 'csv');
        INSERT INTO ids SELECT id FROM accounts WHERE {condition};""")


@pytest.mark.parametrize(
    "condition",
    [
        "(status = 'active') IS TRUE",
        "status IS NOT DISTINCT FROM 'active'",
        "CASE WHEN status = 'active' THEN TRUE ELSE FALSE END",
        "CASE WHEN status = 'active' THEN 1 ELSE 0 END = 1",
        "(status = 'active' AND MOD(id, 2) = 1) OR id = 5",
        r"note LIKE '50\%'",
        "note LIKE '50!%' ESCAPE '!'",
        "note LIKE 'a_b'",
        "'50x' LIKE note",
        "mail = 'ann@x'",
        "risk >= 'medium'",
        "region = 'eu'",
    ],
)
def test_form_that_is_not_known_to_be_safe_fails_before_any_row(tmp_path, database, condition):
    write_type_job(tmp_path, database, condition)
    assert REFUSAL in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert not any(read_committed_rows(tmp_path / "output").values())


@pytest.mark.parametrize(
    ("condition", "url_parameters"),
    [
        ("status LIKE 'a_tive%'", ""),
        ("note LIKE '5%' AND id < 2", ""),
        (r"note LIKE '50\%' ESCAPE '\'", ""),
        ("status = 'unknown' OR ABS(id) = 1", ""),
        ("mail = 'Ann@x'", ""),
        ("risk IN ('low') AND mail IS NOT NULL", URL_PARAMETERS),
        ("opens = TIME '10:00:00'", ""),  # A deliberate difference: Flink selects no row.
    ],
)
def test_safe_form_is_accepted(tmp_path, database, condition, url_parameters):
    write_type_job(tmp_path, database, condition, url_parameters)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_committed_rows(tmp_path / "output") == {"ids": [b"1"]}
