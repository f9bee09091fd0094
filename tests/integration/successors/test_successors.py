"""A successor continues its predecessor through the store, and retires it. A trial retires nothing."""

import shutil

import pytest
from background_process import RunningJob
from cutover_jobs import DIFFERENT_STATUS
from event_jobs import list_audit_records
from kafka_jobs import BOUNDED, describe_group, make_messages, read_file_ids, write_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from successor_jobs import GROUP_START, SUCCESSOR_OPTIONS, create_source
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals, run_until_window

pytestmark = pytest.mark.xdist_group("successors")


@pytest.fixture
def topic(kafka, driver):
    """The window of second 20 is open after its records."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(25))
    return topic


def format_job(topic, sink_directory="totals", options=None):
    options = {"properties.group.id": topic.name, "scan.group-offsets.create": "true"} | (options or {})
    return topic.declare_table(options=options) + declare_sink("totals", sink_directory) + format_insert("totals")


def format_boundary(name):
    return f"SET 'lockstep.window-end.{name}' = '2024-01-01 00:00:30';\n"


def read_refusal(directory, *arguments):
    return run_lockstep(directory, "run", "job.sql", *arguments, expected_status=REFUSED_STATUS, timeout=60).stderr


def assert_whole_windows(directory, sink_directory, start_seconds):
    assert read_totals(directory, sink_directory) == dict.fromkeys(start_seconds, 10)
    assert len(read_committed_rows(directory / "output")[sink_directory]) == len(start_seconds)


def test_a_successor_inherits_the_open_windows_and_retires_its_predecessor(topic, kafka, tmp_path):
    run_until_window(tmp_path, format_job(topic), "totals", 10)
    topic.produce_seconds(range(25, 35))
    run_until_window(tmp_path, format_job(topic), "totals", 20, *SUCCESSOR_OPTIONS, "--nodes", 2)
    assert describe_group(kafka, topic.name) == {0: (35, 0)}
    expected_error = f"is retired, because job 'job' of store '{tmp_path}/successor' has succeeded it"
    assert expected_error in read_refusal(tmp_path)
    assert expected_error in read_refusal(tmp_path, "--dry-run")
    assert expected_error in read_refusal(tmp_path, "--store", "second", "--predecessor", ".lockstep")
    run_lockstep(tmp_path, "audit", "job.sql")

    shutil.rmtree(tmp_path / ".lockstep")
    topic.produce_seconds(range(35, 45))
    run_until_window(tmp_path, format_job(topic), "totals", 30, *SUCCESSOR_OPTIONS)
    assert_whole_windows(tmp_path, "totals", [0, 10, 20, 30])
    for command in ("verify", "audit"):
        run_lockstep(tmp_path, command, "job.sql", "--store", "successor")


def test_a_recreated_store_is_a_second_successor(topic, tmp_path):
    run_until_window(tmp_path, format_job(topic), "totals", 10)
    run_until_window(tmp_path, format_job(topic), "totals", 10, *SUCCESSOR_OPTIONS)
    shutil.rmtree(tmp_path / "successor")
    assert "is retired" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)


def test_a_job_returns_to_the_store_in_which_it_was_retired(topic, tmp_path):
    run_until_window(tmp_path, format_job(topic), "totals", 10)
    stores = [".lockstep", "successor", "third", ".lockstep"]
    for index in (1, 2, 3):
        topic.produce_seconds([0, *range(15 + 10 * index, 25 + 10 * index)])  # The first record is late.
        options = ["--store", stores[index], "--predecessor", stores[index - 1]]
        run_until_window(tmp_path, format_job(topic), "totals", 10 + 10 * index, *options)
        if index == 2:
            assert "is retired" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    assert_whole_windows(tmp_path, "totals", [0, 10, 20, 30, 40])
    run_lockstep(tmp_path, "verify", "job.sql")
    assert list_audit_records(tmp_path) == [("late", 0, offset) for offset in (25, 36, 47)]


def test_a_refused_successor_and_a_dry_run_retire_nothing(topic, tmp_path):
    (tmp_path / "job.sql").write_text(format_job(topic))
    assert "has no job" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(2)
        assert "has not been stopped" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    assert "has not been stopped" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    run_until_window(tmp_path, format_job(topic), "totals", 10)
    assert "one of the jobs" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS, "--predecessor-name", "other")
    assert "did not start from" in read_refusal(tmp_path, "--predecessor", ".lockstep")
    assert "cannot have both" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS, "--from-savepoint", "savepoint")
    (tmp_path / "other").mkdir()
    shutil.copy(tmp_path / "job.sql", tmp_path / "other")
    assert "is relative to" in read_refusal(tmp_path / "other", "--predecessor", "../.lockstep")
    (tmp_path / "job.sql").write_text(format_job(topic).replace("COUNT(*)", "SUM(price)"))
    assert "--allow-changes" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    assert "is replaced" in run_lockstep(tmp_path, "run", "job.sql", *SUCCESSOR_OPTIONS, "--dry-run").stdout

    topic.produce_seconds(range(25, 35))
    run_until_window(tmp_path, format_job(topic), "totals", 20)
    assert_whole_windows(tmp_path, "totals", [0, 10, 20])


def test_a_trial_affects_neither_its_predecessor_nor_the_group(topic, kafka, tmp_path):
    trial_options = ["--store", "trial", "--predecessor", ".lockstep", "--allow-changes"]
    (tmp_path / "job.sql").write_text(format_job(topic))
    with RunningJob(tmp_path, "--checkpoint-interval", "2s") as job:
        job.wait_until(lambda: 10 in read_totals(tmp_path, "totals"), "window 10")
        assert "must not write the sink `totals`" in read_refusal(tmp_path, *trial_options, "--trial")
        (tmp_path / "job.sql").write_text(format_job(topic, "trial"))
        with RunningJob(tmp_path, *trial_options, "--trial") as trial:
            trial.wait_for_checkpoints(1)
            job.stop()
            topic.produce_seconds(range(25, 35))
            trial.wait_until(lambda: 20 in read_totals(tmp_path, "trial"), "window 20")
            trial.stop()
    assert_whole_windows(tmp_path, "trial", [20])
    assert describe_group(kafka, topic.name) == {0: (25, 10)}
    assert "is a trial" in read_refusal(tmp_path, *trial_options)
    run_until_window(tmp_path, format_job(topic), "totals", 20, *SUCCESSOR_OPTIONS)
    assert_whole_windows(tmp_path, "totals", [0, 10, 20])


def test_a_role_changes_only_with_allow_changes(topic, kafka, tmp_path):
    run_until_window(tmp_path, format_job(topic), "totals", 10, "--trial")
    assert describe_group(kafka, topic.name) == {}
    assert "is a trial" in read_refusal(tmp_path)
    run_until_window(tmp_path, format_job(topic), "totals", 10, "--allow-changes")
    assert describe_group(kafka, topic.name) == {0: (25, 0)}
    run_lockstep(tmp_path, "savepoint", "create", "savepoint")
    assert "must not write" in read_refusal(tmp_path, "--store", "trial", "--from-savepoint", "savepoint", "--trial")


def test_a_successor_with_another_query_replays_its_lookback(topic, tmp_path):
    first_sql = format_boundary("until") + format_job(topic)
    second_sql = format_boundary("after") + format_job(topic, "sums").replace("COUNT(*)", "SUM(price)")
    run_until_window(tmp_path, first_sql, "totals", 10)
    (tmp_path / "job.sql").write_text(second_sql)
    assert "has not emitted every window" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    topic.produce_seconds(range(25, 35))
    run_until_window(tmp_path, first_sql, "totals", 20)
    topic.produce_seconds(range(35, 45))
    (tmp_path / "job.sql").write_text(second_sql.replace("earliest-offset", "latest-offset"))
    assert "scan.startup" in read_refusal(tmp_path, "--store", "late-start", "--predecessor", ".lockstep")
    run_until_window(tmp_path, second_sql, "sums", 30, *SUCCESSOR_OPTIONS)
    assert_whole_windows(tmp_path, "totals", [0, 10, 20])
    assert_whole_windows(tmp_path, "sums", [30])
    assert "is retired" in read_refusal(tmp_path)


def test_a_window_query_cannot_continue_a_finished_job(topic, tmp_path):
    (tmp_path / "job.sql").write_text(format_job(topic, options=BOUNDED))
    run_lockstep(tmp_path, "run", "job.sql")
    (tmp_path / "job.sql").write_text(format_job(topic, "next", BOUNDED))
    error = read_refusal(tmp_path, *SUCCESSOR_OPTIONS, "--allow-changes")
    assert "would emit partial results" in error
    assert "'partition:0,offset:25'" in error


def test_each_run_of_a_recurring_job_continues_the_previous_one(kafka, driver, tmp_path):
    """The topic gains a partition before each run, and a trial reads that run's records first."""
    topic, source = create_source(kafka, driver)
    run_lockstep(write_job(tmp_path / "run-0", source | BOUNDED), "run", "job.sql")
    for index, mode in enumerate(["group-offsets", "earliest-offset", "latest-offset"], 1):
        ids = list(range(10 * index, 10 * index + 10))
        driver.grow_topic(topic, index + 1)
        driver.produce(topic, make_messages(ids, index + 1))
        for name, options in (("trial", ["--trial"]), ("run", [])):
            directory = write_job(tmp_path / f"{name}-{index}", source | BOUNDED | {"scan.startup.mode": mode})
            run_lockstep(directory, "run", "job.sql", "--predecessor", f"../run-{index - 1}/.lockstep", *options)
            assert read_file_ids(directory) == ids
    assert "is retired" in read_refusal(write_job(tmp_path, source | BOUNDED), "--predecessor", "run-2/.lockstep")


