"""Release 0.3.0 has stored these cases of tests/refused_cases before their first record. This program recorded them:

export LOCKSTEP_BINARY=RELEASE PYTHONPATH=tools/servers:tests/integration/support
python3 tests/integration/upgrades/test_stored_refused_cases.py
"""

import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest
from known_bugs import mark_known_bug
from lockstep_command import BINARY, PROJECT_ROOT, read_committed_rows
from recorded_cases import read_expected_rows
from recorded_upgrades import get_archive_path
from refusable_jobs import run_unless_refused

ARCHIVE_PATH = get_archive_path("0.3.0", "refused-cases")
CASES_DIRECTORY = PROJECT_ROOT / "tests" / "refused_cases"
MARKS_BY_CASE = {
    "not_null_overflow_in_join_condition": mark_known_bug(249),
    "float_constants_of_eight_digits": mark_known_bug(326),
    "double_to_varchar_in_simplified_case": mark_known_bug(366),
    "negated_test_of_decimal_sample_variance": mark_known_bug(379),
    "not_null_in_list_exceeds_decimal_precision": mark_known_bug(380),
    "redundant_null_test_of_sample_variance": mark_known_bug(399),
    "aggregate_filter_compares_window_bound": mark_known_bug(403),
    "mini_batch_keeps_late_rows": mark_known_bug(407),
    "sessions_with_equal_ends": mark_known_bug(421),
}


@pytest.mark.parametrize("name", [pytest.param(name, marks=mark) for name, mark in MARKS_BY_CASE.items()])
def test_a_stored_query_gives_the_rows_of_flink_or_is_refused(name, tmp_path):
    subprocess.run(["tar", "--extract", "--file", ARCHIVE_PATH, "--strip-components=1", name], cwd=tmp_path, check=True)
    if run_unless_refused(tmp_path):
        assert read_committed_rows(tmp_path / "output") == read_expected_rows(CASES_DIRECTORY / name)


def store_case(name, directory):
    """Stops the job at its start. Returns False if it has no checkpoint, or has read a record."""
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(CASES_DIRECTORY / name, directory, ignore=shutil.ignore_patterns("expected"))
    command = [BINARY, "run", "job.sql", "--parallelism=1", "--checkpoint-interval=1ms", "--log-level=info"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as job:
        next(line for line in job.stderr if "starting attempt" in line)
        job.terminate()
        return "Stopped at checkpoint 1: 0 input events" in job.stderr.read()


def record_archive(directory):
    with tarfile.open(ARCHIVE_PATH, "x:xz") as archive:
        for name in MARKS_BY_CASE:
            assert any(store_case(name, directory / name) for _ in range(100)), f"{name} did not stop at its start"
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
