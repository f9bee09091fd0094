"""The cases under tests/open_bug_cases, in which Lockstep differs from Flink. A fixed one moves to tests/cases."""

import pytest
from known_bugs import mark_known_bug
from lockstep_command import PROJECT_ROOT
from test_cases import check_case

CASES_DIRECTORY = PROJECT_ROOT / "tests" / "open_bug_cases"
CASE_NAMES_BY_BUG = {
    85: ["append_order_idle_window_join"],
    366: ["double_to_varchar_in_simplified_case"],
    107: ["lag_not_null_default_of_null_value", "not_null_overflow_that_flink_keeps"],
    249: ["not_null_overflow_in_join_condition"],
    326: ["float_constants_of_eight_digits"],
    379: ["negated_test_of_decimal_sample_variance", "null_test_of_nullif_of_sample_variance"],
    380: ["selected_in_list_exceeds_decimal_precision", "not_null_in_list_exceeds_decimal_precision"],
    399: ["redundant_null_test_of_sample_variance"],
    402: ["lookup_in_unreachable_branch"],
    403: ["aggregate_filter_compares_window_bound"],
}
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
