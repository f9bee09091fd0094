"""Reads the skip entry that a failed job suggests."""

import re

from kafka_jobs import run_job
from lockstep_command import FAILED_STATUS


def read_suggested_entry(directory):
    return re.search(r"add '(\S+)' to the option", run_job(directory, FAILED_STATUS).stderr)[1]