def test_a_successor_that_fails_before_its_first_checkpoint_keeps_its_start(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED | {"scan.startup.mode": "earliest-offset"}
    run_lockstep(write_job(tmp_path, source), "run", "job.sql")
    driver.produce(topic, make_messages([10]))
    result = run_lockstep(tmp_path, "run", "job.sql", *SUCCESSOR_OPTIONS, expected_status=FAILED_STATUS)
    assert "belongs to another job" in result.stderr
    shutil.rmtree(tmp_path / "output")
    run_lockstep(tmp_path, "run", "job.sql", "--store", "successor")
    assert read_file_ids(tmp_path) == [10]


def run_bounded_job(directory, sql, *arguments):
    (directory / "job.sql").write_text(sql)
    run_lockstep(directory, "run", "job.sql", *arguments)


def test_a_finished_predecessor_must_have_read_all_records_before_the_boundary(topic, tmp_path):
    run_bounded_job(tmp_path, format_boundary("until") + format_job(topic, "partial", BOUNDED))
    successor_sql = format_boundary("after") + format_job(topic, "next", BOUNDED)
    (tmp_path / "job.sql").write_text(successor_sql)
    assert "no record has passed the boundary" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    topic.produce_seconds([30, *range(25, 30), *range(31, 40)])
    for options in ([], ["--dry-run"]):
        assert "unread record at offset 26" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS, *options)

    run_bounded_job(tmp_path, format_boundary("until") + format_job(topic, "totals", BOUNDED), "--store", "repeated")
    topic.produce_seconds([29])  # It is late for an uninterrupted job too.
    run_bounded_job(tmp_path, successor_sql, "--store", "successor", "--predecessor", "repeated")
    assert_whole_windows(tmp_path, "totals", [0, 10, 20])
    assert_whole_windows(tmp_path, "next", [30])


