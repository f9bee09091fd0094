"""`reconcile` must recognize the committed rows of a sink. Each test has a control case."""

import json

import pytest
from cutover_jobs import COLUMNS, SESSIONS, add_settings, make_row, make_split_session, reconcile, run_file_job
from event_jobs import EVENT_COLUMNS, FILE_SOURCE, format_event, write_partitions
from kafka_jobs import run_job, write_job
from lockstep_command import REFUSED_STATUS
from reconcile_jobs import SINK_OPTIONS, read_event_counts, run_until_input, write_session_job
from session_cutovers import list_event_counts, resume_edited_job, run_reconcile
from tumble_jobs import EventTopic

pytestmark = pytest.mark.xdist_group("reconcile_sink_rows")


@pytest.mark.parametrize("earlier_key", [2, "null"])
def test_a_csv_sink_may_have_a_null_number(earlier_key, tmp_path):
    """The session of `earlier_key` ends long before the boundary."""
    write_partitions(tmp_path / "input", [[format_event(5, earlier_key), format_event(28, 1), format_event(29, 1)]])
    (tmp_path / "flink/results").mkdir(parents=True)
    write_job(tmp_path, FILE_SOURCE, SINK_OPTIONS, EVENT_COLUMNS, COLUMNS, SESSIONS)
    add_settings(tmp_path / "job.sql", until=30)
    run_job(tmp_path)
    assert (run_reconcile(tmp_path, 60), read_event_counts(tmp_path)) == (0, [1, 2])


def test_a_csv_session_with_a_null_key_is_published_once(tmp_path):
    write_partitions(tmp_path / "input", [[format_event(28, "null"), format_event(29, "null")]])
    (tmp_path / "flink/results").mkdir(parents=True)
    write_job(tmp_path, FILE_SOURCE, SINK_OPTIONS, EVENT_COLUMNS, COLUMNS, SESSIONS)
    add_settings(tmp_path / "job.sql", until=30)
    run_job(tmp_path)
    for _ in range(2):
        assert (run_reconcile(tmp_path, 60), read_event_counts(tmp_path)) == (0, [2])


@pytest.mark.parametrize("output_key", ["LOWER(k)", "UPPER(k)"])
def test_an_edited_key_column_does_not_repeat_a_session_of_flink(output_key, kafka, driver, tmp_path):
    """Both engines drop the record at 560, which would have joined Flink's session with the job's."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([530, 540, 585, 610, 620], k="a")
    write_session_job(tmp_path, topic.declare_table(), "after")
    (tmp_path / "flink/sessions/part-0").write_text('"2024-01-01 00:08:50","2024-01-01 00:09:30",a,2\n')
    topic.produce_seconds([1200], k="a")
    run_until_input(tmp_path, 6)
    topic.produce_seconds([560], k="a")
    resume_edited_job(tmp_path, (tmp_path / "job.sql").read_text().replace("k, COUNT", f"{output_key}, COUNT"), 7)
    assert (run_reconcile(tmp_path, 600), read_event_counts(tmp_path)) in [(0, [3]), (REFUSED_STATUS, [3])]


def test_swapped_keys_are_refused_until_the_edit_is_reverted(kafka, driver, tmp_path):
    """Flink has committed the session of key a, which the edited query writes as b."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590], k="a")
    topic.produce_seconds([592, 594, 1200], k="b")
    write_session_job(tmp_path, topic.declare_table())
    (tmp_path / "flink/sessions/part-0").write_text('"2024-01-01 00:09:50","2024-01-01 00:10:20",a,1\n')
    run_until_input(tmp_path, 4)
    sql = (tmp_path / "job.sql").read_text()
    topic.produce_seconds([1300])
    resume_edited_job(tmp_path, sql.replace("k, COUNT", "CASE k WHEN 'a' THEN 'b' ELSE 'a' END, COUNT"), 5)
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == (REFUSED_STATUS, [])
    topic.produce_seconds([1400])
    resume_edited_job(tmp_path, sql, 6)
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == (0, [2])


