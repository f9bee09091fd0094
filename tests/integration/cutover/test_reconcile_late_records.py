"""Late records that both engines drop do not change the rows that `reconcile` publishes."""

import pytest
from cutover_jobs import DIFFERENT_STATUS, SESSIONS, make_row, reconcile, run_file_job
from cutover_verdicts import FIRED_SESSION
from session_cutovers import list_event_counts, run_reconcile

DROPPED_EVENTS = [(70, 3)] + [(33, 1)] * 100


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


@pytest.mark.parametrize("flink_count", [pytest.param(2, id="both-match"), pytest.param(9, id="neither-matches")])
def test_only_the_undetermined_session_is_not_published(tmp_path, flink_count):
    """A count of 2 results from the record at 33 with either record at 32. The session of key 3 is missing."""
    events = [(28, 3), (32, 1), (50, 2), (29, 1), (33, 1), (32, 1)]
    run_file_job(tmp_path, events, [make_row(32, 37, 1, flink_count)], until=30)
    for published_rows in ([("published", make_row(28, 32, 3, 1))], []):
        rows, summary = reconcile(tmp_path, 60, "--publish", expected_status=DIFFERENT_STATUS)
        assert rows == [*published_rows, ("undetermined", make_row(32, 36, 1, 1))]
        assert summary.startswith("undetermined")
        assert list_event_counts(tmp_path) == [1]


def test_an_undetermined_session_leaves_the_cutover_unreconciled(tmp_path):
    """Flink's third record is the one at 32 or a late one at 33."""
    events = [*FIRED_SESSION, (50, 2), (35, 1), (31, 1), (38, 1), *DROPPED_EVENTS]
    run_file_job(tmp_path, events, [make_row(31, 39, 1, 3)], after=40)
    for _ in range(2):
        rows, _ = reconcile(tmp_path, 60, "--publish", expected_status=DIFFERENT_STATUS)
        assert rows == [("undetermined", make_row(27, 36, 1, 3))]


def test_a_record_that_both_engines_drop_before_the_overlapping_session_leaves_it_determined(tmp_path):
    """The record at 33 is within the bounds of Flink's row, but arrives before that session opens."""
    events = [*FIRED_SESSION, (33, 1), (35, 1), (31, 1)]
    flink_rows = [make_row(31, 39, 1, 35 + 31), make_row(38, 42, 2, 38)]
    run_file_job(tmp_path, events, flink_rows, SESSIONS.replace("COUNT(*)", "SUM(SECOND(t))"), until=30)
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [27 + 29 + 32])
