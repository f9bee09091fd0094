"""A Kafka sink finishes its takeover after an aborted transaction, and delays the input only as documented."""

import time

import pytest
from background_process import RunningJob
from event_jobs import ObservedJob
from fault_proxies import PRODUCE, run_kafka_proxy, send_kafka_request
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import BOUNDED, consume_ids, create_topic, get_table_options, make_messages, run_job, write_job
from partial_commits import (
    MARKER,
    ROW_COUNT,
    commit_partitions,
    finish_job,
    kill_job_at_commit,
    write_keyed_job,
)
from server_process import wait_until
from upsert_jobs import TOTALS, produce_seconds, write_upsert_job

pytestmark = pytest.mark.xdist_group("kafka_sink_stalls")


def run_with_blocked_upsert_sink(kafka, driver, directory, key_columns):
    """Feeds 16 windows to 8 nodes, one at a time, so that fewer than 64 checkpoints have output."""
    key_count = 200
    topics = (create_topic(driver), create_topic(driver, 2))
    write_upsert_job(directory, kafka, topics, key_columns, TOTALS.format(1), sink_listener="PROXY")

    def block_rows(api_key, frame, forward):
        return None if api_key == PRODUCE and b"window_start" in frame else forward()

    with (
        run_kafka_proxy(kafka, block_rows),
        ObservedJob(directory, "--nodes", 8, "--parallelism", 1) as job,
    ):
        for second in range(16):
            produce_seconds(driver, topics[0], [second], key_count)
            expected_count = (second + 1) * key_count
            max_checkpoint_count = job.count_checkpoints() + 200
            status = job.wait_for_status(
                lambda status, expected_count=expected_count, max_count=max_checkpoint_count: (
                    status["input_events"] >= expected_count or job.count_checkpoints() > max_count
                ),
                f"{expected_count} input events",
            )
            assert status["input_events"] >= expected_count, f"the input has paused before second {second}"
            job.wait_for_checkpoints(3)


def test_input_continues_while_an_ordered_sink_is_down(kafka, driver, tmp_path):
    run_with_blocked_upsert_sink(kafka, driver, tmp_path, "window_start, k")


def abort_transaction(kafka, commit_frame):
    port, abort_frame = kafka.ports[0]["PROXIED"], commit_frame[:-2] + b"\0\0"
    send_kafka_request(port, abort_frame)
    # A repeated request succeeds once the abort is complete. A restarted broker then writes no second marker.
    wait_until(lambda: send_kafka_request(port, abort_frame)[-3:-1] == b"\0\0", "the complete abort")


def run_with_latency(kafka, driver, directory, committed_partitions):
    """Kills a job at its commit to 128 partitions, and resumes it with 50 ms for each request."""
    row_count = 2000
    topic, output_topic = create_topic(driver), create_topic(driver, 128)
    driver.produce(topic, make_messages(range(row_count)))
    sink = get_table_options(kafka, output_topic, "PROXIED") | {
        "key.format": "json",
        "key.fields": "id",
        "properties.transaction.timeout.ms": 10000,
    }
    write_job(directory, get_table_options(kafka, topic) | BOUNDED, sink)
    _, frame = kill_job_at_commit(kafka, directory)
    commit_partitions(kafka, frame, output_topic, committed_partitions)

    def delay_request(_api_key, _frame, forward):
        time.sleep(0.05)
        return forward()

    with run_kafka_proxy(kafka, delay_request), RunningJob(directory) as job:
        while job.process.poll() is None:
            assert job.read_log().count("committing the rest") < 3, "two repairs have exceeded the transaction timeout"
            time.sleep(0.2)
        job.wait_for_exit(0)
    assert consume_ids(driver, output_topic) == list(range(row_count))


def test_repair_of_many_partitions_ends_within_the_transaction_timeout(kafka, driver, tmp_path):
    run_with_latency(kafka, driver, tmp_path, [MARKER])


