"""A query keeps committing if its job restarts while a table that the query does not use is unreachable."""

import shutil

import pytest
from background_process import RunningJob
from cluster_client import get_status
from event_jobs import EVENT_COLUMNS, ObservedJob, count_committed_events, write_event_job
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options
from known_bugs import mark_known_bug
from lockstep_command import run_lockstep
from outage_jobs import produce_events, run_interruptible_proxy
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("restart_during_outage")

WINDOW_QUERY = """INSERT INTO copies SELECT COUNT(*) FROM TUMBLE(TABLE others, DESCRIPTOR(t), INTERVAL '10' SECOND)
    GROUP BY window_start, window_end"""


def write_job_with_proxied_table(kafka, driver, directory, statement, options):
    """Returns the topic of the table `events`."""
    topic, other_topic = create_topic(driver), create_topic(driver)
    for name in (topic, other_topic):
        produce_events(driver, name, [0], [0, 11, 12])
    write_event_job(directory, get_table_options(kafka, topic))
    other_options = get_table_options(kafka, other_topic, "PROXY") | options
    with (directory / "job.sql").open("a") as job_file:
        job_file.write(
            f"CREATE TABLE others ({EVENT_COLUMNS}) WITH ({format_options(other_options)});\n"
            f"CREATE TABLE copies (n BIGINT) WITH ({format_options(FILE_SINK | {'path': 'output/copies'})});\n"
            f"{statement};\n"
        )
    return topic


@pytest.mark.parametrize(
    ("statement", "options"),
    [
        pytest.param(WINDOW_QUERY, {}, id="append_order"),
        pytest.param(WINDOW_QUERY, {"scan.order": "watermark"}, id="watermark_order"),
        pytest.param("INSERT INTO copies SELECT k FROM others", {}, id="stateless"),
        pytest.param("INSERT INTO others SELECT * FROM events", {}, id="sink", marks=mark_known_bug(226)),
    ],
)
def test_restarted_query_commits_while_another_table_is_unreachable(kafka, driver, tmp_path, statement, options):
    topic = write_job_with_proxied_table(kafka, driver, tmp_path, statement, options)
    with run_interruptible_proxy(kafka) as is_down:
        with ObservedJob(tmp_path) as job:
            job.wait_for_committed_events(1)
            job.stop()
        is_down.set()
        produce_events(driver, topic, [0], [40])
        with RunningJob(tmp_path) as job:

            def has_second_window():
                assert job.read_log().count("will restart") < 2, "two starts have failed"
                return count_committed_events(tmp_path) == 3

            wait_until(has_second_window, "the second window")


def test_trusted_store_resumes_while_a_sink_is_unreachable(kafka, driver, tmp_path):
    sink_topic = create_topic(driver)
    statement = "INSERT INTO others SELECT * FROM events"
    topic = write_job_with_proxied_table(kafka, driver, tmp_path, statement, {"topic": sink_topic})
    with run_interruptible_proxy(kafka) as is_down:
        with ObservedJob(tmp_path) as job:
            job.wait_for_committed_events(1)
            job.stop()
        is_down.set()
        produce_events(driver, topic, [0], [40])
        with RunningJob(tmp_path, "--trust-store", "--nodes", 2) as job:
            job.wait_until(lambda: count_committed_events(tmp_path) == 3, "the second window")
            is_down.clear()
            job.stop()
        assert len(driver.consume(sink_topic)) == 4
        run_lockstep(tmp_path, "verify", "job.sql")


def test_stale_store_writes_nothing_while_the_only_sink_that_shows_it_is_unreachable(kafka, driver, tmp_path):
    topic = write_job_with_proxied_table(kafka, driver, tmp_path, "INSERT INTO others SELECT * FROM events", {})
    with run_interruptible_proxy(kafka) as is_down:
        with RunningJob(tmp_path, "--store", "current") as job:
            job.wait_until(lambda: count_committed_events(tmp_path) == 1, "the first window")
            job.stop()
        shutil.copytree(tmp_path / "current", tmp_path / "stale")
        produce_events(driver, topic, [0], [13])  # It closes no window, so only `others` gets a row.
        with RunningJob(tmp_path, "--store", "current", "--api", "127.0.0.1:0") as job:
            job.wait_for_checkpoints(1)
            job.wait_until(lambda: get_status(tmp_path, "job", "--store", "current")["output_rows"] == 5, "the row")
            job.stop()
        is_down.set()
        produce_events(driver, topic, [0], [40])
        with RunningJob(tmp_path, "--store", "stale") as job:
            job.wait_until(lambda: "will restart" in job.read_log() or count_committed_events(tmp_path) > 1, "a start")
        stale_event_count = count_committed_events(tmp_path)
        is_down.clear()
        with RunningJob(tmp_path, "--store", "current") as job:
            job.wait_for_checkpoints(1)
            job.wait_until(lambda: count_committed_events(tmp_path) == 4, "the second window")
        assert stale_event_count == 1
