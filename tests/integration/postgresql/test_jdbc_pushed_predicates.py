"""Rewritten conditions, patterns and further column types select the rows of Flink 2.2.0, or fail the job."""

import pytest
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep

SCHEMA = r"""
CREATE EXTENSION citext;
CREATE TYPE level AS ENUM ('low', 'medium', 'high');
CREATE DOMAIN code AS char(5);
CREATE DOMAIN region_code AS code;
CREATE TABLE accounts (id integer, status char(10), note text, label text, mail citext, risk level, max_risk level,
  region region_code, opens time, closes time, token uuid, rounded numeric, large numeric);
INSERT INTO accounts VALUES
  (1, 'active', '50%', 'a_b', 'Ann@x', 'low', 'high', 'eu', '10:00', '10:00:00.5',
   'a0000000-0000-0000-0000-000000000000', 1.001, 99.999),
  (2, 'closed', '50\x', 'a\n', 'ann@x', 'high', 'high', 'us', '09:00', '11:00', NULL, NULL, 1),
  (3, 'new', E'a\nb', 'axb', 'b', 'medium', 'low', 'us', '09:00', '11:00', NULL, -99.994, 1)"""
COLUMNS = """id INT, status STRING, note STRING, label STRING, mail STRING, risk STRING, max_risk STRING, region STRING,
  opens TIME, closes TIME, token STRING, rounded DECIMAL(4, 2), `large` DECIMAL(4, 2)"""
# Without it, the server refuses to compare an enum with Flink's parameter, and compares a citext as text.
URL_PARAMETERS = "?stringtype=unspecified"

# Flink selects other ids with 'filter.handling.policy' = 'never'.
DIFFERING_CONDITIONS = [
    "(status = 'active') IS TRUE",
    "(status <> 'active') IS FALSE",
    "(status = 'active') = TRUE",
    "status IS NOT DISTINCT FROM 'active'",
    "CASE WHEN status = 'active' THEN TRUE ELSE FALSE END",
    "CASE WHEN status = 'active' THEN 1 ELSE 0 END = 1",
    "(status <> 'active' AND MOD(id, 5) = 1) OR id = 3",
    r"note LIKE '50\%'",
    "note LIKE 'a_b'",
    "label LIKE 'a!_b' ESCAPE '!'",
    "label LIKE ''",
    "region LIKE region",
    "mail = 'ann@x'",
    "mail LIKE 'ann%'",
    "risk >= 'medium'",
    "risk < max_risk",
    "region = 'eu'",
    "opens < closes",
    "token = 'A0000000-0000-0000-0000-000000000000'",
    "`large` IS NOT NULL",
]
AGREEING_CONDITIONS = {
    "status LIKE 'act%'": [1],
    "status LIKE 'active'": [],
    "status IS NOT NULL": [1, 2, 3],
    "COALESCE(status, '') = 'active'": [],
    "CAST(status AS VARCHAR(6)) = 'active'": [1],
    "note LIKE 'a%b'": [3],
    "label LIKE 'a_b'": [1, 3],
    r"label LIKE 'a\_b'": [1],
    r"label LIKE 'a\_%' ESCAPE '\'": [1],
    "label LIKE 'ax%' ESCAPE '!'": [3],
    "label LIKE CONCAT('ax', SUBSTRING(label, 3))": [3],
    "LOWER(mail) = 'ann@x'": [1, 2],
    "risk = 'medium'": [3],
    "risk IN ('low', 'high')": [1, 2],
    "opens IS NOT NULL": [1, 2, 3],
    "token = 'a0000000-0000-0000-0000-000000000000'": [1],
    "rounded IS NOT NULL": [1, 3],
    "rounded IS NULL": [2],
    "COALESCE(rounded, 0) > 1": [],
    "rounded * 2 > 2": [],
}


def write_job(directory, database, condition, url_parameters=URL_PARAMETERS):
    database.execute_sql(SCHEMA)
    options = database.get_table_options("accounts") | {"url": database.get_url() + url_parameters}
    (directory / "job.sql").write_text(f"""
        CREATE TABLE accounts ({COLUMNS}) WITH ({format_options(options)});
        CREATE TABLE ids (id INT) WITH ('connector' = 'filesystem', 'path' = 'output/ids', 'format' = 'csv');
        INSERT INTO ids SELECT id FROM accounts WHERE {condition};""")


def read_ids(directory):
    return sorted(map(int, read_committed_rows(directory / "output").get("ids", [])))


@pytest.mark.parametrize("condition", DIFFERING_CONDITIONS)
def test_differing_condition_fails_before_any_row(tmp_path, database, condition):
    write_job(tmp_path, database, condition)
    result = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS)
    assert "could select other rows than in Flink" in result.stderr
    assert not read_ids(tmp_path)


@pytest.mark.parametrize("condition", AGREEING_CONDITIONS)
def test_agreeing_condition_selects_the_rows_of_flink(tmp_path, database, condition):
    write_job(tmp_path, database, condition)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_ids(tmp_path) == AGREEING_CONDITIONS[condition]


def test_citext_is_compared_as_text_with_typed_parameters(tmp_path, database):
    write_job(tmp_path, database, "mail = 'ann@x'", url_parameters="")
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_ids(tmp_path) == [2]
