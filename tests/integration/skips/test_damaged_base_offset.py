"""No checksum covers the base offset of a Kafka batch, so only other batches reveal its damage."""

import re
import struct
import threading

from background_process import RunningJob
from count_jobs import wait_for_ids
from fault_proxies import FETCH, run_kafka_proxy
from kafka_jobs import create_topic, get_table_options, make_messages, read_file_ids, write_job

BATCH_AT_OFFSET_5 = re.compile(rb"\0{7}\x05(?=\0{3}.\0{4}\x02)", re.DOTALL)  # Then its length, epoch and magic.
ONE_BATCH = {"linger.ms": 1000}


def test_restart_after_a_damaged_base_offset_skips_no_record(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, make_messages(range(5)), ONE_BATCH)
    driver.produce(topic, make_messages(range(5, 10)), ONE_BATCH)
    is_damaged = threading.Event()

    def damage_last_fetch(api_key, _frame, forward):
        if api_key != FETCH or is_damaged.is_set():
            return forward()
        response, match_count = BATCH_AT_OFFSET_5.subn(struct.pack(">q", 7), forward())
        if match_count:
            is_damaged.set()
        return response

    write_job(tmp_path, get_table_options(kafka, topic, "PROXIED"))
    with run_kafka_proxy(kafka, damage_last_fetch), RunningJob(tmp_path) as job:
        wait_for_ids(job, tmp_path, 10)
        job.stop()
    assert is_damaged.is_set()
    driver.produce(topic, make_messages(range(10, 20)), ONE_BATCH)
    with RunningJob(write_job(tmp_path, get_table_options(kafka, topic))) as job:
        wait_for_ids(job, tmp_path, 20)
        assert read_file_ids(tmp_path) == list(range(20))
