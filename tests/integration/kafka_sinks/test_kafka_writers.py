"""How many writers a Kafka sink has, how they take over from each other, and what they leave in the marker topic."""

import json

import pytest
from background_process import RunningJob
from fault_proxies import run_kafka_proxy
from kafka_driver import Message
from kafka_jobs import BOUNDED, consume_ids, create_topic, get_table_options, make_messages, write_job
from lockstep_command import run_lockstep
from partial_commits import ROW_COUNT, commit_partitions, finish_job, kill_job_at_commit, write_keyed_job

pytestmark = pytest.mark.xdist_group("output_order")

INTENT_SLOT_COUNT = 8


def read_markers(driver, output_topic, prefix):
    messages = driver.consume(f"_lockstep.{output_topic}", "read_uncommitted")
    return {message.key: json.loads(message.value) for message in messages if message.key.startswith(prefix)}


def write_copy_job(kafka, driver, directory):
    """Returns the input and output topics."""
    topics = create_topic(driver, 3), create_topic(driver, 3)
    write_job(directory, *(get_table_options(kafka, topic) for topic in topics))
    return topics


def copy_ids(driver, directory, topics, ids, node_count):
    """Runs the job until it has published `ids`, which continue the ids from 0."""
    driver.produce(topics[0], make_messages(ids, 3))
    with RunningJob(directory, "--nodes", node_count) as job:
        job.wait_until(lambda: len(consume_ids(driver, topics[1])) >= ids.stop, "the output")
    assert consume_ids(driver, topics[1]) == list(range(ids.stop))


def test_small_output_has_one_writer_and_former_writers_are_fenced(kafka, driver, tmp_path):
    topics = write_copy_job(kafka, driver, tmp_path)
    copy_ids(driver, tmp_path, topics, range(30), 3)
    [progress_key] = read_markers(driver, topics[1], "progress/")
    job_id = progress_key.split("/")[1]
    former_writer = {"transactional.id": f"lockstep-{job_id}-results-2", "transaction.timeout.ms": 900_000}
    driver.produce(topics[1], make_messages([-1, -2, -3], 3), former_writer)
    copy_ids(driver, tmp_path, topics, range(30, 60), 1)


@pytest.mark.parametrize("key_options", [{"key.format": "json", "key.fields": "id"}, {}], ids=["keyed", "unkeyed"])
def test_one_node_finishes_the_partial_commit_of_two_writers(kafka, driver, tmp_path, key_options):
    topic, output_topic = create_topic(driver, 3), create_topic(driver, 4)
    row_count = 2000
    driver.produce(topic, make_messages(range(row_count), 3))
    source, sink = get_table_options(kafka, topic) | BOUNDED, get_table_options(kafka, output_topic, "PROXIED")
    columns = "id INT, appended TIMESTAMP_LTZ(3)"
    query = "SELECT id, appended, REPEAT('x', 9000) FROM events"
    write_job(
        tmp_path,
        source,
        sink | key_options,
        f"{columns} METADATA FROM 'timestamp'",
        f"{columns}, padding STRING",
        query,
    )
    _, frame = kill_job_at_commit(kafka, tmp_path, "--nodes", 3, "--checkpoint-interval", "1h")
    commit_partitions(kafka, frame, output_topic, [0 if b"-results-0" in frame else 2])
    driver.grow_topic(output_topic, 5)
    finish_job(kafka, tmp_path)

    assert len(read_markers(driver, output_topic, "progress/")) == 2
    rows = [(message.partition, json.loads(message.value)) for message in driver.consume(output_topic)]
    assert sorted(row["id"] for _, row in rows) == list(range(row_count))
    assert {partition for partition, _ in rows} == set(range(4))
    for index in range(4):
        times = [row["appended"].removesuffix("Z") for partition, row in rows if partition == index]
        assert times == sorted(times)
    with run_kafka_proxy(kafka, lambda _api_key, _frame, forward: forward()):
        run_lockstep(tmp_path, "verify", "job.sql")


def test_takeovers_reuse_a_fixed_set_of_marker_keys(kafka, driver, tmp_path):
    topics = write_copy_job(kafka, driver, tmp_path)
    for id_ in range(INTENT_SLOT_COUNT + 2):
        copy_ids(driver, tmp_path, topics, range(id_, id_ + 1), 1)
    assert len(read_markers(driver, topics[1], "intent/")) <= INTENT_SLOT_COUNT
    assert len(read_markers(driver, topics[1], "takeover/")) == 1


def test_delayed_intent_of_an_earlier_takeover_does_not_hide_a_partial_commit(kafka, driver, tmp_path):
    output_topic = write_keyed_job(kafka, driver, tmp_path)
    kill_job_at_commit(kafka, tmp_path)
    stale_intents = read_markers(driver, output_topic, "intent/")
    _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [0, 2])
    stale_value = json.dumps(next(iter(stale_intents.values())))
    keys = read_markers(driver, output_topic, "intent/")
    assert len(keys) > len(stale_intents)
    driver.produce(f"_lockstep.{output_topic}", [Message(stale_value, key=key) for key in keys])
    finish_job(kafka, tmp_path)
    assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))
