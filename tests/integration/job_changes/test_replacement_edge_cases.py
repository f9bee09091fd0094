"""Edge cases of replaced jobs and of REPLACE."""

import json
import re

import pytest
from consumer_group_jobs import PREDECESSOR, run_for_job_ids
from kafka_jobs import BOUNDED, create_topic, make_messages, read_file_ids, read_file_rows, run_job, write_job
from refusable_jobs import run_for_status
from start_offset_jobs import assert_output_ids
from successor_jobs import create_source
from trial_jobs import run_until_id

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


@pytest.mark.parametrize(
    ("expression", "text", "expected_text"),
    [
        ("REPLACE(s, REPLACE(name, x, ''), '***')", "hello Ann", "hello ***"),
        ("REPLACE(COALESCE(CAST(s AS VARCHAR(50)), s), name, '*')", "hello Ann\ud83d?", "hello *?"),
    ],
    ids=["nested_call", "unmarked_text"],
)
def test_replace_matches_a_surrogate_in_computed_arguments(expression, text, expected_text, tmp_path):
    """`expected_text` is the result of Flink 2.2.0."""
    (tmp_path / "input.jsonl").write_text(json.dumps({"s": text, "name": "Ann\ud83d", "x": "\ud83d"}) + "\n")
    source = {"connector": "filesystem", "path": "input.jsonl", "format": "json"}
    columns = {"source_columns": "s STRING, name STRING, x STRING", "sink_columns": "s STRING"}
    run_job(write_job(tmp_path, source, **columns, query=f"SELECT {expression} FROM events"))
    assert read_file_rows(tmp_path) == [{"s": expected_text}]


def test_a_successor_skips_no_record_of_an_overwriting_trial(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages(range(10, 20)))
    run_job(write_job(tmp_path / "trial", source))
    source[PREDECESSOR] = run_for_job_ids(write_job(tmp_path / "refused", source))[0]
    source["scan.group-offsets.overwrite"] = "true"
    run_job(write_job(tmp_path / "second-trial", source))
    driver.produce(topic, make_messages([20]))
    status = run_for_status(write_job(tmp_path, source), "run", "job.sql", "--parallelism", "2")
    assert read_file_ids(tmp_path) == (list(range(10, 21)) if status == 0 else [])


def test_a_successor_continues_a_job_that_has_lost_one_of_its_topics(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    other_topic = create_topic(driver)
    driver.produce(other_topic, make_messages([50]))
    first_directory = write_job(tmp_path / "first", source)
    run_until_id(first_directory, first_directory, 9)
    run_job(write_job(tmp_path / "second", source | BOUNDED | {"topic": other_topic}))
    source["topic"] += f";{other_topic}"
    merged_directory = write_job(tmp_path / "merged", source | {PREDECESSOR: "any"})
    driver.produce(topic, make_messages([10]))
    run_until_id(merged_directory, merged_directory, 10)
    warning = run_job(write_job(tmp_path / "trial", source | BOUNDED)).stderr
    source[PREDECESSOR] = re.search(r"offsets of job (\w+)", warning)[1]
    run_until_id(first_directory, first_directory, 10)
    for record_id, topic_name in ((11, topic), (12, other_topic)):
        driver.produce(topic_name, make_messages([record_id]))
        run_until_id(merged_directory, merged_directory, record_id)
    driver.produce(topic, make_messages([13]))
    assert_output_ids(tmp_path, source | BOUNDED, [13])
