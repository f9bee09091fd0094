"""Checks where a job that replaces another has started."""

import re

from consumer_group_jobs import PREDECESSOR
from kafka_jobs import read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS


def assert_output_ids(directory, source, expected_ids):
    run_job(write_job(directory, source))
    assert read_file_ids(directory) == expected_ids


def find_replacing_job_id(directory, source):
    """Asserts that the job is refused, and returns the job that has replaced its predecessor."""
    error = run_job(write_job(directory, source), FAILED_STATUS).stderr
    assert read_file_ids(directory) == []
    return re.search(rf"job (\S+) has already replaced job {source[PREDECESSOR]}", error)[1]
