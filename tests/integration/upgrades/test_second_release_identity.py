"""Stores of release 0.2.0 with window joins on several spellings of a key, and the program that recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_second_release_identity.py
"""

import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest
from lockstep_command import read_committed_rows, run_lockstep
from recorded_identities import CONDITIONS_BY_JOB, EVENT_COUNT, STOP_EVENT_COUNT, get_archive_path, write_job
from recorded_savepoints import run_until_event


@pytest.mark.parametrize("job_name", CONDITIONS_BY_JOB)
def test_unchanged_window_join_resumes(job_name, tmp_path):
    subprocess.run(["tar", "--extract", "--file", get_archive_path(job_name)], cwd=tmp_path, check=True)
    write_job(tmp_path, job_name)
    run_lockstep(tmp_path, "run", "job.sql")
    assert sorted(map(int, read_committed_rows(tmp_path / "output")["pairs"])) == list(range(EVENT_COUNT))


def record_archive(job_name, directory):
    write_job(directory, job_name)
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(get_archive_path(job_name), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    for recorded_job_name in CONDITIONS_BY_JOB:
        with tempfile.TemporaryDirectory() as temporary_directory:
            record_archive(recorded_job_name, Path(temporary_directory))
