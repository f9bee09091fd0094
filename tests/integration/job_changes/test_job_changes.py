"""Savepoints, changing a job's queries, and cutover at a window boundary."""

import json
import random
import re
import shutil

import pytest
from background_process import RunningJob
from event_jobs import (
    RESULT_COLUMNS,
    ObservedJob,
    format_count_query,
    format_event,
    get_watermark,
    read_audit,
    verify_job,
    write_event_job,
)
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options
from lockstep_command import FAILED_STATUS, PROJECT_ROOT, REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_savepoints import confirm_options
from vireo_workload import WORKLOAD_DIRECTORY, check_vireo_output

VIREO_SQL = (WORKLOAD_DIRECTORY / "job.sql").read_text()
INSERTS = {match[1]: match[0] for match in re.finditer(r"INSERT INTO (\w+)\n[^;]*;", VIREO_SQL)}
DEFINITIONS = VIREO_SQL.partition("EXECUTE STATEMENT SET")[0]


def write_job(directory, sinks, settings="", definitions=DEFINITIONS):
    inserts = "\n".join(INSERTS.get(sink, sink) for sink in sinks)
    (directory / "job.sql").write_text(f"{settings}\n{definitions}EXECUTE STATEMENT SET BEGIN\n{inserts}\nEND;\n")


def run_until_output(directory, *arguments, on_running=lambda: None):
    """Stops the job, which its small batches slow down, once it has committed a window of ten seconds."""
    with RunningJob(directory, "--batch-size", 2, *arguments) as job:
        sink_directory = directory / "output" / "bidder_count_10s"
        job.wait_until(lambda: any(sink_directory.glob("[!._]*")), "the first output")
        on_running()
        assert "Stopped" in job.stop()


def get_field(row, name):
    return json.loads(row)[name]


@pytest.fixture
def directory(vireo_directory, tmp_path):
    (tmp_path / "input").symlink_to(vireo_directory / "input")
    return tmp_path


