"""After `reconcile`, each record is in one session of one engine, and the verdict is true."""

import json
import shutil

import pytest
from cutover_jobs import (
    COLUMNS,
    DIFFERENT_STATUS,
    SESSIONS,
    add_settings,
    format_time,
    make_row,
    make_split_session,
    reconcile,
    run_file_job,
)
from event_jobs import EVENT_COLUMNS, FILE_SOURCE, ObservedJob, format_event, verify_job, write_partitions
from kafka_jobs import FILE_SINK, read_file_rows, run_job, write_job
from known_bugs import mark_known_bug
from lockstep_command import REFUSED_STATUS, run_lockstep
from reconcile_jobs import read_event_counts, run_until_input, write_session_job
from session_cutovers import list_event_counts, resume_edited_job, run_reconcile
from tumble_jobs import EventTopic


@pytest.mark.parametrize("precision", [3, 0])
def test_a_session_that_ends_just_after_a_rollback_is_published(precision, tmp_path):
    write_partitions(tmp_path / "input", [[format_event(26.5)]])
    (tmp_path / "flink/results").mkdir(parents=True)
    columns = COLUMNS.replace("TIMESTAMP(3)", f"TIMESTAMP({precision})")
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, EVENT_COLUMNS, columns, SESSIONS)
    add_settings(tmp_path / "job.sql", until=30)
    run_job(tmp_path)
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [1])
    assert reconcile(tmp_path, 60, "--publish")[0] == []
    verify_job(tmp_path)


@pytest.mark.parametrize(("key", "flink_key"), [("k", 6), ("MOD(k, 2)", 0)])
def test_a_session_is_not_cut_by_that_of_another_key(key, flink_key, tmp_path):
    """Flink's session of key 6 has the record at 31, which Lockstep drops as late."""
    events = sorted([(seconds, 2) for seconds in range(24, 46)] + [(seconds, 6) for seconds in range(33, 37)])
    events += [(100, 9), (31, 6)]
    query = SESSIONS.replace("k, COUNT", f"{key}, COUNT")
    run_file_job(tmp_path, events, [make_row(31, 40, flink_key, 5)], query, until=30)
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [22])


def test_an_archived_session_is_not_published_again(tmp_path):
    events = sorted([(seconds, 1) for seconds in range(28, 32)] + [(seconds, 2) for seconds in range(28, 50)])
    run_file_job(tmp_path, events, [], until=30)
    reconcile(tmp_path, 40, "--publish", expected_status=DIFFERENT_STATUS)
    assert list_event_counts(tmp_path) == [4]
    for path in tmp_path.glob("output/results/part-*"):
        path.unlink()
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [22])


@pytest.mark.xdist_group("reconciled_sessions")
def test_a_session_that_a_replaced_query_omits_is_not_reconciled(kafka, driver, tmp_path):
    """The query is replaced while the session across the cutover is open."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(540, 570))
    write_session_job(tmp_path, topic.declare_table(), "after")
    sql = (tmp_path / "job.sql").read_text()
    (tmp_path / "job.sql").write_text(sql.replace("COUNT(*)", "COUNT(DISTINCT ms)"))
    run_until_input(tmp_path, 30)
    topic.produce_seconds([*range(570, 660), 1200])
    resume_edited_job(tmp_path, sql, 121)
    for _ in range(2):
        assert (run_reconcile(tmp_path, 600), read_event_counts(tmp_path)) == (0, [120])


@pytest.mark.xdist_group("reconciled_sessions")
def test_a_later_change_of_the_gap_makes_no_session_repeated(kafka, driver, tmp_path):
    """Only the later gap would have joined Flink's session with the job's."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([*range(440, 541, 20), 620, 1200])
    write_session_job(tmp_path, topic.declare_table(), "after")
    (tmp_path / "flink/sessions/part-0").write_text('"2024-01-01 00:07:20","2024-01-01 00:09:30",a,6\n')
    run_until_input(tmp_path, 8)
    topic.produce_seconds([2400])
    resume_edited_job(tmp_path, (tmp_path / "job.sql").read_text().replace("'30' SECOND", "'90' SECOND"), 9)
    assert run_reconcile(tmp_path, 2400) in (0, REFUSED_STATUS)


@pytest.mark.xdist_group("reconciled_sessions")
def test_a_reconciled_cutover_is_not_checked_with_a_later_query(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([540, 620, 1200])
    write_session_job(tmp_path, topic.declare_table(), "after")
    run_until_input(tmp_path, 3)
    assert run_reconcile(tmp_path, 600) == 0
    topic.produce_seconds([2400])
    resume_edited_job(tmp_path, (tmp_path / "job.sql").read_text().replace("'30' SECOND", "'90' SECOND"), 4)
    assert (run_reconcile(tmp_path, 2400), read_event_counts(tmp_path)) == (0, [1])


def test_a_row_that_fits_two_keys_is_refused(tmp_path):
    events = [(seconds, key) for seconds in range(24, 46) for key in (2, 6)]
    run_file_job(
        tmp_path, events, [make_row(35, 49, 0, 11)], SESSIONS.replace("k, COUNT", "MOD(k, 2), COUNT"), until=30
    )
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (REFUSED_STATUS, [])


def test_equal_rows_of_two_keys_are_published_once_each(tmp_path):
    run_file_job(tmp_path, [(28, 2), (28, 6)], [], SESSIONS.replace("k, COUNT", "MOD(k, 2), COUNT"), until=30)
    for _ in range(2):
        assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [1, 1])


