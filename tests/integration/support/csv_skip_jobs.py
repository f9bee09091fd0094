"""Reads the skip entries that a failed job suggests."""

import re

from kafka_jobs import run_job
from lockstep_command import FAILED_STATUS


def read_suggested_entry(directory):
    return re.search(r"add '(\S+)' to the option", run_job(directory, FAILED_STATUS).stderr)[1]


def add_content_hashes(directory):
    """Gives the entries in job.sql the hashes that the job demands. Returns its error."""
    error = run_job(directory, FAILED_STATUS).stderr
    assert "needs a content hash" in error
    sql = (directory / "job.sql").read_text()
    for entry, replacement in re.findall(r"(?:Replace|Remove) '(\S+)'(?: by '(\S+)')?: it lists", error):
        sql = re.sub(f"(?<=[';]){re.escape(entry)}(?=[';])", replacement, sql)
    (directory / "job.sql").write_text(sql)
    return error
