"""`reconcile` publishes the records of a session that Flink has committed only in part."""

import pytest
from known_bugs import mark_known_bug
from test_handover import make_row, reconcile, run_file_job


@pytest.mark.parametrize("seconds", [(23, 27, 29), pytest.param((27, 29, 23), marks=mark_known_bug(394))])
def test_a_rollback_publishes_a_record_that_was_accepted_by_a_merge(seconds, tmp_path):
    """Flink fired the session of second 23 before it read second 27, and its filter removed that row."""
    run_file_job(tmp_path, [(second, 1) for second in seconds], [make_row(27, 33, 1, 2)], until=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(23, 27, 1, 1))]