@pytest.mark.parametrize(
    ("window_input", "is_complete"),
    [
        pytest.param("TUMBLE(TABLE events", True, id="tumble"),
        pytest.param("SESSION(TABLE events PARTITION BY k", False, id="session"),
        pytest.param(
            "TUMBLE((SELECT a.k, a.ts FROM events a JOIN events b ON a.k = b.k "
            "AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '10' SECOND)",
            False,
            id="interval_join",
        ),
    ],
)
def test_a_record_at_the_boundary_can_belong_to_the_predecessor(window_input, is_complete, kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds([20])
    sql = format_job(topic, options=BOUNDED).replace("TUMBLE(TABLE events", window_input)
    run_bounded_job(tmp_path, format_boundary("until") + sql)
    topic.produce_seconds([30, 50])
    (tmp_path / "job.sql").write_text(format_boundary("after") + sql.replace("output/totals", "output/next"))
    if is_complete:
        run_lockstep(tmp_path, "run", "job.sql", *SUCCESSOR_OPTIONS)
        assert read_totals(tmp_path, "next") == {30: 1, 50: 1}
    else:
        assert "unread record at offset 1" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)


def test_a_query_without_state_gets_a_successor_at_a_boundary(topic, tmp_path):
    sql = format_job(topic).replace("COUNT(*)", "price").replace("GROUP BY window_start, window_end, k", "")
    successor_sql = format_boundary("after") + sql.replace("output/totals", "output/next")
    run_until_window(tmp_path, format_boundary("until") + sql, "totals", 20)
    topic.produce_seconds(range(25, 40))
    (tmp_path / "job.sql").write_text(successor_sql)
    assert "unread record at offset 25" in read_refusal(tmp_path, *SUCCESSOR_OPTIONS)
    (tmp_path / "job.sql").write_text(format_boundary("until") + sql)
    with RunningJob(tmp_path) as job:
        job.wait_until(lambda: len(read_committed_rows(tmp_path / "output")["totals"]) >= 30, "30 rows")
        job.stop()
    run_until_window(tmp_path, successor_sql, "next", 30, *SUCCESSOR_OPTIONS)
    row_counts = {name: len(rows) for name, rows in read_committed_rows(tmp_path / "output").items()}
    assert row_counts == {"totals": 30, "next": 10}


