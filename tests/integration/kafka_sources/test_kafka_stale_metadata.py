"""No decision rests on the metadata of one broker, which may be stale."""

import pytest
from background_process import RunningJob
from count_jobs import wait_for_ids
from kafka_driver import KafkaDriver
from kafka_jobs import (
    BOUNDED,
    consume_ids,
    create_topic,
    get_table_options,
    make_messages,
    read_file_ids,
    run_job,
    write_job,
)
from server_process import wait_until
from stale_broker import StaleBrokerCluster

pytestmark = [pytest.mark.xdist_group("kafka_stale_metadata"), pytest.mark.usefixtures("running_job")]


def list_leaders(driver, topic):
    return [partition["leader"] for partition in driver.describe_partitions(topic)]


@pytest.fixture(scope="module")
def kafka(require_micromamba, tmp_path_factory):
    with StaleBrokerCluster(tmp_path_factory.mktemp("kafka")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def driver(kafka):
    with KafkaDriver(kafka.get_bootstrap_servers("PROXY")) as kafka_driver:
        yield kafka_driver


@pytest.fixture(scope="module")
def running_job(kafka, driver, tmp_path_factory):
    """Takes the controller from broker 0, the first bootstrap server, which has led a partition of each topic.

    Yields a job that has read the topic "running" since before that, and its directory.
    """
    topics = ["running", "bounded", "growing", "resumed", "daily-1", "output"]
    for topic in topics:
        driver.create_topic(topic, 3)
        assert 0 in list_leaders(driver, topic)
    for topic in topics[:-1]:
        driver.produce(topic, make_messages(range(3), 3))
    directory = write_job(tmp_path_factory.mktemp("running"), get_table_options(kafka, "running"))
    with RunningJob(directory) as job:
        wait_for_ids(job, directory, 3)
        kafka.isolate_first_broker()
        wait_until(lambda: all(min(list_leaders(driver, topic)) > 0 for topic in topics), "new leaders")
        yield job, directory


def test_running_job_follows_the_new_leader(driver, running_job):
    driver.produce("running", make_messages(range(3, 6), 3))
    wait_for_ids(*running_job, 6)


def test_bounded_job_ends_at_the_offset_of_the_new_leader(kafka, driver, tmp_path):
    driver.produce("bounded", make_messages(range(3, 6), 3))
    run_job(write_job(tmp_path, get_table_options(kafka, "bounded") | BOUNDED))
    assert read_file_ids(tmp_path) == list(range(6))


def test_new_partition_is_found(kafka, driver, tmp_path):
    with RunningJob(write_job(tmp_path, get_table_options(kafka, "growing"))) as job:
        wait_for_ids(job, tmp_path, 3)
        driver.grow_topic("growing", 4)
        driver.produce("growing", make_messages([3], 4))
        wait_for_ids(job, tmp_path, 4)


def read_without_first_broker(directory, kafka, source, id_count):
    servers = {"properties.bootstrap.servers": kafka.get_bootstrap_servers().partition(",")[2]}
    with RunningJob(write_job(directory, source | servers)) as job:
        wait_for_ids(job, directory, id_count)
        job.stop()


def test_position_beyond_the_stale_log_is_no_truncation(kafka, driver, tmp_path):
    source = get_table_options(kafka, "resumed")
    driver.produce("resumed", make_messages(range(3, 6), 3))
    read_without_first_broker(tmp_path, kafka, source, 6)
    driver.produce("resumed", make_messages(range(6, 9), 3))
    with RunningJob(write_job(tmp_path, source)) as job:
        wait_for_ids(job, tmp_path, 9)


def test_new_topic_is_not_taken_for_deleted(kafka, driver, tmp_path):
    source = get_table_options(kafka, None) | {"topic-pattern": "daily-.*", "scan.skip.deleted-topics": "daily-.*"}
    driver.create_topic("daily-2", replica_count=2)
    driver.produce("daily-2", make_messages([3]))
    read_without_first_broker(tmp_path, kafka, source, 4)
    driver.produce("daily-2", make_messages([4]))
    with RunningJob(write_job(tmp_path, source)) as job:
        wait_for_ids(job, tmp_path, 5)


@pytest.mark.parametrize("is_output_new", [False, True])
def test_sink_writes_to_the_current_leaders(kafka, driver, tmp_path, is_output_new):
    topic = create_topic(driver, replica_count=2)
    output_topic = create_topic(driver, replica_count=2) if is_output_new else "output"
    driver.produce(topic, make_messages(range(30)))
    servers = {"properties.bootstrap.servers": kafka.get_bootstrap_servers().partition(",")[2]}
    sink = get_table_options(kafka, output_topic) | {"key.format": "json", "key.fields": "id"}
    run_job(write_job(tmp_path, get_table_options(kafka, topic) | servers | BOUNDED, sink))
    assert consume_ids(driver, output_topic) == list(range(30))