def test_aborted_transaction_whose_records_are_truncated_is_published_again(require_micromamba, tmp_path):
    """The broker loses the unflushed records of one partition, of which none was committed."""
    with KafkaCluster(tmp_path / "kafka") as kafka, KafkaDriver(kafka.get_bootstrap_servers()) as driver:
        output_topic = write_keyed_job(kafka, driver, tmp_path / "job")
        kill_job_at_commit(kafka, tmp_path / "job")
        kafka.brokers[0].stop()
        (log_path,) = kafka.directory.glob(f"node-0/{output_topic}-0/*.log")
        log_path.write_bytes(b"")
        kafka.start_all()
        finish_job(kafka, tmp_path / "job")
        assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))


@pytest.mark.parametrize(("is_committed", "other_ids"), [(False, []), (True, []), (True, [1, 2])])
def test_log_ends_at_the_last_offset_of_a_transaction(require_micromamba, tmp_path, is_committed, other_ids):
    """The lost row is published again from the checkpoint, also if the log has grown past its offset since."""
    directory = tmp_path / "job"
    with KafkaCluster(tmp_path / "kafka") as kafka, KafkaDriver(kafka.get_bootstrap_servers()) as driver:
        topic, output_topic = create_topic(driver), create_topic(driver)
        driver.produce(topic, make_messages([0]))
        write_job(
            directory, get_table_options(kafka, topic) | BOUNDED, get_table_options(kafka, output_topic, "PROXIED")
        )
        _, frame = kill_job_at_commit(kafka, directory)
        if is_committed:
            commit_partitions(kafka, frame, output_topic, [MARKER])
        (log_path,) = kafka.directory.glob(f"node-0/{output_topic}-0/*.log")
        abort_transaction(kafka, frame)
        kafka.brokers[0].stop()
        log_path.write_bytes(b"")  # The log ends at offset 0, which was that of the only row.
        kafka.start_all()
        if other_ids:
            driver.produce(output_topic, make_messages(other_ids))
        finish_job(kafka, directory)
        assert consume_ids(driver, output_topic) == [0, *other_ids]


def test_log_ends_inside_a_committed_transaction(require_micromamba, tmp_path):
    """One partition keeps the transaction's first batch, and loses the others and the control batch."""
    directory = tmp_path / "job"
    with KafkaCluster(tmp_path / "kafka") as kafka, KafkaDriver(kafka.get_bootstrap_servers()) as driver:
        output_topic = write_keyed_job(kafka, driver, directory)
        _, frame = kill_job_at_commit(kafka, directory)
        commit_partitions(kafka, frame, output_topic, [MARKER, 1])
        abort_transaction(kafka, frame)
        kafka.brokers[0].stop()
        (log_path,) = kafka.directory.glob(f"node-0/{output_topic}-0/*.log")
        content = log_path.read_bytes()
        log_path.write_bytes(content[: 12 + int.from_bytes(content[8:12])])
        kafka.start_all()
        finish_job(kafka, directory)
        assert consume_ids(driver, output_topic) == list(range(ROW_COUNT))


def test_repair_takes_several_transactions_on_a_slow_link(kafka, driver, tmp_path):
    """The rows have no key. The partition count and the batch size change before the repair, which is killed too."""
    row_count, bytes_per_second = 3000, 400_000
    topic, output_topic = create_topic(driver), create_topic(driver, 3)
    driver.produce(topic, make_messages(range(row_count), 1, 1000))

    def write_sink_options(options):
        sink = get_table_options(kafka, output_topic, "PROXIED") | options
        write_job(tmp_path, get_table_options(kafka, topic) | BOUNDED, sink, *["id INT, padding STRING"] * 2)

    def limit_rate(api_key, frame, forward):
        if api_key == PRODUCE:
            time.sleep(len(frame) / bytes_per_second)
        return forward()

    write_sink_options({"properties.max.request.size": 50_000})
    _, frame = kill_job_at_commit(kafka, tmp_path)
    commit_partitions(kafka, frame, output_topic, [MARKER, 1])
    abort_transaction(kafka, frame)
    committed_count = len(consume_ids(driver, output_topic))
    driver.grow_topic(output_topic, 5)
    write_sink_options({"properties.transaction.timeout.ms": 4000})
    with run_kafka_proxy(kafka, limit_rate):
        with RunningJob(tmp_path):
            wait_until(lambda: len(consume_ids(driver, output_topic)) > committed_count, "the repair's first commit")
        run_job(tmp_path)
    assert consume_ids(driver, output_topic) == list(range(row_count))