def test_a_successor_at_a_boundary_is_told_to_leave_the_group_offsets(topic, tmp_path):
    topic.produce_seconds(range(25, 40))
    run_bounded_job(tmp_path, format_boundary("until") + format_job(topic, options=BOUNDED | GROUP_START))
    (tmp_path / "job.sql").write_text(format_boundary("after") + format_job(topic, "next", BOUNDED | GROUP_START))
    result = run_lockstep(tmp_path, "run", "job.sql", *SUCCESSOR_OPTIONS, expected_status=FAILED_STATUS)
    assert "at a window boundary, needs a 'scan.startup.mode'" in result.stderr
    run_bounded_job(tmp_path, format_boundary("after") + format_job(topic, "next", BOUNDED), *SUCCESSOR_OPTIONS)
    assert_whole_windows(tmp_path, "next", [30])


@pytest.mark.parametrize("is_recreated", [False, True])
def test_a_recurring_job_reads_a_new_topic_from_its_start(is_recreated, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED | {"topic": None, "topic-pattern": f"{topic}.*", "properties.auto.offset.reset": "latest"}
    run_lockstep(write_job(tmp_path / "first", source), "run", "job.sql")
    options = ["--predecessor", "first/.lockstep"]
    new_topic = topic if is_recreated else f"{topic}-next"
    if is_recreated:
        driver.delete_topic(topic)
    driver.create_topic(new_topic, 1)
    driver.produce(new_topic, make_messages([10, 11]))
    if is_recreated:
        assert "'scan.skip.deleted-topics'" in read_refusal(write_job(tmp_path, source), *options)
        source["scan.skip.deleted-topics"] = topic
    run_lockstep(write_job(tmp_path, source), "run", "job.sql", *options)
    assert read_file_ids(tmp_path) == [10, 11]


def test_verify_and_reconcile_of_a_retired_job_name_its_successor(topic, tmp_path):
    sql = format_boundary("until") + format_job(topic)
    run_until_window(tmp_path, sql, "totals", 10)
    topic.produce_seconds(range(25, 35))
    run_until_window(tmp_path, sql, "totals", 20, *SUCCESSOR_OPTIONS)
    expected_advice = f"--store '{tmp_path}/successor'"
    output = run_lockstep(tmp_path, "verify", "job.sql", expected_status=DIFFERENT_STATUS).stdout
    assert output.splitlines()[-1].startswith("incomplete")
    assert expected_advice in output
    arguments = ["reconcile", "job.sql", "job.sql", "--flink-until", "2024-01-01 00:00:30", "--publish"]
    assert expected_advice in run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS).stderr


def test_a_trial_never_writes_the_empty_sink_of_its_predecessor(kafka, driver, tmp_path):
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(5))
    trial_options = ["--store", "trial", "--predecessor", ".lockstep", "--trial", "--allow-changes"]
    for sink_directory, options in (("totals", []), ("trial", trial_options)):
        (tmp_path / "job.sql").write_text(format_job(topic, sink_directory))
        with RunningJob(tmp_path, *options) as job:
            job.wait_for_checkpoints(2)
            job.stop()
    topic.produce_seconds(range(5, 25))
    for sink_directory in ("totals", "../output/totals"):
        (tmp_path / "job.sql").write_text(format_job(topic, sink_directory))
        assert "must not write the sink" in read_refusal(tmp_path, *trial_options)
    second_options = ["--store", "second", "--predecessor", "trial", "--allow-changes"]
    assert "must not write the sink" in read_refusal(tmp_path, *second_options, "--trial")
    assert "name that job as the predecessor" in read_refusal(tmp_path, *second_options)
    run_until_window(tmp_path, format_job(topic), "totals", 10)
    assert_whole_windows(tmp_path, "totals", [0, 10])


def test_a_backfill_does_not_rewind_the_group(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    run_lockstep(write_job(tmp_path, source | BOUNDED), "run", "job.sql")
    (tmp_path / "overrides.jsonl").write_text(run_lockstep(tmp_path, "audit", "job.sql", "--overrides").stdout)
    end = {"scan.bounded.mode": "specific-offsets", "scan.bounded.specific-offsets": "partition:0,offset:2"}
    backfill = write_job(tmp_path / "backfill", source | end)
    run_lockstep(backfill, "run", "job.sql", "--overrides", "../overrides.jsonl")
    assert read_file_ids(backfill) == [0, 1]
    assert describe_group(kafka, topic) == {0: (10, 0)}
