"""The cases under tests/failing_cases, which fail by design at a value for which Flink can give a placeholder."""

import pytest
from case_variants import check_case
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS, PROJECT_ROOT, prepare_job, read_committed_rows, run_lockstep

CASES_DIRECTORY = PROJECT_ROOT / "tests" / "failing_cases"
EXPECTED_REWRITES = {
    "lag_comparison_cast_to_integer": "write COALESCE(LAG(value, offset) OVER ..., default)",
    "lag_date_plus_interval": "write COALESCE(LAG(value, offset) OVER ..., default)",
    "lag_reduced_comparison": "write COALESCE(LAG(value, offset) OVER ..., default)",
    "lag_reduced_comparison_boolean": "write COALESCE(LAG(value, offset) OVER ..., default)",
    "lag_comparison_cast_to_integer_overflow": "widen the DECIMAL, or use TRY_CAST",
    "lag_not_null_default_in_view": "write COALESCE(LAG(value, offset) OVER ..., default)",
    "not_null_overflow_beside_row_number": "widen the DECIMAL, or use TRY_CAST",
    "not_null_overflow_that_flink_keeps": "widen the DECIMAL, or use TRY_CAST",
}


@pytest.mark.parametrize("case", sorted(CASES_DIRECTORY.iterdir()), ids=lambda case: case.name)
def test_case_fails_with_its_rewrite(case, tmp_path):
    prepare_job(case, tmp_path)
    assert (
        EXPECTED_REWRITES[case.name] in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    )
    assert not read_committed_rows(tmp_path / "output")


@mark_known_bug(107)
@pytest.mark.parametrize("case", sorted(CASES_DIRECTORY.iterdir()), ids=lambda case: case.name)
def test_case_gives_the_rows_of_flink(case, tmp_path):
    check_case(case, tmp_path, "run")