@pytest.mark.parametrize("is_published", [False, True])
def test_an_interrupted_publication_is_completed_once(is_published, tmp_path):
    """Without the log's last entry, the store is as after a crash just before or after the publication."""
    run_file_job(tmp_path, [(28, 1), *((seconds, 2) for seconds in range(28, 50))], [], until=30)
    reconcile(tmp_path, 40, "--publish", expected_status=DIFFERENT_STATUS)
    max(tmp_path.glob(".lockstep/**/reconciliations/*/[0-9]*")).unlink()
    if not is_published:
        next(tmp_path.glob("output/results/part-*")).unlink()
    assert (run_reconcile(tmp_path, 60), list_event_counts(tmp_path)) == (0, [1, 22])


@pytest.mark.xdist_group("reconciled_sessions")
def test_a_savepoint_keeps_what_was_reconciled(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([590, 1200])
    write_session_job(tmp_path, topic.declare_table())
    flink_file = tmp_path / "flink/sessions/part-0"
    flink_file.write_text('"2024-01-01 00:09:50","2024-01-01 00:10:20",a,1\n')
    run_until_input(tmp_path, 2)
    assert run_reconcile(tmp_path, 1200) == 0
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    flink_file.unlink()
    shutil.rmtree(tmp_path / ".lockstep")
    with ObservedJob(tmp_path, "--from-savepoint", "saved") as job:
        job.stop()
    assert (run_reconcile(tmp_path, 1200), read_event_counts(tmp_path)) == (0, [])


def test_the_row_that_consumers_must_discard_is_printed(tmp_path):
    run_file_job(tmp_path, sorted(make_split_session(30)), [make_row(20, 26, 1, 2)], after=30)
    arguments = ["reconcile", "job.sql", "flink", "--flink-until", format_time(30)]
    output = run_lockstep(tmp_path, *arguments, expected_status=DIFFERENT_STATUS).stdout
    assert "discard Flink's row " + (tmp_path / "flink/results/part-0000").read_text() in output


@pytest.mark.parametrize(
    ("events", "bound", "published_row", "flink_row"),
    [
        (make_split_session(30), "after", make_row(20, 26, 1, 2), make_row(20, 26, 1, 2)),
        ([(28, 1), (31, 1)], "until", make_row(28, 35, 1, 2), make_row(31, 35, 1, 1)),
        ([(29, 1), (31, 1), (32, 1)], "until", make_row(29, 36, 1, 3), make_row(31, 35, 1, 1)),
    ],
    ids=["cutover", "rollback", "enclosed"],
)
def test_a_published_row_that_flink_commits_later_is_repeated(events, bound, published_row, flink_row, tmp_path):
    """The first command has too late a --flink-until."""
    run_file_job(tmp_path, events, [], **{bound: 30})
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", published_row)]
    (tmp_path / "flink/results/part-0001").write_text(json.dumps(flink_row, separators=(",", ":")))
    assert reconcile(tmp_path, 60, "--publish", expected_status=DIFFERENT_STATUS)[0] == [("repeated", published_row)]


def test_a_published_remainder_around_a_row_of_flink_is_not_repeated(tmp_path):
    run_file_job(tmp_path, [(29, 1), (31, 1), (32, 1)], [make_row(31, 35, 1, 1)], until=30)
    assert reconcile(tmp_path, 60, "--publish")[0] == [("published", make_row(29, 36, 1, 2))]
    assert reconcile(tmp_path, 60, "--publish")[0] == []


def test_a_session_that_only_flink_split_is_never_called_reconciled(tmp_path):
    """Each record counts once as soon as consumers discard the row that the command names."""
    events, flink_row = sorted(make_split_session(30)), make_row(20, 26, 1, 2)
    run_file_job(tmp_path, events, [flink_row], after=30)
    arguments = ["reconcile", "job.sql", "flink", "--flink-until", format_time(30), "--publish"]
    for _ in range(2):
        output = run_lockstep(tmp_path, *arguments, expected_status=DIFFERENT_STATUS).stdout
        assert "discard Flink's row " + json.dumps(flink_row, separators=(",", ":")) in output
        assert "no command can retract" in output
        assert sum(list_event_counts(tmp_path)) == len(events)
        (tmp_path / "flink/results/part-0000").unlink(missing_ok=True)


@pytest.mark.parametrize("flink", ["flink", "job.sql"])
def test_the_absence_of_a_file_decides_nothing(flink, tmp_path):
    run_file_job(tmp_path, make_split_session(30), [], after=30)
    row = make_row(20, 26, 1, 2)
    for options in ([], ["--publish"]):
        rows, verdict = reconcile(
            tmp_path, 30, *options, flink=flink, expected_status=DIFFERENT_STATUS, trusts_files=False
        )
        assert (rows, verdict.split(":")[0]) == ([("undetermined", row)], "undetermined")
        assert row not in read_file_rows(tmp_path)
    assert reconcile(tmp_path, 30, "--publish", flink=flink)[0] == [("published", row)]
    assert reconcile(tmp_path, 30, "--publish", flink=flink, trusts_files=False)[0] == []


def test_a_published_row_in_a_copy_of_the_sink_is_not_repeated(tmp_path):
    run_file_job(tmp_path, [(28, 1)], [], until=30)
    reconcile(tmp_path, 60, "--publish", flink="output")
    shutil.copytree(tmp_path / "output", tmp_path / "copy")
    assert reconcile(tmp_path, 60, flink="copy")[0] == []


@mark_known_bug(126)
def test_records_of_a_session_that_only_flink_split_are_counted_once(tmp_path):
    events, flink_row = sorted(make_split_session(30)), make_row(20, 26, 1, 2)
    run_file_job(tmp_path, events, [flink_row], after=30)
    run_reconcile(tmp_path, 30)
    assert flink_row["event_count"] + sum(list_event_counts(tmp_path)) == len(events)
