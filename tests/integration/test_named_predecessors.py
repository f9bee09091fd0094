"""A job that names its predecessor neither skips nor repeats a record."""

import pytest
from kafka_jobs import BOUNDED, create_topic, make_messages, read_file_ids, run_job, write_job
from known_bugs import mark_known_bug
from refusable_jobs import run_for_status
from test_consumer_group_successors import create_source, find_candidate_id
from test_consumer_group_trials import run_until_id
from test_shared_consumer_group import PREDECESSOR, run_for_job_ids

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


def assert_ids_unless_refused(directory, source, expected_ids):
    status = run_for_status(write_job(directory, source), "run", "job.sql", "--parallelism", "2")
    assert read_file_ids(directory) == (expected_ids if status == 0 else [])


@mark_known_bug(358, is_deterministic=False)
def test_a_successor_skips_no_record_of_a_trial_with_the_same_predecessor(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages(range(10, 20)))
    run_job(write_job(tmp_path / "trial", source))
    source[PREDECESSOR] = run_for_job_ids(write_job(tmp_path / "second-trial", source))[0]
    run_job(write_job(tmp_path / "second-trial", source))
    driver.produce(topic, make_messages([20]))
    assert_ids_unless_refused(tmp_path, source, list(range(10, 21)))


@mark_known_bug(359, is_deterministic=False)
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
    assert_ids_unless_refused(tmp_path, source | BOUNDED, [13])


@mark_known_bug(360, is_deterministic=False)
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
    assert_ids_unless_refused(tmp_path, source, [12])


@mark_known_bug(361, is_deterministic=False)
def test_an_empty_added_partition_requires_no_predecessor(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.grow_topic(topic, 2)
    run_job(write_job(tmp_path / "trial", source))
    driver.produce(topic, make_messages([20]))
    run_job(write_job(tmp_path, source))
    assert read_file_ids(tmp_path) == [20]
