"""`reconcile` publishes the records of a session that Flink has committed only in part."""

import pytest
from cutover_jobs import DIFFERENT_STATUS, make_row, reconcile, run_file_job


@pytest.mark.parametrize("seconds", [(23, 27, 29), (27, 29, 23)])
def test_a_rollback_publishes_a_record_that_was_accepted_by_a_merge(seconds, tmp_path):
    """Flink fired the session of second 23 before it read second 27, and its filter removed that row."""
    run_file_job(tmp_path, [(second, 1) for second in seconds], [make_row(27, 33, 1, 2)], until=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(23, 27, 1, 1))]
    assert reconcile(tmp_path, 60, "--publish")[0] == []


def test_a_remainder_omits_a_record_that_the_job_drops_as_late(tmp_path):
    """Second 22 arrives before second 24 extends the session to it. Second 21 arrives afterwards."""
    run_file_job(tmp_path, [(second, 1) for second in (28, 29, 22, 24, 21)], [make_row(28, 33, 1, 2)], until=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(21, 28, 1, 2))]


def test_a_remainder_with_the_bounds_of_an_emitted_session_is_published_once(tmp_path):
    """Key 2 fires the session of the first record. The last record is merged into the next session."""
    flink_rows = [make_row(27, 33, 1, 2), make_row(29, 33, 2, 1)]
    run_file_job(tmp_path, [(23, 1), (29, 2), (27, 1), (29, 1), (23, 1)], flink_rows, until=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(23, 27, 1, 1))]
    assert reconcile(tmp_path, 60, "--publish")[0] == []


def test_a_row_of_flink_with_the_bounds_of_one_session_and_the_records_of_two_is_reported(tmp_path):
    """Key 2 fires the job's session of second 25. Flink's watermark lags, so its row has all three records of key 1."""
    flink_rows = [make_row(24, 31, 1, 3), make_row(30, 34, 2, 1)]
    run_file_job(tmp_path, [(25, 1), (30, 2), (27, 1), (24, 1)], flink_rows, until=30)
    assert ("repeated", make_row(25, 29, 1, 1)) in reconcile(tmp_path, 60, expected_status=DIFFERENT_STATUS)[0]
