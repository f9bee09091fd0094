"""A store of release 0.2.0 whose path pattern is now refused, and the program that recorded it:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_rewritten_patterns.py
"""

import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_identities import EVENT_COUNT, STOP_EVENT_COUNT, get_archive_path, write_job
from recorded_savepoints import run_until_event

ARCHIVE_PATH = get_archive_path("posix-pattern")
PATTERN_KEY = "source.path.regex-pattern"
ORIGINAL_KEY = "scan.original-pattern"
POSIX_PATTERN = ".*[[:alnum:]]"
JAVA_PATTERN = r".*\p{Alnum}"


def write_pattern_job(directory, source_options):
    shutil.rmtree(directory / "input", ignore_errors=True)
    write_job(directory, "plain-equality")
    path = directory / "job.sql"
    path.write_text(path.read_text().replace("WITH (", f"WITH ({format_options(source_options)}, ", 1))


@pytest.fixture
def job_directory(tmp_path):
    subprocess.run(["tar", "--extract", "--file", ARCHIVE_PATH], cwd=tmp_path, check=True)
    return tmp_path


def test_a_rewritten_pattern_keeps_the_state(job_directory):
    write_pattern_job(job_directory, {PATTERN_KEY: POSIX_PATTERN})
    assert ORIGINAL_KEY in run_lockstep(job_directory, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    write_pattern_job(job_directory, {PATTERN_KEY: JAVA_PATTERN, ORIGINAL_KEY: POSIX_PATTERN})
    run_lockstep(job_directory, "run", "job.sql")
    assert sorted(map(int, read_committed_rows(job_directory / "output")["pairs"])) == list(range(EVENT_COUNT))


def test_a_rewrite_can_be_corrected_until_its_first_checkpoint(job_directory):
    for pattern, expected_status in [("nothing", FAILED_STATUS), (JAVA_PATTERN, 0), (".*", REFUSED_STATUS)]:
        write_pattern_job(job_directory, {PATTERN_KEY: pattern, ORIGINAL_KEY: POSIX_PATTERN})
        run_lockstep(job_directory, "run", "job.sql", expected_status=expected_status)


@pytest.mark.parametrize(("original_pattern", "message"), [(".*[[:digit:]]", "cannot change"), (".*", "is supported")])
def test_another_original_pattern_is_refused(original_pattern, message, job_directory):
    write_pattern_job(job_directory, {PATTERN_KEY: JAVA_PATTERN, ORIGINAL_KEY: original_pattern})
    assert message in run_lockstep(job_directory, "run", "job.sql", expected_status=REFUSED_STATUS).stderr


def record_archive(directory):
    write_pattern_job(directory, {PATTERN_KEY: POSIX_PATTERN})
    run_until_event(directory, STOP_EVENT_COUNT)
    with tarfile.open(ARCHIVE_PATH, "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
