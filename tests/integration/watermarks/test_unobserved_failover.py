"""A failover while the job is down suspends idleness, like one that the job observes."""

import os
import signal
import time

import pytest
from event_jobs import ObservedJob, count_committed_events, verify_job, write_event_job
from idle_partition_jobs import ORDERS, produce_events
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import create_topic, get_table_options
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("unobserved_failover")


@pytest.mark.parametrize("order", ORDERS)
def test_producer_may_wait_for_a_leader_that_failed_after_the_checkpoint(order, require_micromamba, tmp_path):
    settings = {"broker.session.timeout.ms": 4000, "broker.heartbeat.interval.ms": 500, "min.insync.replicas": 1}
    cluster = KafkaCluster(tmp_path / "kafka", broker_count=2, settings=settings)
    with cluster, KafkaDriver(cluster.get_bootstrap_servers().split(",")[0]) as driver:
        topic = create_topic(driver, 2)
        leaders = [partition["leader"] for partition in driver.describe_partitions(topic)]
        failed_partition, other_partition = leaders.index(1), leaders.index(0)
        produce_events(driver, topic, [0, 1], [0, 11, 12])
        source = get_table_options(cluster, topic) | {"scan.watermark.idle-timeout": "500 ms", "scan.order": order}
        with ObservedJob(write_event_job(tmp_path, source)) as job:
            job.wait_for_committed_events(2)
            job.stop()

        os.kill(cluster.brokers[1].pid, signal.SIGKILL)
        wait_until(lambda: all(entry["in_sync"] == [0] for entry in driver.describe_partitions(topic)), "the failover")
        producer_settings = {"client.id": "after-failover"}
        # The second run resumes from a checkpoint with the new leader's epoch.
        for seconds in (40, 41):
            produce_events(driver, topic, [other_partition], [seconds], producer_settings)
            with ObservedJob(tmp_path) as job:
                time.sleep(4)  # An idle partition would now release the watermark.
                job.stop()
        with ObservedJob(tmp_path) as job:
            produce_events(driver, topic, [failed_partition], [13, 41], producer_settings)
            job.wait_until(lambda: count_committed_events(tmp_path) > 2, "the second window")
            job.stop()
        assert count_committed_events(tmp_path) == 7
        verify_job(tmp_path)

        # The checkpoint has the current epoch, so another restart does not wait again.
        write_event_job(tmp_path, source | {"scan.watermark.producer-retry-timeout": "1 ms"})
        with ObservedJob(tmp_path) as job:
            job.wait_for_checkpoints(3)
            job.stop()
        write_event_job(tmp_path, source | {"scan.watermark.producer-retry-timeout": "1 h"})
        with ObservedJob(tmp_path) as job:
            produce_events(driver, topic, [other_partition], [70], producer_settings)
            job.wait_for_committed_events(10)


def test_producer_may_retry_after_an_outage_without_an_election(require_micromamba, tmp_path):
    """The producer of partition 0 backs off for 3 s after an outage of 6 s, which a running job would wait for."""
    cluster = KafkaCluster(tmp_path / "kafka", settings={"broker.session.timeout.ms": 600_000})
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        topic = create_topic(driver, 2)
        produce_events(driver, topic, [0, 1], [0, 11, 12])
        source = get_table_options(cluster, topic) | {"scan.watermark.idle-timeout": "500 ms"}
        with ObservedJob(write_event_job(tmp_path, source)) as job:
            job.wait_for_committed_events(2)
            job.stop()

        os.kill(cluster.brokers[0].pid, signal.SIGSTOP)
        time.sleep(6)
        os.kill(cluster.brokers[0].pid, signal.SIGCONT)
        produce_events(driver, topic, [1], [40])
        with ObservedJob(tmp_path) as job:
            time.sleep(3)
            produce_events(driver, topic, [0], [13, 41])
            job.wait_for_input(9)
            job.wait_until(lambda: count_committed_events(tmp_path) > 2, "the second window")
            job.stop()
        assert count_committed_events(tmp_path) == 7
