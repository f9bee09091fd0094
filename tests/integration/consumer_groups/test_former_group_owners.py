"""A job that names a former owner of its consumer group does not start at another job's offsets."""

import re

import pytest
from consumer_group_jobs import PREDECESSOR, run_for_job_ids
from kafka_jobs import BOUNDED, describe_group, make_messages, run_job, write_job
from lockstep_command import run_lockstep
from start_offset_jobs import assert_output_ids, find_replacing_job_id
from successor_jobs import assert_next_job_needs_no_predecessor, create_source, find_candidate_id
from trial_jobs import run_until_id

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


def find_owner_id(directory, source):
    warning = run_job(write_job(directory / "trial", source | BOUNDED)).stderr
    return re.search(r"offsets of job (\w+)", warning)[1]


@pytest.mark.parametrize("option", ["scan.group-offsets.create", "scan.group-offsets.overwrite"])
def test_a_successor_is_refused_once_the_group_hides_the_substitute_group(option, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED | {"scan.group-offsets.create": None}
    run_job(write_job(tmp_path / "first", source))
    first_id = find_owner_id(tmp_path, source)
    driver.produce(topic, make_messages([10]))
    assert_output_ids(tmp_path / "second", source | {option: "true"}, [10])
    driver.produce(topic, make_messages([11]))
    source[PREDECESSOR] = find_replacing_job_id(tmp_path, source | {PREDECESSOR: first_id})
    assert_output_ids(tmp_path, source, [11])


def test_a_successor_is_refused_once_an_earlier_owner_has_taken_the_group_back(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    first_directory = write_job(tmp_path / "first", source)
    run_until_id(first_directory, first_directory, 9)
    driver.produce(topic, make_messages([10]))
    assert_output_ids(tmp_path / "second", source | BOUNDED | {PREDECESSOR: "any"}, [10])
    second_id = find_owner_id(tmp_path, source)
    driver.produce(topic, make_messages([11]))
    run_until_id(first_directory, first_directory, 11)
    find_replacing_job_id(tmp_path, source | BOUNDED | {PREDECESSOR: second_id})


def test_a_successor_is_refused_if_the_metadata_may_have_omitted_its_predecessor(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    driver.commit_offset(topic, topic, 0, 4, metadata="lockstep " + " ".join(f"job{index}" for index in range(1, 17)))
    assert find_replacing_job_id(tmp_path, source | BOUNDED | {PREDECESSOR: "job0"}) == "job16"


def test_a_job_continues_an_added_partition_that_only_the_private_group_of_the_owner_has(kafka, driver, tmp_path):
    """The third job commits once, as a candidate for the partition that its predecessor has not read."""
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages([10]))
    run_job(write_job(tmp_path / "second", source))
    second_id = find_candidate_id(tmp_path, source)
    driver.grow_topic(topic, 2)
    driver.produce(topic, make_messages([11, 12], 2))
    directory = write_job(tmp_path / "third", source | {PREDECESSOR: second_id})
    run_lockstep(directory, "run", "job.sql", "--parallelism", 2, "--checkpoint-interval", "1h")
    driver.produce(topic, make_messages([13]))
    assert_output_ids(tmp_path, source | {PREDECESSOR: "any"}, [13])
    assert_next_job_needs_no_predecessor(driver, tmp_path, source)


@pytest.mark.parametrize(("predecessor_index", "first_id"), [(0, 4), (1, 10)])
def test_a_job_chooses_between_release_0_2_0_and_a_candidate(predecessor_index, first_id, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    driver.commit_offset(topic, topic, 0, 4, metadata="lockstep")  # That release wrote no job id.
    assert find_owner_id(tmp_path, source) == "unnamed"
    driver.produce(topic, make_messages([10]))
    source[PREDECESSOR] = run_for_job_ids(write_job(tmp_path, source))[predecessor_index]
    assert_output_ids(tmp_path, source, list(range(first_id, 11)))
    assert describe_group(kafka, topic) == {0: (11, 0)}
    assert_next_job_needs_no_predecessor(driver, tmp_path, source)


@pytest.mark.parametrize("metadata", ["lockstep", "lockstep first"])
def test_a_recurring_job_does_not_repeat_its_last_run_without_a_predecessor(metadata, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    driver.commit_offset(topic, topic, 0, 4, metadata=metadata)
    assert_output_ids(tmp_path / "second", source, list(range(4, 10)))
    _owner_id, second_id = run_for_job_ids(write_job(tmp_path / "refused", source | {PREDECESSOR: "any"}))
    for record_id, predecessor in enumerate((second_id, "any", "any"), 10):
        driver.produce(topic, make_messages([record_id]))
        assert_output_ids(tmp_path / str(record_id), source | {PREDECESSOR: predecessor}, [record_id])
