"""A stop waits for a sink that publishes its backlog steadily."""

import threading
import time

from background_process import RunningJob
from fault_proxies import END_TRANSACTION, PRODUCE, run_kafka_proxy
from kafka_jobs import consume_ids, create_topic, get_table_options, make_messages, write_job

CHECKPOINT_COUNT = 18
COMMIT_DELAY_SECONDS = 2  # All commits together exceed the 30 s after which a stop without progress ends.


def test_stop_waits_for_a_sink_that_makes_progress(kafka, driver, tmp_path):
    topic, output_topic = create_topic(driver), create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, topic), get_table_options(kafka, output_topic, "PROXIED"))
    is_down = threading.Event()

    def delay_commits(api_key, _frame, forward):
        if api_key == END_TRANSACTION:
            time.sleep(COMMIT_DELAY_SECONDS)
        return None if api_key == PRODUCE and is_down.is_set() else forward()

    with run_kafka_proxy(kafka, delay_commits), RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        is_down.set()
        for row_id in range(CHECKPOINT_COUNT):
            driver.produce(topic, make_messages([row_id]))
            job.wait_for_checkpoints(5)
        is_down.clear()
        job.stop()
    assert consume_ids(driver, output_topic) == list(range(CHECKPOINT_COUNT))
