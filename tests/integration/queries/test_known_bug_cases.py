"""The cases under tests/known_bug_cases differ from Flink's recorded rows. Each NAME_control lacks the trigger."""

import pytest
from case_variants import check_case, check_updating_case
from known_bugs import mark_known_bug
from lockstep_command import PROJECT_ROOT

CASES_DIRECTORY = PROJECT_ROOT / "tests" / "known_bug_cases"
CASES = sorted(CASES_DIRECTORY.iterdir())
MARKS_BY_PREFIX = {
    "cut_surrogate_pair": mark_known_bug(64),
    "distinct_above_left_join": mark_known_bug(547),
    "empty_idle_table": mark_known_bug(550),
    "group_by_primary_key": mark_known_bug(551),
    "group_by_session_start": mark_known_bug(551),
    "group_by_signed_zero": mark_known_bug(554),
    "hop_copy_order": mark_known_bug(544),
    "hop_null_test_on_bound": mark_known_bug(545),
    "idle": mark_known_bug(85),
    "interval_join_padding_order": mark_known_bug(549),
    "join_ttl": mark_known_bug(481),
    "lag_of_event_time": mark_known_bug(548),
    "mixed_union": mark_known_bug(548),
    "number_text_to_tinyint": mark_known_bug(366),
    "rank_range_from_zero": mark_known_bug(553),
    "regular_join_ttl": mark_known_bug(481),
    "removed_left_window_join": mark_known_bug(547),
    "session_null_test_on_bound": mark_known_bug(545),
    "ttl_hint_right_nested_join": mark_known_bug(543),
    "two_phase": mark_known_bug(407),
    "union_self_comparison": mark_known_bug(552),
    "unused_left_join": mark_known_bug(547),
    "unused_row_number": mark_known_bug(546),
}


def list_marks(case):
    if case.name.endswith("_control"):
        return []
    return [mark for prefix, mark in MARKS_BY_PREFIX.items() if case.name.startswith(prefix)]


@pytest.mark.parametrize("case", [pytest.param(case, id=case.name, marks=list_marks(case)) for case in CASES])
def test_run_matches_flink(case, tmp_path):
    is_updating = "'print'" in (case / "job.sql").read_text()
    (check_updating_case if is_updating else check_case)(case, tmp_path, "run", "--parallelism", 2)
