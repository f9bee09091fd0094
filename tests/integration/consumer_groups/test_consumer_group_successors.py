"""A job that starts at `group-offsets` continues where its predecessor stopped."""

from contextlib import contextmanager

import pytest
from consumer_group_jobs import PREDECESSOR, run_for_job_ids
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import (
    BOUNDED,
    FILE_SINK,
    create_topic,
    format_options,
    make_messages,
    read_file_ids,
    run_job,
    write_job,
)
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS
from refusable_jobs import run_for_status
from successor_jobs import (
    AUTHORIZER_SETTINGS,
    assert_next_job_needs_no_predecessor,
    create_source,
    find_candidate_id,
    run_kafka_tool,
)
from trial_jobs import run_until_id, write_job_with_blackhole

pytestmark = pytest.mark.xdist_group("shared_consumer_group")


@pytest.mark.parametrize("reset_policy", ["earliest", "latest"])
def test_a_successor_continues_a_candidate_in_an_added_partition(reset_policy, kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.grow_topic(topic, 2)
    driver.produce(topic, make_messages(range(10, 20), 2))
    run_job(write_job(tmp_path / "second", source))
    driver.produce(topic, make_messages(range(20, 30), 2))
    source |= {PREDECESSOR: find_candidate_id(tmp_path, source), "properties.auto.offset.reset": reset_policy}
    run_job(write_job(tmp_path, source))
    assert read_file_ids(tmp_path) == list(range(20, 30))
    assert_next_job_needs_no_predecessor(driver, tmp_path, source)


def test_a_recurring_job_reads_the_added_partition_that_only_a_trial_has_read(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source | {PREDECESSOR: "any"}))
    driver.grow_topic(topic, 2)
    driver.produce(topic, make_messages(range(10, 20), 2))
    run_job(write_job(tmp_path / "trial", source))
    run_job(write_job(tmp_path, source | {PREDECESSOR: "any"}))
    assert read_file_ids(tmp_path) == list(range(10, 20))
    assert_next_job_needs_no_predecessor(driver, tmp_path, source)


