"""A row that `sink.skip.rows` withholds leaves its key with the last change that the destination accepts."""

import re

import pytest
from kafka_jobs import create_topic, format_options
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS, run_lockstep
from upsert_jobs import get_upsert_options

pytestmark = pytest.mark.xdist_group("skipped_sink_rows")
QUERIES = {
    "group_by": "SELECT k, LAST_VALUE(s) FROM events GROUP BY k",
    "top_n": """SELECT k, s FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY s DESC) r FROM events) WHERE r = 1""",
}


def run_past_rejected_row(directory, sink_options, query):
    """Key 1 gets a short and then a long value within one checkpoint."""

    def write_job(options):
        (directory / "job.sql").write_text(f"""
            CREATE TABLE events (k INT, s STRING)
            WITH ('connector' = 'filesystem', 'path' = 'events.csv', 'format' = 'csv');
            CREATE TABLE results (k INT, s STRING, PRIMARY KEY (k) NOT ENFORCED) WITH ({format_options(options)});
            INSERT INTO results {query};""")

    (directory / "events.csv").write_text(f"1,valid\n1,{'x' * 2000}\n2,valid\n")
    command = ("run", "job.sql", "--checkpoint-interval", "1h")
    write_job(sink_options)
    error = run_lockstep(directory, *command, expected_status=FAILED_STATUS).stderr
    write_job(sink_options | {"sink.skip.rows": re.search(r"add '(\w+)'", error)[1]})
    run_lockstep(directory, *command)


@pytest.mark.parametrize("query_name", QUERIES)
def test_a_key_keeps_its_last_accepted_message(kafka, driver, tmp_path, query_name):
    topic = create_topic(driver, settings={"max.message.bytes": 1000})
    run_past_rejected_row(tmp_path, get_upsert_options(kafka, topic), QUERIES[query_name])
    assert sorted(message.value for message in driver.consume(topic)) == ['{"k":1,"s":"valid"}', '{"k":2,"s":"valid"}']
    run_lockstep(tmp_path, "verify", "job.sql")


@mark_known_bug(650)
def test_a_key_keeps_its_last_row_that_the_database_accepts(tmp_path, database):
    database.execute_sql("CREATE TABLE results (k int PRIMARY KEY, s text CHECK (length(s) < 1000))")
    run_past_rejected_row(tmp_path, database.get_table_options("results"), QUERIES["group_by"])
    assert database.execute_sql("SELECT * FROM results ORDER BY k") == ["1|valid", "2|valid"]
