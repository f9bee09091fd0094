"""The cases under tests/open_bug_cases, in which Lockstep differs from Flink. A fixed one moves to tests/cases."""

import pytest
from case_variants import check_case
from known_bugs import mark_known_bug
from lockstep_command import PROJECT_ROOT
from open_bug_cases import CASE_NAMES_BY_BUG

CASES_DIRECTORY = PROJECT_ROOT / "tests" / "open_bug_cases"
CASES = [
    pytest.param(name, marks=mark_known_bug(bug_number))
    for bug_number, names in CASE_NAMES_BY_BUG.items()
    for name in names
]


def test_every_recorded_case_is_listed():
    recorded_names = sorted(path.parent.name for path in CASES_DIRECTORY.glob("*/expected"))
    assert recorded_names == sorted(name for names in CASE_NAMES_BY_BUG.values() for name in names)


@pytest.mark.parametrize("case_name", CASES)
def test_run_matches_flink(case_name, tmp_path):
    check_case(CASES_DIRECTORY / case_name, tmp_path, "run")
