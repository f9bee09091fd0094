"""`reconcile` needs only the records from one gap before the sessions, also if the job read them in a backlog."""

import json

import pytest
from cutover_jobs import SESSIONS, format_time, make_row, make_split_session, reconcile, run_file_job
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, run_lockstep
from replay_jobs import EVENTS, SessionJob, produce_events, run_until_watermark
from session_cutovers import list_event_counts, run_reconcile

pytestmark = pytest.mark.xdist_group("reconcile_after_retention")


@pytest.mark.parametrize(
    "has_expired",
    [False, True],
    ids=["kept", "expired"],
)
def test_reconcile_does_not_need_the_oldest_record_of_a_backlog(kafka, driver, tmp_path, has_expired):
    """That record is 84 s older than the session at the boundary, and three punctual records lie between them."""
    job = SessionJob(kafka, driver, tmp_path)
    job.write_sql({})
    run_until_watermark(tmp_path, 130)
    if has_expired:
        driver.delete_records(job.topic, 0, 1)
    job.check_publication()


@pytest.mark.parametrize("order", ["append", "watermark"])
def test_bounds_of_a_backlog_survive_a_restart(kafka, driver, tmp_path, order):
    """The session at the boundary begins at offset 4."""
    job = SessionJob(kafka, driver, tmp_path, events=EVENTS[:6])
    job.write_sql({"scan.order": order})
    run_until_watermark(tmp_path, 96)
    produce_events(driver, job.topic, EVENTS[6:])
    run_until_watermark(tmp_path, 130, "--nodes", 2)
    driver.delete_records(job.topic, 0, 4)
    job.check_publication()
    driver.delete_records(job.topic, 0, 5)
    assert "the input starts too late" in job.check_refusal()


@pytest.mark.parametrize("deleted_row_count", [1, 2, 3])
def test_a_truncated_topic_of_flink_must_start_before_a_missing_session(kafka, driver, tmp_path, deleted_row_count):
    run_file_job(tmp_path, [(1, 2), (10, 2), *make_split_session(30), (23, 2)], [], after=30)
    topic = create_topic(driver)
    driver.produce(topic, [Message(json.dumps(make_row(start, start + 4, 2, 1))) for start in (1, 10, 23)])
    driver.delete_records(topic, 0, deleted_row_count)
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "flink.sql").write_text(
        sql.replace(format_options(FILE_SINK), format_options(get_table_options(kafka, topic)))
    )
    options = ["--publish"]
    if deleted_row_count > 1:
        arguments = ["reconcile", "job.sql", "flink.sql", "--flink-until", format_time(30), *options]
        assert "deleted its oldest rows" in run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS).stderr
        options.append("--trust-flink-retention")
    assert reconcile(tmp_path, 30, *options, flink="flink.sql")[0] == [("published", make_row(20, 26, 1, 2))]


@pytest.mark.parametrize(
    ("events", "bound"), [([(21, 2), *make_split_session(30)], "after"), ([(28, 1), (31, 1), (40, 2)], "until")]
)
@pytest.mark.parametrize("having", ["", " HAVING COUNT(*) > 1"], ids=["archived", "filtered"])
def test_a_directory_of_flink_must_have_its_sessions_after_a_missing_one(tmp_path, events, bound, having):
    """Only Flink emits the session of key 2, unless the query filters it."""
    run_file_job(tmp_path, events, [], SESSIONS + having, **{bound: 30})
    expected = (0, 1) if having else (REFUSED_STATUS, 0)
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path).count(2)) == expected
