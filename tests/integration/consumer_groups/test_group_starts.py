"""A new job never starts at offsets that Lockstep has committed."""

import re

import pytest
from kafka_jobs import BOUNDED, describe_group, make_messages, read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from successor_jobs import create_source

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


def test_a_job_leaves_a_group_without_offsets_empty(kafka, driver, tmp_path):
    """A Flink job with the same options that has not yet committed would skip the records."""
    topic, source = create_source(kafka, driver)
    run_job(write_job(tmp_path, source | BOUNDED | {"scan.group-offsets.create": None}))
    assert describe_group(kafka, topic) == {}
    assert describe_group(kafka, f"{topic}.lockstep") == {0: (10, 0)}


@pytest.mark.parametrize("creates_offsets", ["false", "true"])
def test_a_refused_start_continues_once_it_names_its_predecessor(creates_offsets, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED | {"scan.group-offsets.create": creates_offsets}
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages([10]))
    assert "--predecessor" in run_job(write_job(tmp_path, source), FAILED_STATUS).stderr
    run_lockstep(tmp_path, "run", "job.sql", "--predecessor", "first/.lockstep")
    assert read_file_ids(tmp_path) == [10]


@pytest.mark.parametrize(
    ("group_suffix", "metadata"),
    [
        pytest.param("", "lockstep", id="release-0.2.0"),
        pytest.param("", "lockstep overwritten 01 !02 *", id="release-0.3.0"),
        pytest.param(".lockstep", "lockstep 01", id="substitute-group"),
        pytest.param(".lockstep.candidates", "lockstep 01 02=7", id="expired-owner"),
    ],
)
def test_the_offsets_of_every_release_are_refused(group_suffix, metadata, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    driver.grow_topic(topic, 2)
    driver.commit_offset(topic + group_suffix, topic, 0, 4, metadata)
    source |= BOUNDED | {"scan.group-offsets.predecessor": "any"}
    unlisted = {"scan.startup.mode": "specific-offsets", "scan.startup.specific-offsets": "partition:1,offset:0"}
    for options in ({}, unlisted):
        assert "--predecessor" in run_job(write_job(tmp_path, source | options), FAILED_STATUS).stderr
    run_job(write_job(tmp_path, source | {"scan.startup.mode": "earliest-offset"}))
    assert read_file_ids(tmp_path) == list(range(10))


def test_an_expired_start_is_reset_only_without_a_predecessor(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED | {"scan.group-offsets.overwrite": "true"}
    driver.commit_offset(topic, topic, 0, 1)
    driver.delete_records(topic, 0, 3)
    run_job(write_job(tmp_path / "first", source))
    assert read_file_ids(tmp_path / "first") == list(range(3, 10))
    assert describe_group(kafka, topic) == {0: (10, 0)}

    driver.produce(topic, make_messages(range(10, 20)))
    driver.delete_records(topic, 0, 13)
    arguments = ["run", "job.sql", "--predecessor", "first/.lockstep"]
    error = run_lockstep(write_job(tmp_path, source), *arguments, expected_status=FAILED_STATUS).stderr
    entry, option_key = re.search(r"add '([^']+)' to the option '([\w.-]+)'", error).groups()
    run_lockstep(write_job(tmp_path, source | {option_key: entry}), *arguments)
    assert read_file_ids(tmp_path) == list(range(13, 20))
