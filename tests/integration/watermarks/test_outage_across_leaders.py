"""The wait for producers after an outage must survive a change of the leading node."""

import os
import signal
import time

import pytest
from cluster_client import wait_for_nodes
from event_jobs import ObservedJob, write_event_job
from kafka_jobs import create_topic, get_table_options
from outage_jobs import (
    IDLE_TIMEOUT,
    check_no_record_is_late,
    produce_events,
    retry_after_outage,
    run_interruptible_proxy,
)

pytestmark = pytest.mark.xdist_group("outage_across_leaders")


def test_killing_the_leader_during_an_outage_makes_no_record_late(kafka, driver, tmp_path):
    """A checkpoint that raises the watermark waits for its listing, so none is saved before the kill."""
    topic = create_topic(driver, 2)
    write_event_job(tmp_path, get_table_options(kafka, topic, "PROXY") | IDLE_TIMEOUT)
    arguments = ["--checkpoint-interval", "3s", "--nodes", 3]
    with run_interruptible_proxy(kafka) as is_down, ObservedJob(tmp_path, *arguments) as job:
        leader = wait_for_nodes(tmp_path, 3)[0]
        job.wait_for_checkpoints(1)
        produce_events(driver, topic, [0, 1], [0, 11, 12])
        time.sleep(1.5)  # The job reads the records before its next checkpoint.
        is_down.set()
        time.sleep(14)
        os.kill(job.find_node_process_id(leader["id"]), signal.SIGKILL)
        time.sleep(2)
        retry_after_outage(driver, topic, is_down)
        check_no_record_is_late(job, tmp_path)
