"""A trial neither moves the consumer group of its job nor blocks an edit."""

import re
import threading

import pytest
from background_process import RunningJob
from consumer_group_jobs import GROUP_START, PREDECESSOR, run_for_job_ids
from fault_proxies import run_kafka_proxy
from kafka_jobs import (
    BOUNDED,
    FILE_SINK,
    create_topic,
    describe_group,
    get_table_options,
    make_messages,
    read_file_ids,
    run_job,
    write_job,
)
from lockstep_command import FAILED_STATUS, run_lockstep
from trial_jobs import run_until_id, write_job_with_blackhole

pytestmark = pytest.mark.xdist_group("shared_consumer_group")

OFFSET_COMMIT = 8
PRIVATE_GROUP_PATTERN = re.compile(rb"\.lockstep\.[0-9a-f]{16}")


@pytest.fixture
def source(kafka, driver):
    """The options of a topic with the ids 0 to 9. Its group has the topic's name."""
    topic = create_topic(driver)
    driver.commit_offset(f"{topic}-other", topic, 0, 0)  # This creates the offsets topic.
    driver.produce(topic, make_messages(range(10)))
    group_options = {"properties.group.id": topic, "scan.group-offsets.create": "true"}
    return get_table_options(kafka, topic) | GROUP_START | group_options


def test_a_successor_reads_the_topic_that_only_a_trial_has_read(source, driver, tmp_path):
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    added_topic = create_topic(driver)
    driver.produce(source["topic"], make_messages(range(10, 20)))
    driver.produce(added_topic, make_messages(range(20, 30)))
    source["topic"] += f";{added_topic}"
    run_job(write_job(tmp_path / "trial", source))
    source[PREDECESSOR] = run_for_job_ids(write_job(tmp_path / "successor", source))[0]
    run_job(write_job(tmp_path / "successor", source))
    assert read_file_ids(tmp_path / "successor") == list(range(10, 30))


def test_a_restored_trial_that_keeps_a_blackhole_sink_does_not_move_the_group(source, kafka, driver, tmp_path):
    write_job_with_blackhole(tmp_path, source, FILE_SINK, "events")
    run_until_id(tmp_path, tmp_path, 9)
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    driver.produce(source["topic"], make_messages(range(10, 20)))
    write_job_with_blackhole(tmp_path, source, FILE_SINK | {"path": "trial/output/results"}, "events")
    run_until_id(tmp_path, tmp_path / "trial", 19, "--store", "new", "--from-savepoint", "saved", "--allow-changes")
    assert describe_group(kafka, source["topic"]) == {0: (10, 10)}


def test_a_job_that_started_at_the_offsets_of_another_can_gain_a_table(source, driver, tmp_path):
    run_job(write_job(tmp_path / "first", source | BOUNDED))
    driver.produce(source["topic"], make_messages(range(10, 20)))
    run_until_id(write_job(tmp_path, source), tmp_path, 19)
    write_job_with_blackhole(tmp_path, source, FILE_SINK, "others")
    driver.produce(source["topic"], make_messages([20]))
    run_until_id(tmp_path, tmp_path, 20, "--allow-changes")


def run_during_trial_commit(source, kafka, driver, directory, ids):
    """The job in `directory` reads `ids` and stops, while a proxy delays the first offset commit of a trial."""
    has_pending_commit, has_job_stopped = threading.Event(), threading.Event()

    def delay_trial_commit(api_key, frame, forward):
        if api_key == OFFSET_COMMIT and not PRIVATE_GROUP_PATTERN.search(frame):
            has_pending_commit.set()
            has_job_stopped.wait(60)
        return forward()

    trial_source = source | {"properties.bootstrap.servers": kafka.get_bootstrap_servers("PROXY")}
    with run_kafka_proxy(kafka, delay_trial_commit), RunningJob(write_job(directory / "trial", trial_source)) as trial:
        trial.wait_until(has_pending_commit.is_set, "the trial's commit")
        driver.produce(source["topic"], make_messages(ids))
        run_until_id(directory, directory, ids[-1])
        has_job_stopped.set()
        trial.wait_until(lambda: ids[-1] in read_file_ids(directory / "trial"), "the trial's rows")
        trial.wait_for_checkpoints(3)
        trial.stop()


def test_a_running_trial_does_not_undo_the_last_commit_of_a_job(source, kafka, driver, tmp_path):
    run_until_id(write_job(tmp_path, source), tmp_path, 9)
    run_during_trial_commit(source, kafka, driver, tmp_path, range(10, 20))
    assert describe_group(kafka, source["topic"]) == {0: (20, 0)}


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_running_trial_does_not_undo_the_last_commit_of_another_candidate(is_listed, source, kafka, driver, tmp_path):
    run_job(write_job(tmp_path / "first", source | BOUNDED))
    write_job(tmp_path, source)
    if is_listed:
        with RunningJob(tmp_path) as job:
            job.wait_for_checkpoints(1)
            job.stop()
    run_during_trial_commit(source, kafka, driver, tmp_path, range(10, 30))
    driver.produce(source["topic"], make_messages([30]))
    source |= BOUNDED
    _first_id, source[PREDECESSOR], _trial_id = run_for_job_ids(write_job(tmp_path / "successor", source))
    run_job(write_job(tmp_path / "successor", source))
    assert read_file_ids(tmp_path / "successor") == [30]


def test_a_recurring_job_reads_the_records_of_a_trial(source, driver, tmp_path):
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source | {PREDECESSOR: "any"}))
    driver.produce(source["topic"], make_messages(range(10, 20)))
    run_job(write_job(tmp_path / "trial", source))
    run_job(write_job(tmp_path / "second", source | {PREDECESSOR: "any"}))
    assert read_file_ids(tmp_path / "second") == list(range(10, 20))


@pytest.mark.parametrize("trial_startup_mode", ["group-offsets", "earliest-offset"])
def test_a_successor_reads_the_table_that_only_a_trial_has_read(trial_startup_mode, source, driver, tmp_path):
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    added_topic = create_topic(driver)
    driver.produce(added_topic, make_messages(range(20, 30)))

    def write_two_topic_job(name, options):
        directory = tmp_path / name
        directory.mkdir(exist_ok=True)
        added_source = source | options | {"topic": added_topic}
        write_job_with_blackhole(directory, added_source, FILE_SINK, "others", source | options)
        return directory

    run_job(write_two_topic_job("trial", {"scan.startup.mode": trial_startup_mode}))
    error = run_job(write_two_topic_job("successor", {PREDECESSOR: "any"}), FAILED_STATUS).stderr
    run_job(write_two_topic_job("successor", {PREDECESSOR: re.search(r"job (\S+) without an offset", error)[1]}))
    assert read_file_ids(tmp_path / "successor") == list(range(20, 30))
    driver.produce(added_topic, make_messages([30]))
    run_job(write_two_topic_job("third", {}))
    assert read_file_ids(tmp_path / "third") == [30]


def test_a_trial_does_not_move_the_offsets_of_release_0_2_0(source, kafka, driver, tmp_path):
    topic = source["topic"]
    driver.commit_offset(topic, topic, 0, 4, metadata="lockstep")  # That release wrote no job id.
    run_job(write_job(tmp_path, source | BOUNDED))
    assert describe_group(kafka, topic) == {0: (4, 6)}
