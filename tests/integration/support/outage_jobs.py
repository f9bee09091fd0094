"""Jobs that read a broker through an interruptible proxy."""

import contextlib
import threading
import time

from event_jobs import (
    count_committed_events,
    format_event,
    list_audit_records,
)
from fault_proxies import run_kafka_proxy
from kafka_driver import Message

IDLE_TIMEOUT = {"scan.watermark.idle-timeout": "2 s"}


def produce_events(driver, topic, partitions, times):
    driver.produce(topic, [Message(format_event(seconds), partition) for seconds in times for partition in partitions])


@contextlib.contextmanager
def run_interruptible_proxy(kafka):
    """Yields an event. While it is set, the listener PROXY closes every connection."""
    is_down = threading.Event()
    with run_kafka_proxy(kafka, lambda _api_key, _frame, forward: None if is_down.is_set() else forward()):
        yield is_down


def retry_after_outage(driver, topic, is_down):
    """Ends an outage of at least 10 s. The producer of partition 0 backs off for 8 s more."""
    produce_events(driver, topic, [1], [40])
    is_down.clear()
    time.sleep(8)
    produce_events(driver, topic, [0], [13, 40])


def check_no_record_is_late(job, directory):
    """Of the 9 records, 2 are in the first window and 5 in the second."""
    job.wait_for_input(9)
    job.wait_until(lambda: count_committed_events(directory) > 2, "the second window")
    job.stop()
    assert (count_committed_events(directory), list_audit_records(directory)) == (7, [])
