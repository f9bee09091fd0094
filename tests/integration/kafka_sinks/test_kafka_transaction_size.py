"""The transactions of a Kafka sink regain their size after a timeout."""

import collections
import time

from background_process import BackgroundProcess
from event_jobs import FILE_SOURCE, write_partitions
from fault_proxies import END_TRANSACTION, PRODUCE, run_kafka_proxy
from kafka_jobs import consume_ids, create_topic, get_table_options, make_messages, write_job
from server_process import wait_until


def test_transactions_grow_after_one_timeout_on_a_link_with_high_latency(kafka, driver, tmp_path):
    """Transactions that grow by a quarter from 16 KiB publish the output in 16 commits."""
    row_count, row_size, max_transaction_count = 2000, 1000, 25
    latency_seconds, outage_seconds = 0.1, 6
    request_counts = collections.Counter()
    has_had_outage = False

    def handle_request(api_key, frame, forward):
        nonlocal has_had_outage
        request_counts[api_key] += 1
        time.sleep(latency_seconds)
        if api_key == PRODUCE and len(frame) > 100 * row_size and not has_had_outage:
            has_had_outage = True
            time.sleep(outage_seconds)
        return forward()

    topic = create_topic(driver)
    write_partitions(tmp_path / "input", [[message.value for message in make_messages(range(row_count), 1, row_size)]])
    sink = get_table_options(kafka, topic, "PROXY") | {"properties.transaction.timeout.ms": 4000}
    write_job(tmp_path, FILE_SOURCE, sink, "id INT, padding STRING", "id INT, padding STRING")
    with (
        run_kafka_proxy(kafka, handle_request),
        BackgroundProcess(tmp_path, "run", "job.sql", "--parallelism", 2) as job,
    ):
        wait_until(
            lambda: job.process.poll() is not None or request_counts[END_TRANSACTION] > max_transaction_count,
            "the end of the job",
        )
        assert request_counts[END_TRANSACTION] <= max_transaction_count
    assert consume_ids(driver, topic) == list(range(row_count))
