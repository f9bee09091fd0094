"""Jobs that start at the offsets of a consumer group."""

import re

from kafka_jobs import (
    run_job,
)
from lockstep_command import FAILED_STATUS

PREDECESSOR = "scan.group-offsets.predecessor"
GROUP_START = {"scan.startup.mode": None, "properties.auto.offset.reset": "earliest"}


def run_for_job_ids(directory):
    """Returns the jobs among which the refused job has to choose its predecessor."""
    error = run_job(directory, FAILED_STATUS).stderr
    assert PREDECESSOR in error
    return list(dict.fromkeys(re.findall(r"job (\S+) at \d+", error)))
