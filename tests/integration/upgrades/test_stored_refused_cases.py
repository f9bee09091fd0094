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
from lockstep_command import BINARY, PROJECT_ROOT, REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_cases import read_expected_rows
from recorded_upgrades import get_archive_path

ARCHIVE_PATH = get_archive_path("0.3.0", "refused-cases")
CASES_DIRECTORY = PROJECT_ROOT / "tests" / "refused_cases"
# Whether the rewrite of each case keeps the operators' state.
CASES = {
    "not_null_overflow_in_join_condition": True,
    "float_constants_of_eight_digits": True,
    "double_to_varchar_in_simplified_case": True,
    "negated_test_of_decimal_sample_variance": False,
    "not_null_in_list_exceeds_decimal_precision": True,
    "redundant_null_test_of_sample_variance": False,
    "aggregate_filter_compares_window_bound": False,
    "mini_batch_keeps_late_rows": True,
    "sessions_with_equal_ends": False,
}


def extract_case(name, directory):
    subprocess.run(
        ["tar", "--extract", "--file", ARCHIVE_PATH, "--strip-components=1", name], cwd=directory, check=True
    )


@pytest.mark.parametrize("name", CASES)
def test_a_stored_query_is_refused_and_its_rewrite_continues_the_job(name, tmp_path):
    extract_case(name, tmp_path)
    assert "cannot continue as it is" in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    assert not any(read_committed_rows(tmp_path / "output").values())

    rewritten_case = PROJECT_ROOT / "tests" / "cases" / f"{name}_rewritten"
    shutil.copy(rewritten_case / "job.sql", tmp_path)
    # A switch needs the earlier plan, which that release has not stored. The job has no open window yet.
    open_windows = "finish" if CASES[name] else "discard"
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", "--open-windows", open_windows)
    rows = read_committed_rows(tmp_path / "output")
    if name == "not_null_overflow_in_join_condition":  # Its rewrite was recorded with other input.
        run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
        assert rows == read_committed_rows(tmp_path / "expected")
    else:
        assert rows == read_expected_rows(rewritten_case)


@mark_known_bug(421)
def test_the_rewrite_of_a_join_of_sessions_keeps_its_state(tmp_path):
    name = "sessions_with_equal_ends"
    extract_case(name, tmp_path)
    shutil.copy(PROJECT_ROOT / "tests" / "cases" / f"{name}_rewritten" / "job.sql", tmp_path)
    assert "discarded" not in run_lockstep(tmp_path, "run", "job.sql", "--dry-run").stdout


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
        for name in CASES:
            assert any(store_case(name, directory / name) for _ in range(100)), f"{name} did not stop at its start"
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
