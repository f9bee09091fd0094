"""Late records that both engines drop do not change the rows that `reconcile` publishes."""

import pytest
from known_bugs import mark_known_bug
from test_handover import SESSIONS, make_row, run_file_job
from test_handover_verdicts import FIRED_SESSION
from test_reconciled_sessions import list_event_counts, run_reconcile

DROPPED_EVENTS = [(70, 3)] + [(33, 1)] * 100


@mark_known_bug(349, is_deterministic=False)
@pytest.mark.parametrize(
    ("events", "flink_rows", "expected_sum"),
    [
        pytest.param(
            [*FIRED_SESSION, (41, 2), (35, 1), (31, 1)],
            [make_row(31, 39, 1, 98), make_row(38, 45, 2, 79)],
            27 + 29,
            id="shared-record",
        ),
        pytest.param(
            [(32, 1), (32, 1), (50, 2), (29, 1), (33, 1), (32, 1)],
            [make_row(32, 37, 1, 65)],
            32 + 32,
            id="enclosing-session",
        ),
    ],
)
def test_many_dropped_records_do_not_change_the_published_session(tmp_path, events, flink_rows, expected_sum):
    """The sum of their seconds identifies the records of each row of Flink."""
    run_file_job(
        tmp_path, events + DROPPED_EVENTS, flink_rows, SESSIONS.replace("COUNT(*)", "SUM(SECOND(t))"), until=30
    )
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [expected_sum])
