"""A job does not move the offsets at which another job of its consumer group starts."""

import pytest
from background_process import RunningJob
from consumer_group_jobs import GROUP_START, PREDECESSOR, run_for_job_ids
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
from refusable_jobs import run_unless_refused

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


@pytest.fixture(autouse=True)
def start_group_coordinator(driver):
    """A short job may end before a cluster has created its offsets topic."""
    topic = create_topic(driver)
    driver.commit_offset(topic, topic, 0, 0)


def test_a_shadow_run_leaves_a_group_without_offsets_empty(kafka, driver, tmp_path):
    """A Flink job with the same options that has not yet committed would skip the records."""
    group = topic = create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    start = {"scan.startup.mode": None, "properties.group.id": group, "properties.auto.offset.reset": "earliest"}
    write_job(tmp_path, get_table_options(kafka, topic) | BOUNDED | start)
    assert not run_unless_refused(tmp_path) or describe_group(kafka, group) == {}


def test_a_backfill_does_not_rewind_the_group_of_another_job(kafka, driver, tmp_path):
    group = topic = create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    source = get_table_options(kafka, topic) | {"properties.group.id": group, "scan.group-offsets.create": "true"}
    run_job(write_job(tmp_path / "first", source | BOUNDED))
    end = {"scan.bounded.mode": "specific-offsets", "scan.bounded.specific-offsets": "partition:0,offset:2"}
    run_unless_refused(write_job(tmp_path / "backfill", source | end))
    assert describe_group(kafka, group) == {0: (10, 0)}


@pytest.mark.parametrize("creates_offsets", ["false", "true"])
def test_each_successor_continues_after_its_predecessor(creates_offsets, kafka, driver, tmp_path):
    """A backfill that reads further than the last job must not make the next one skip records."""
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic) | BOUNDED
    source |= {"properties.group.id": topic, "scan.group-offsets.create": creates_offsets}
    for first_id in (0, 10, 20):
        ids = list(range(first_id, first_id + 10))
        driver.produce(topic, make_messages(ids, 2))
        if first_id > 0:
            assert "another consumer" in run_job(write_job(tmp_path / f"backfill-{first_id}", source)).stderr
        directory = write_job(tmp_path / f"job-{first_id}", source | GROUP_START | {PREDECESSOR: "any"})
        run_job(directory)
        assert read_file_ids(directory) == ids


def test_a_trial_at_the_group_offsets_does_not_move_the_group_of_a_stopped_job(kafka, driver, tmp_path):
    group = topic = create_topic(driver)
    source = get_table_options(kafka, topic) | BOUNDED
    source |= {"properties.group.id": group, "scan.group-offsets.create": "true"}
    driver.produce(topic, make_messages(range(10)))
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages(range(10, 20)))
    run_unless_refused(write_job(tmp_path / "trial", source | GROUP_START))
    assert describe_group(kafka, group) == {0: (10, 10)}


@pytest.mark.parametrize("predecessor_index", [0, 1])
def test_a_job_must_name_its_predecessor_after_a_possible_trial(predecessor_index, kafka, driver, tmp_path):
    topic = create_topic(driver, 2)
    source = get_table_options(kafka, topic) | BOUNDED | GROUP_START | {"properties.group.id": topic}
    for first_id in (0, 10):
        driver.produce(topic, make_messages(range(first_id, first_id + 10)))
        run_job(write_job(tmp_path / f"job-{first_id}", source))
    driver.produce(topic, make_messages(range(20, 30), 2))
    source[PREDECESSOR] = run_for_job_ids(write_job(tmp_path / "third", source))[predecessor_index]
    run_job(write_job(tmp_path / "third", source))
    assert read_file_ids(tmp_path / "third") == list(range(10 + 10 * predecessor_index, 30))

    # A copy of the third job's SQL does not inherit its consent.
    driver.produce(topic, make_messages([30]))
    assert "has already replaced" in run_job(write_job(tmp_path / "trial", source), FAILED_STATUS).stderr
    del source[PREDECESSOR]
    assert PREDECESSOR in run_job(write_job(tmp_path / "trial", source)).stderr
    assert read_file_ids(tmp_path / "trial") == [30]
    assert len(run_for_job_ids(write_job(tmp_path / "fourth", source))) == 2


@pytest.mark.parametrize("has_new_sink", [False, True])
def test_a_restored_savepoint_moves_the_group_only_if_it_keeps_a_sink(has_new_sink, kafka, driver, tmp_path):
    group = topic = create_topic(driver)
    source = get_table_options(kafka, topic) | {"properties.group.id": group, "scan.group-offsets.create": "true"}

    def run_until_id(id_, sink_directory, options, *arguments):
        driver.produce(topic, make_messages([id_]))
        write_job(tmp_path, source | options, FILE_SINK | {"path": sink_directory / "output/results"})
        with RunningJob(tmp_path, *arguments) as job:
            job.wait_until(lambda: id_ in read_file_ids(sink_directory), "the row")
            job.stop()

    run_until_id(0, tmp_path, {})
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    sink_directory = tmp_path / "trial" if has_new_sink else tmp_path
    run_until_id(1, sink_directory, {}, "--store", "new", "--from-savepoint", "saved", "--allow-changes")
    assert describe_group(kafka, group) == {0: (1, 1) if has_new_sink else (2, 0)}
    run_until_id(2, sink_directory, {PREDECESSOR: "any"}, "--store", "new")
    assert describe_group(kafka, group) == {0: (3, 0)}