def test_a_successor_continues_a_candidate_that_overlapped_the_owner(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    first_directory, second_directory = (write_job(tmp_path / name, source) for name in ("first", "second"))
    run_until_id(first_directory, first_directory, 9)
    driver.produce(topic, make_messages(range(10, 20)))
    run_until_id(second_directory, second_directory, 19)
    source[PREDECESSOR] = find_candidate_id(tmp_path, source)
    run_until_id(first_directory, first_directory, 19)
    driver.produce(topic, make_messages(range(20, 30)))
    run_until_id(second_directory, second_directory, 29)
    driver.produce(topic, make_messages([30]))
    run_job(write_job(tmp_path, source | BOUNDED))
    assert read_file_ids(tmp_path) == [30]
    assert_next_job_needs_no_predecessor(driver, tmp_path, source)


def test_a_successor_continues_a_candidate_after_the_expiry_of_the_owner(kafka, driver, tmp_path):
    """Deleting the group replaces its expiry, since the least `offsets.retention.minutes` is 1."""
    topic, source = create_source(kafka, driver)
    source |= BOUNDED
    run_job(write_job(tmp_path / "first", source))
    driver.produce(topic, make_messages(range(10, 20)))
    run_job(write_job(tmp_path / "second", source))
    source[PREDECESSOR] = find_candidate_id(tmp_path, source)
    run_kafka_tool(kafka, "consumer.group.ConsumerGroupCommand", "--delete", "--group", topic)
    driver.produce(topic, make_messages([20]))
    for predecessor in (None, "any"):
        directory = write_job(tmp_path / f"refused-{predecessor}", source | {PREDECESSOR: predecessor})
        assert f"without an offset, job {source[PREDECESSOR]} at 20" in run_job(directory, FAILED_STATUS).stderr
    run_job(write_job(tmp_path, source))
    assert read_file_ids(tmp_path) == [20]
    assert_next_job_needs_no_predecessor(driver, tmp_path, source)


@contextmanager
def run_kafka_without_candidate_groups(tmp_path):
    """Yields a driver and the results of `create_source`, for a cluster that denies the candidates' groups."""
    with (
        KafkaCluster(tmp_path / "kafka", settings=AUTHORIZER_SETTINGS) as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
    ):
        topic, source = create_source(kafka, driver)
        source |= BOUNDED
        group_options = ["--group", f"{topic}.lockstep.", "--resource-pattern-type", "prefixed"]
        run_kafka_tool(kafka, "AclCommand", "--add", "--deny-principal", "User:ANONYMOUS", *group_options)
        yield driver, topic, source


@pytest.mark.usefixtures("require_micromamba")
@pytest.mark.parametrize("has_own_table", [False, True])
def test_a_successor_reads_the_added_topic_of_a_trial_without_access_to_the_candidate_groups(has_own_table, tmp_path):
    with run_kafka_without_candidate_groups(tmp_path) as (driver, topic, source):
        run_job(write_job(tmp_path / "first", source))
        added_topic = create_topic(driver)
        driver.produce(topic, make_messages(range(10, 20)))
        driver.produce(added_topic, make_messages(range(20, 30)))
        both_topics = source | {"topic": f"{topic};{added_topic}"}
        trial_directory = write_job(tmp_path / "trial", both_topics)
        if has_own_table:
            write_job_with_blackhole(trial_directory, source, FILE_SINK, "others", source | {"topic": added_topic})
        run_job(trial_directory)
        both_topics[PREDECESSOR] = run_for_job_ids(write_job(tmp_path / "refused", source))[0]
        run_job(write_job(tmp_path, both_topics))
    assert read_file_ids(tmp_path) == list(range(10, 30))


@pytest.mark.usefixtures("require_micromamba")
@mark_known_bug(324, is_deterministic=False)
def test_a_recurring_job_reads_the_added_table_of_a_backfill_without_access_to_the_candidate_groups(tmp_path):
    with run_kafka_without_candidate_groups(tmp_path) as (driver, topic, source):
        run_job(write_job(tmp_path / "first", source))
        added_topic = create_topic(driver)
        driver.produce(added_topic, make_messages(range(20, 30)))
        backfill = source | {"scan.startup.mode": "earliest-offset"}
        directory = write_job(tmp_path / "backfill", backfill)
        write_job_with_blackhole(directory, backfill, FILE_SINK, "others", backfill | {"topic": added_topic})
        run_job(directory)
        write_job(tmp_path, source | {"topic": f"{topic};{added_topic}", PREDECESSOR: "any"})
        status = run_for_status(tmp_path, "run", "job.sql", "--parallelism", "2")
    assert read_file_ids(tmp_path) == (list(range(20, 30)) if status == 0 else [])


@pytest.mark.usefixtures("require_micromamba")
def test_a_successor_repeats_no_record_without_access_to_the_candidate_groups(tmp_path):
    with run_kafka_without_candidate_groups(tmp_path) as (driver, topic, source):
        run_job(write_job(tmp_path / "first", source))
        driver.produce(topic, make_messages(range(10, 20)))
        run_job(write_job(tmp_path / "second", source))
        driver.produce(topic, make_messages([20]))
        run_job(write_job(tmp_path, source | {PREDECESSOR: find_candidate_id(tmp_path, source)}))
        assert read_file_ids(tmp_path) == [20]
        assert_next_job_needs_no_predecessor(driver, tmp_path, source)
        unlisted_id = "0123456789abcdef"
        directory = write_job(tmp_path / "unlisted", source | {PREDECESSOR: unlisted_id})
        assert f"{topic}.lockstep.{unlisted_id}" in run_job(directory, FAILED_STATUS).stderr


def test_a_recurring_job_that_overwrites_the_offsets_of_one_table_is_no_trial(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    other_source = source | BOUNDED | {"topic": create_topic(driver), "scan.startup.mode": "earliest-offset"}
    driver.produce(other_source["topic"], make_messages([100]))
    source |= BOUNDED | {"scan.group-offsets.overwrite": "true"}
    query = "SELECT * FROM events UNION ALL SELECT * FROM others"
    for first_id in (0, 10, 20):
        directory = write_job(tmp_path / str(first_id), source, query=query)
        sql = (directory / "job.sql").read_text()
        (directory / "job.sql").write_text(
            f"CREATE TABLE others (id INT) WITH ({format_options(other_source)});\n{sql}"
        )
        run_job(directory)
        assert read_file_ids(directory) == [*range(first_id, first_id + 10), 100]
        driver.produce(topic, make_messages(range(first_id + 10, first_id + 20)))