@pytest.fixture(scope="module")
def expected_rows(vireo_directory, tmp_path_factory):
    directory = tmp_path_factory.mktemp("complete")
    (directory / "input").symlink_to(vireo_directory / "input")
    write_job(directory, INSERTS)
    run_lockstep(directory, "run", "job.sql", "--parallelism", 2)
    check_vireo_output(directory / "output")
    return read_committed_rows(directory / "output")


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_kept_queries_are_unaffected_and_new_ones_emit_only_whole_windows(seed, directory, expected_rows):
    generator = random.Random(seed)
    roles = {sink: generator.choice(["kept", "added", "removed"]) for sink in INSERTS} | {"bidder_count_10s": "kept"}
    write_job(directory, [sink for sink in INSERTS if roles[sink] != "added"])
    run_until_output(directory)
    earlier_rows = read_committed_rows(directory / "output")

    sinks = [sink for sink in INSERTS if roles[sink] != "removed"]
    generator.shuffle(sinks)
    write_job(directory, sinks)
    assert "--allow-changes" in run_lockstep(directory, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    with RunningJob(directory, "--allow-changes", "--batch-size", 2) as job:
        job.wait_for_checkpoints(2)
    run_lockstep(directory, "run", "job.sql", "--nodes", 2, "--parallelism", 2)

    rows = read_committed_rows(directory / "output")
    verify_job(directory)
    assert any(sink in rows for sink in INSERTS if roles[sink] == "added")
    for sink, role in roles.items():
        if role == "kept":
            assert rows[sink] == expected_rows[sink], sink
        elif role == "removed":
            assert rows.get(sink) == earlier_rows.get(sink), sink
        elif sink in rows:
            first_start = min(get_field(row, "window_start") for row in rows[sink])
            assert rows[sink] == [row for row in expected_rows[sink] if get_field(row, "window_start") >= first_start]


def test_a_changed_query_repeats_no_window(directory, expected_rows):
    write_job(directory, ["bidder_count_10s"])
    run_until_output(directory)
    write_job(directory, [INSERTS["bidder_count_10s"].replace("COUNT(*)", "-COUNT(bid_id)")])
    run_lockstep(directory, "run", "job.sql", "--allow-changes")
    rows = read_committed_rows(directory / "output")["bidder_count_10s"]
    assert {get_field(row, "bid_count") > 0 for row in rows} == {False, True}
    unsigned_rows = [row.replace(b'"bid_count":-', b'"bid_count":') for row in rows]
    assert len(set(unsigned_rows)) == len(rows)
    assert set(unsigned_rows) < set(expected_rows["bidder_count_10s"])
    assert "changed" in run_lockstep(directory, "verify", "job.sql", expected_status=REFUSED_STATUS).stderr


def test_a_query_that_needs_the_whole_history_cannot_join(directory):
    write_job(directory, ["bidder_count_10s"])
    run_until_output(directory)
    first_bids = """INSERT INTO bidder_peak_1m SELECT event_time, event_time, bidder_id, bid_id FROM (
      SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder_id ORDER BY event_time) AS row_num FROM bid)
      WHERE row_num = 1;"""
    write_job(directory, ["bidder_count_10s", first_bids])
    result = run_lockstep(directory, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "cannot join a running job" in result.stderr


def test_cutover_divides_every_sink_without_a_gap_or_a_duplicate(directory, expected_rows):
    boundary = "2027-01-06 12:00:00"
    write_job(directory, INSERTS)
    run_until_output(directory)
    write_job(directory, INSERTS, "SET 'lockstep.window-end.until' = '2027-01-06 11:59:00';")
    result = run_lockstep(directory, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "watermark has passed" in result.stderr
    write_job(directory, INSERTS, f"SET 'lockstep.window-end.until' = '{boundary}';")
    run_lockstep(directory, "run", "job.sql", "--allow-changes")
    write_job(
        directory, INSERTS, f"SET 'lockstep.window-end.after' = '{boundary}';", DEFINITIONS.replace("output/", "later/")
    )
    run_lockstep(directory, "run", "job.sql", "--store", "later_store")

    earlier_rows, later_rows = (read_committed_rows(directory / name) for name in ("output", "later"))
    for sink, rows in expected_rows.items():
        assert earlier_rows.get(sink, []) == [row for row in rows if get_field(row, "window_end") <= boundary], sink
        assert later_rows.get(sink, []) == [row for row in rows if get_field(row, "window_end") > boundary], sink


def test_a_savepoint_restores_at_another_size_and_never_repeats_rows(directory):
    write_job(directory, INSERTS)
    run_until_output(directory, "--nodes", 3, on_running=lambda: run_lockstep(directory, "savepoint", "create", "live"))
    run_lockstep(directory, "savepoint", "create", "stopped")
    run_lockstep(directory, "savepoint", "create", "stopped", expected_status=FAILED_STATUS)
    description = json.loads(run_lockstep(directory, "savepoint", "inspect", "stopped").stdout)
    assert (description["sinks"], len(description["partitions"])) == (list(INSERTS), 256)
    assert description["state_bytes"] > 0

    shutil.rmtree(directory / ".lockstep")
    run_lockstep(directory, "run", "job.sql", "--from-savepoint", "stopped", "--nodes", 2, "--parallelism", 3)
    check_vireo_output(directory / "output")
    arguments = ("run", "job.sql", "--from-savepoint", "live", "--store", "other")
    assert "would repeat rows" in run_lockstep(directory, *arguments, expected_status=FAILED_STATUS).stderr
    check_vireo_output(directory / "output")


def test_inspect_reports_a_corrupt_block(directory):
    write_job(directory, ["bidder_count_10s", "user_session_1m"])
    run_until_output(directory)
    run_lockstep(directory, "savepoint", "create", "saved")
    block_path = max(
        (path for path in (directory / "saved" / "parts").rglob("*")), key=lambda path: path.stat().st_size
    )
    block_path.write_bytes(block_path.read_bytes()[::-1])
    assert "corrupt" in run_lockstep(directory, "savepoint", "inspect", "saved", expected_status=FAILED_STATUS).stderr


@pytest.mark.parametrize(
    "fixture_directory", sorted((PROJECT_ROOT / "tests" / "savepoints").glob("*/")), ids=lambda path: path.name
)
def test_a_savepoint_of_each_format_version_still_restores(fixture_directory, tmp_path):
    """Each directory has a job, its savepoint and the output before it. Once released, it must never be regenerated."""
    directory = shutil.copytree(fixture_directory, tmp_path / "restored")
    if fixture_directory.name == "version-1":
        confirm_options(directory)
    run_lockstep(directory, "run", "job.sql", "--from-savepoint", "savepoint", "--nodes", 2, "--parallelism", 2)
    run_lockstep(directory, "reference", "job.sql", "--output-directory", "expected")
    assert read_committed_rows(directory / "output") == read_committed_rows(directory / "expected")


SECOND_SOURCE = re.search(r"CREATE TABLE bid \(.*?;", DEFINITIONS, re.DOTALL)[0].replace("TABLE bid", "TABLE second")
SECOND_INSERT = INSERTS["bidder_count_1m"].replace("TABLE bid", "TABLE second")


def test_a_source_can_be_added_and_removed_but_not_read_again(directory, expected_rows):
    write_job(directory, ["bidder_count_10s"])
    run_until_output(directory)
    write_job(directory, [SECOND_INSERT], definitions=DEFINITIONS + SECOND_SOURCE)
    with RunningJob(directory, "--allow-changes", "--batch-size", 2) as job:
        job.wait_for_checkpoints(2)
        job.stop()
    write_job(directory, [SECOND_INSERT, "bidder_rate_1m"], definitions=DEFINITIONS + SECOND_SOURCE)
    result = run_lockstep(directory, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "a source that the job has read" in result.stderr
    write_job(directory, [SECOND_INSERT], definitions=DEFINITIONS + SECOND_SOURCE)
    run_lockstep(directory, "run", "job.sql")
    assert read_committed_rows(directory / "output")["bidder_count_1m"] == expected_rows["bidder_count_1m"]


def test_a_cutover_cannot_split_a_window_that_is_partly_emitted(directory):
    copies = """INSERT INTO bidder_count_10s SELECT window_start, window_end, bidder_id, bid_id
      FROM TABLE(TUMBLE(TABLE win, DESCRIPTOR(event_time), INTERVAL '1' HOUR));"""
    write_job(directory, [copies, "bidder_count_1m"])
    run_until_output(directory)
    write_job(directory, [copies, "bidder_count_1m"], "SET 'lockstep.window-end.until' = '2027-01-06 11:59:59';")
    result = run_lockstep(directory, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "before their window closes" in result.stderr


COPIES = ("copies", "k BIGINT, t TIMESTAMP(3)", FILE_SINK | {"path": "output/copies"}, "SELECT k, t FROM events")
COUNTS = ("counts", RESULT_COLUMNS, FILE_SINK | {"path": "output/counts"}, format_count_query())
COPY_QUERY = "SELECT t, k, k, score FROM events"


def produce_events(driver, topic, times):
    driver.produce(topic, [Message(format_event(seconds, index), index) for seconds in times for index in (0, 1)])


def run_until_input(directory, event_count, *arguments, last_seconds=None):
    """Also waits for the watermark of an event at `last_seconds`, which advances only once its step has ended."""
    with ObservedJob(directory, *arguments) as job:
        job.wait_for_input(event_count)
        if last_seconds is not None:
            job.wait_for_status(
                lambda status: (
                    get_watermark(last_seconds) in [query.get("complete_watermark") for query in status["queries"]]
                ),
                "the last watermark",
            )
        job.wait_for_checkpoints(3)
        job.stop()


def check_reference_replays_job(directory):
    assert "not verifiable" not in verify_job(directory)
    run_lockstep(directory, "reference", "job.sql", "--store", ".lockstep", "--output-directory", "expected")
    assert read_committed_rows(directory / "expected") == read_committed_rows(directory / "output")


@pytest.mark.parametrize("operators", ["native", "reference"])
def test_added_queries_start_at_their_cut_and_are_replayed_exactly(operators, kafka, driver, tmp_path):
    """The event at 65 s precedes the cut, so new windows start after it. One new query equals the old one."""
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic)
    write_event_job(tmp_path, source)
    produce_events(driver, topic, range(10))
    driver.produce(topic, [Message(format_event(65), 0)])
    produce_events(driver, topic, range(10, 25))
    run_until_input(tmp_path, 51, "--operators", operators, last_seconds=24)
    read_count = sum(partition["read"] for partition in read_audit(tmp_path, "--json"))

    added_queries = [
        (name, RESULT_COLUMNS, FILE_SINK | {"path": f"output/{name}"}, format_count_query(seconds))
        for name, seconds in (("same", 10), ("coarse", 20))
    ]
    write_event_job(tmp_path, source, other_queries=[*added_queries, COPIES])
    produce_events(driver, topic, range(25, 130))
    run_until_input(tmp_path, 261, "--allow-changes", "--operators", operators, "--nodes", 2, last_seconds=129)
    rows = read_committed_rows(tmp_path / "output")
    assert len(rows["copies"]) == 261 - read_count
    assert [get_field(row, "event_count") for row in rows["same"]] == [10] * 10
    assert [get_field(row, "event_count") for row in rows["coarse"]] == [20] * 4
    assert 11 in [get_field(row, "event_count") for row in rows["results"]]
    check_reference_replays_job(tmp_path)


def test_an_unbounded_table_gains_its_first_stateful_query(kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic)
    write_event_job(tmp_path, source, COPY_QUERY)
    produce_events(driver, topic, range(25))
    run_until_input(tmp_path, 50)
    write_event_job(tmp_path, source, COPY_QUERY, other_queries=[COUNTS])
    produce_events(driver, topic, range(25, 45))
    run_until_input(tmp_path, 90, "--allow-changes", last_seconds=44)
    rows = read_committed_rows(tmp_path / "output")
    assert len(rows["results"]) == 90
    assert [get_field(row, "event_count") for row in rows["counts"]] == [10] * 8
    check_reference_replays_job(tmp_path)

    write_event_job(tmp_path, source, COPY_QUERY)
    run_until_input(tmp_path, 90, "--allow-changes")
    write_event_job(tmp_path, source, COPY_QUERY, other_queries=[COUNTS])
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "with its last stateful query" in result.stderr


def test_a_first_stateful_query_is_refused_once_the_startup_position_has_expired(kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic)
    write_event_job(tmp_path, source, COPY_QUERY)
    produce_events(driver, topic, range(25))
    run_until_input(tmp_path, 50)
    driver.delete_records(topic, 1, 10)
    write_event_job(tmp_path, source, COPY_QUERY, other_queries=[COUNTS])
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "Declare a new table" in result.stderr
