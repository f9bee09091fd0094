"""The cases under tests/known_bug_cases differ from Flink's recorded rows. Each NAME_control lacks the trigger."""

import pytest
from case_variants import check_case, check_updating_case
from known_bugs import mark_known_bug
from lockstep_command import PROJECT_ROOT

CASES_DIRECTORY = PROJECT_ROOT / "tests" / "known_bug_cases"
CASES = sorted(CASES_DIRECTORY.iterdir())
MARKS_BY_PREFIX = {
    "cut_surrogate_pair": mark_known_bug(64),
    "group_by_signed_zero": mark_known_bug(554),
    "half_pair_beside_row_number": mark_known_bug(715),
    "idle": mark_known_bug(85),
}


def list_marks(case):
    if case.name.endswith("_control"):
        return []
    return [mark for prefix, mark in MARKS_BY_PREFIX.items() if case.name.startswith(prefix)]


@pytest.mark.parametrize("case", [pytest.param(case, id=case.name, marks=list_marks(case)) for case in CASES])
def test_run_matches_flink(case, tmp_path):
    is_updating = "'print'" in (case / "job.sql").read_text()
    (check_updating_case if is_updating else check_case)(case, tmp_path, "run", "--parallelism", 2)