@pytest.mark.parametrize("is_cutover_reconciled", [False, True])
def test_a_rollback_is_reconciled_after_a_sink_has_gained_a_column(is_cutover_reconciled, kafka, driver, tmp_path):
    """The files with the earlier columns are archived before the edit."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590, 1190, 1195])
    write_session_job(tmp_path, topic.declare_table(), "after")
    run_until_input(tmp_path, 3)
    if is_cutover_reconciled:
        reconcile(tmp_path, 600, "--publish")
    for path in tmp_path.glob("sessions/part-*"):
        path.unlink()
    topic.produce_seconds([2400])
    add_settings(tmp_path / "job.sql", until=1200)
    sql = (tmp_path / "job.sql").read_text().replace("event_count BIGINT", "event_count BIGINT, amount BIGINT")
    resume_edited_job(tmp_path, sql.replace("COUNT(*)", "COUNT(*), 2 * COUNT(*)"), 4)
    assert (run_reconcile(tmp_path, 2000), read_event_counts(tmp_path)) == (0, [2])


def test_a_rollback_is_reconciled_after_the_columns_were_reordered(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    # The job drops the record at 570, so the session at 550 is published at the cutover.
    topic.produce_seconds([550, 595, 700, 570, 1190, 1195])
    write_session_job(tmp_path, topic.declare_table(options={"scan.order": "watermark"}), "after")
    run_until_input(tmp_path, 6)
    assert (run_reconcile(tmp_path, 600), read_event_counts(tmp_path)) == (0, [1, 1, 1])
    for path in tmp_path.glob("sessions/part-*"):
        path.unlink()
    topic.produce_seconds([2400])
    add_settings(tmp_path / "job.sql", until=1200)
    sql = (tmp_path / "job.sql").read_text().replace("k STRING, event_count", "event_count")
    sql = sql.replace("(start_time", "(k STRING, start_time").replace("k, COUNT", "COUNT")
    resume_edited_job(tmp_path, sql.replace("SELECT window_start", "SELECT k, window_start"), 7)
    assert (run_reconcile(tmp_path, 2000), read_event_counts(tmp_path)) == (0, [2])


@pytest.mark.parametrize("has_checked_backfill", [False, True])
def test_a_comparison_with_another_directory_loses_no_session(has_checked_backfill, tmp_path):
    run_file_job(tmp_path, [(28, 1)], [], until=30)
    write_partitions(tmp_path / "backfill/results", [[json.dumps(make_row(28, 32, 1, 1))]])
    if has_checked_backfill:
        reconcile(tmp_path, 60, flink="backfill")
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [1])


def test_publishing_with_another_directory_loses_no_session(tmp_path):
    run_file_job(tmp_path, [(28, 1)], [], until=30)
    write_partitions(tmp_path / "backfill/results", [[json.dumps(make_row(28, 32, 1, 1))]])
    reconcile(tmp_path, 60, "--publish", flink="backfill")
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (REFUSED_STATUS, [])
    reconcile(tmp_path, 60, "--publish", "--discard-flink-output", (tmp_path / "backfill/results").resolve())
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [1])


def test_discarding_a_directory_checks_the_cutover_again_and_repeats_no_archived_row(tmp_path):
    """Both keys have a session that neither engine emits. The backfill has only that of key 1."""
    events = [(seconds, key) for seconds, _ in make_split_session(30) for key in (1, 2)]
    run_file_job(tmp_path, events, [], after=30)
    write_partitions(tmp_path / "backfill/results", [[json.dumps(make_row(20, 26, 1, 2))]])
    assert reconcile(tmp_path, 30, "--publish", flink="backfill")[0] == [("published", make_row(20, 26, 2, 2))]
    for path in tmp_path.glob("output/results/part-*"):
        path.unlink()
    assert run_reconcile(tmp_path, 30) == REFUSED_STATUS
    options = ["--publish", "--discard-flink-output", (tmp_path / "backfill/results").resolve()]
    assert reconcile(tmp_path, 30, *options)[0] == [("published", make_row(20, 26, 1, 2))]
    assert reconcile(tmp_path, 30, *options)[0] == []


def test_rows_of_a_kept_directory_are_not_published_again(tmp_path):
    run_file_job(tmp_path, [(28, 1)], [], until=30)
    write_partitions(tmp_path / "earlier/results", [[json.dumps(make_row(28, 32, 1, 1))]])
    reconcile(tmp_path, 60, "--publish", flink="earlier")
    reconcile(tmp_path, 60, "--publish", "--keep-flink-output", (tmp_path / "earlier/results").resolve())
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [])


def test_a_moved_directory_with_the_same_rows_is_accepted(tmp_path):
    run_file_job(tmp_path, [(28, 1)], [make_row(28, 32, 1, 1)], until=30)
    reconcile(tmp_path, 60, "--publish")
    (tmp_path / "flink").rename(tmp_path / "moved")
    assert reconcile(tmp_path, 60, "--publish", flink="moved")[0] == []
    (tmp_path / "moved/results/part-0000").unlink()
    assert reconcile(tmp_path, 60, "--publish", flink="./moved/")[0] == []


@pytest.mark.parametrize("swaps_columns", [False, True])
def test_swapped_window_columns_do_not_repeat_a_session(swaps_columns, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590, 594, 1200])
    write_session_job(tmp_path, topic.declare_table())
    run_until_input(tmp_path, 3)
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == (0, [2])
    sql = (tmp_path / "job.sql").read_text()
    if swaps_columns:
        sql = sql.replace("start_time TIMESTAMP(3), end_time", "end_time TIMESTAMP(3), start_time")
        sql = sql.replace("SELECT window_start, window_end", "SELECT window_end, window_start")
    topic.produce_seconds([1300])
    resume_edited_job(tmp_path, sql, 4)
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == (0, [2])


@pytest.mark.parametrize("output_key", ["LOWER(k)", "CASE k WHEN 'a' THEN 'b' ELSE 'a' END"])
def test_swapped_keys_with_equal_session_bounds_lose_no_session(output_key, kafka, driver, tmp_path):
    """Flink has committed the 2 records of key a, but not the 3 of key b."""
    topic = EventTopic(kafka, driver)
    for seconds, key in [([590], "a"), ([590, 592], "b"), ([594], "a"), ([594, 1200], "b")]:
        topic.produce_seconds(seconds, k=key)
    write_session_job(tmp_path, topic.declare_table())
    (tmp_path / "flink/sessions/part-0").write_text('"2024-01-01 00:09:50","2024-01-01 00:10:24",a,2\n')
    run_until_input(tmp_path, 6)
    topic.produce_seconds([1300])
    resume_edited_job(tmp_path, (tmp_path / "job.sql").read_text().replace("k, COUNT", f"{output_key}, COUNT"), 7)
    expected = (0, [3]) if output_key == "LOWER(k)" else (REFUSED_STATUS, [])
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == expected


def test_an_edited_aggregate_is_reconciled_once_the_session_columns_are_trusted(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590], k="a")
    topic.produce_seconds([592, 594, 1200], k="b")
    write_session_job(tmp_path, topic.declare_table())
    (tmp_path / "flink/sessions/part-0").write_text('"2024-01-01 00:09:50","2024-01-01 00:10:20",a,1\n')
    run_until_input(tmp_path, 4)
    topic.produce_seconds([1300])
    resume_edited_job(tmp_path, (tmp_path / "job.sql").read_text().replace("COUNT(*)", "10 * COUNT(*)"), 5)
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == (REFUSED_STATUS, [])
    reconcile(tmp_path, 1000, "--publish", "--trust-session-columns")
    assert read_event_counts(tmp_path) == [20]


def test_an_end_that_is_swapped_with_another_time_column_repeats_no_session(kafka, driver, tmp_path):
    """The published row then seems to end before the rollback. With a constant count, the edit keeps the state."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590, 594, 1200])
    write_session_job(tmp_path, topic.declare_table())
    sql = (tmp_path / "job.sql").read_text().replace("event_count BIGINT", "event_count BIGINT, other TIMESTAMP(3)")
    first_time = "CAST(TO_TIMESTAMP_LTZ(MIN(ms), 3) AS TIMESTAMP(3))"
    (tmp_path / "job.sql").write_text(sql.replace("COUNT(*)", f"2, {first_time}"))
    run_until_input(tmp_path, 3)
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == (0, [2])
    topic.produce_seconds([1300])
    resume_edited_job(tmp_path, sql.replace("window_end, k, COUNT(*)", f"{first_time}, k, 2, window_end"), 4)
    assert (run_reconcile(tmp_path, 1000), read_event_counts(tmp_path)) == (REFUSED_STATUS, [2])
