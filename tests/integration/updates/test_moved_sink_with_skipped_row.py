"""A move that could lose a key to `sink.skip.rows` is refused, and the advised edits keep the state."""

import json
import re

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from upsert_jobs import get_upsert_options

OVERSIZED_VALUE = "x" * 2000
REFUSAL = "would lack each key whose current row 'sink.skip.rows' lists"
EXPECTED_TABLE = {1: "valid", 2: "valid"}


def run_until_error(directory, expected_status):
    return run_lockstep(
        directory, "run", "job.sql", "--allow-changes", expected_status=expected_status, timeout=60
    ).stderr


def read_table(driver, topic):
    rows = (json.loads(message.value) for message in driver.consume(topic))
    return {row["k"]: row["s"] for row in rows}


@pytest.mark.parametrize(
    "first_key_values",
    [
        pytest.param([OVERSIZED_VALUE, "valid"], id="control"),
        pytest.param(["valid", OVERSIZED_VALUE], id="current_row_is_skipped"),
    ],
)
def test_moved_sink_has_all_keys(kafka, driver, tmp_path, first_key_values):
    input_topic = create_topic(driver)
    old_topic, new_topic = (create_topic(driver, settings={"max.message.bytes": 1000}) for _ in range(2))

    def produce_rows(rows):
        driver.produce(input_topic, [Message(json.dumps({"k": key, "s": value})) for key, value in rows])

    def write_job(topic, options, expression="LAST_VALUE(s)"):
        (tmp_path / "job.sql").write_text(f"""
            CREATE TABLE events (k INT, s STRING) WITH ({format_options(get_table_options(kafka, input_topic))});
            CREATE TABLE results (k INT, s STRING, PRIMARY KEY (k) NOT ENFORCED)
            WITH ({format_options(get_upsert_options(kafka, topic) | options)});
            INSERT INTO results SELECT k, {expression} FROM events GROUP BY k;""")

    oversized_row_count = first_key_values.index(OVERSIZED_VALUE) + 1
    produce_rows((1, value) for value in first_key_values[:oversized_row_count])
    write_job(old_topic, {})
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    skip_options = {"sink.skip.rows": re.search(r"add '(\w+)'", error)[1]}
    produce_rows([*((1, value) for value in first_key_values[oversized_row_count:]), (2, "valid")])
    write_job(old_topic, skip_options)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: read_table(driver, old_topic) == EXPECTED_TABLE, "both keys")
        job.stop()

    write_job(new_topic, skip_options)
    assert REFUSAL in run_until_error(tmp_path, REFUSED_STATUS)
    write_job(new_topic, {})
    expression = "LAST_VALUE(s)"
    if first_key_values[-1] == OVERSIZED_VALUE:
        assert "max.message.bytes" in run_until_error(tmp_path, FAILED_STATUS)
        write_job(new_topic, skip_options)
        assert REFUSAL in run_until_error(tmp_path, REFUSED_STATUS)
        expression = "LEFT(LAST_VALUE(s), 5)"
        write_job(new_topic, {}, expression)
    with RunningJob(tmp_path, "--allow-changes") as job:
        job.wait_until(lambda: read_table(driver, new_topic) == {1: first_key_values[-1][:5], 2: "valid"}, "both keys")
        job.stop()
    write_job(new_topic, skip_options, expression)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)


@pytest.mark.parametrize("remedy", ["correct_table", "skip_key"])
def test_stored_row_of_a_rewrite_is_not_skipped(kafka, driver, database, tmp_path, remedy):
    database.execute_sql("""
        CREATE TABLE old_results (k int PRIMARY KEY, s text);
        CREATE TABLE new_results (k int PRIMARY KEY, s text CONSTRAINT is_short CHECK (length(s) < 6))""")
    topic = create_topic(driver)
    rows = [(1, "valid"), (1, "too long"), (2, "valid")]
    driver.produce(topic, [Message(json.dumps({"k": key, "s": value})) for key, value in rows])

    def write_job(table_name, options):
        (tmp_path / "job.sql").write_text(f"""
            CREATE TABLE events (k INT, s STRING) WITH ({format_options(get_table_options(kafka, topic))});
            CREATE TABLE results (k INT, s STRING, PRIMARY KEY (k) NOT ENFORCED)
            WITH ({format_options(database.get_table_options(table_name) | options)});
            INSERT INTO results SELECT k, LAST_VALUE(s) FROM events GROUP BY k;""")

    def run_until_rows(table_name, options, expected_rows):
        write_job(table_name, options)
        with RunningJob(tmp_path) as job:
            job.wait_until(lambda: database.dump_table(table_name) == expected_rows, "all keys")
            job.stop()

    all_rows = ["1\ttoo long", "2\tvalid"]
    run_until_rows("old_results", {}, all_rows)
    write_job("new_results", {})
    row_id, key_id = re.search(r"add '(\w+)', or '(\w+)'", run_until_error(tmp_path, FAILED_STATUS)).groups()
    write_job("new_results", {"sink.skip.rows": row_id})
    assert REFUSAL in run_until_error(tmp_path, REFUSED_STATUS)
    if remedy == "skip_key":
        run_until_rows("new_results", {"sink.skip.rows": key_id}, all_rows[1:])
    else:
        database.execute_sql("ALTER TABLE new_results DROP CONSTRAINT is_short")
        run_until_rows("new_results", {}, all_rows)
