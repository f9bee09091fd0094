"""The move of a sink with `sink.skip.rows` is refused, or writes each key that the former topic has."""

import json
import re

import pytest
from background_process import RunningJob
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep
from upsert_jobs import get_upsert_options

OVERSIZED_VALUE = "x" * 2000
EXPECTED_TABLE = {1: "valid", 2: "valid"}


def read_table(driver, topic):
    rows = (json.loads(message.value) for message in driver.consume(topic))
    return {row["k"]: row["s"] for row in rows}


@pytest.mark.parametrize(
    "first_key_values",
    [
        pytest.param([OVERSIZED_VALUE, "valid"], id="control"),
        pytest.param(["valid", OVERSIZED_VALUE], id="current_row_is_skipped", marks=mark_known_bug(668)),
    ],
)
def test_moved_sink_has_all_keys(kafka, driver, tmp_path, first_key_values):
    input_topic = create_topic(driver)
    old_topic, new_topic = (create_topic(driver, settings={"max.message.bytes": 1000}) for _ in range(2))

    def produce_rows(rows):
        driver.produce(input_topic, [Message(json.dumps({"k": key, "s": value})) for key, value in rows])

    def write_job(topic, options):
        (tmp_path / "job.sql").write_text(f"""
            CREATE TABLE events (k INT, s STRING) WITH ({format_options(get_table_options(kafka, input_topic))});
            CREATE TABLE results (k INT, s STRING, PRIMARY KEY (k) NOT ENFORCED)
            WITH ({format_options(get_upsert_options(kafka, topic) | options)});
            INSERT INTO results SELECT k, LAST_VALUE(s) FROM events GROUP BY k;""")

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
    with RunningJob(tmp_path, "--allow-changes") as job:
        try:
            job.wait_until(lambda: 2 in read_table(driver, new_topic), "the rewrite")
        except AssertionError:
            if job.process.poll() == REFUSED_STATUS:
                return
            raise
        job.wait_for_checkpoints(5)
        job.stop()
    assert read_table(driver, new_topic) == EXPECTED_TABLE
