"""A job that replaces another neither skips a valid record nor repeats one."""

import pytest
from consumer_group_jobs import PREDECESSOR, run_for_job_ids
from csv_skip_jobs import read_suggested_entry
from file_input_jobs import CSV_SOURCE
from kafka_jobs import BOUNDED, create_topic, make_messages, read_file_ids, run_job, write_job
from refusable_jobs import run_for_status
from start_offset_jobs import assert_output_ids, find_replacing_job_id
from successor_jobs import create_source, find_candidate_id
from trial_jobs import run_until_id

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


def test_a_successor_skips_no_record_of_a_trial_with_the_same_predecessor(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages(range(10, 20)))
    run_job(write_job(tmp_path / "trial", source))
    source[PREDECESSOR] = run_for_job_ids(write_job(tmp_path / "second-trial", source))[0]
    run_job(write_job(tmp_path / "second-trial", source))
    driver.produce(topic, make_messages([20]))
    find_replacing_job_id(tmp_path, source)
    source |= {"scan.startup.mode": "specific-offsets", "scan.startup.specific-offsets": "partition:0,offset:10"}
    assert_output_ids(tmp_path, source, list(range(10, 21)))


def test_a_successor_continues_an_overlapping_candidate_in_both_topics(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    other_topic = create_topic(driver)
    source["topic"] += f";{other_topic}"
    owner_directory, candidate_directory = (write_job(tmp_path / name, source) for name in ("owner", "candidate"))
    run_until_id(owner_directory, owner_directory, 9)
    driver.produce(topic, make_messages([10]))
    run_until_id(candidate_directory, candidate_directory, 10)
    source[PREDECESSOR] = find_candidate_id(tmp_path, source)
    run_until_id(owner_directory, owner_directory, 10)
    for record_id, topic_name in ((11, topic), (12, other_topic)):
        driver.produce(topic_name, make_messages([record_id]))
        run_until_id(candidate_directory, candidate_directory, record_id)
    driver.produce(topic, make_messages([13]))
    assert_output_ids(tmp_path, source | BOUNDED, [13])


def test_a_recurring_job_that_overwrites_offsets_continues_its_predecessor_once(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages([10]))
    run_job(write_job(tmp_path / "second", source))
    source |= {PREDECESSOR: find_candidate_id(tmp_path, source), "scan.group-offsets.overwrite": "true"}
    driver.produce(topic, make_messages([11]))
    run_job(write_job(tmp_path / "third", source))
    assert read_file_ids(tmp_path / "third") == [11]
    driver.produce(topic, make_messages([12]))
    source[PREDECESSOR] = find_replacing_job_id(tmp_path, source)
    assert_output_ids(tmp_path, source, [12])


def test_an_empty_added_partition_requires_no_predecessor(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.grow_topic(topic, 2)
    run_job(write_job(tmp_path / "trial", source))
    driver.produce(topic, make_messages([20]))
    run_job(write_job(tmp_path, source))
    assert read_file_ids(tmp_path) == [20]


def test_a_suggested_skip_with_an_edit_hides_no_valid_record_before_any_checkpoint(tmp_path):
    (tmp_path / "input.csv").write_text("1,1\n\n1,2\n1,x\n1,3\n")
    write_job(tmp_path, CSV_SOURCE, source_columns="a INT, b INT", query="SELECT a * b FROM events")
    entry = read_suggested_entry(tmp_path)
    assert entry.startswith("input.csv:2@")
    source = CSV_SOURCE | {"scan.skip.records": entry}
    write_job(tmp_path, source, source_columns="a INT, b INT", query="SELECT COALESCE(b, 0) FROM events")
    assert run_for_status(tmp_path, "run", "job.sql", "--allow-changes") == 0
    assert sorted(read_file_ids(tmp_path)) == [0, 1, 2, 3]
