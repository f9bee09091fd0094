"""An ordered sink commits the shards of a checkpoint concurrently, so it keeps up with many nodes."""

import threading

import pytest
from background_process import RunningJob
from fault_proxies import END_TRANSACTION, run_kafka_proxy
from kafka_jobs import create_topic, get_table_options

JOB_TEMPLATE = """
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0005', 'partitions' = '1', 'duration' = '600 s',
      'real-time' = 'true', 'start-time' = '2025-01-01 00:00:00');
CREATE TABLE totals (window_start TIMESTAMP(3), window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT,
                     PRIMARY KEY (window_start, bidder_id) NOT ENFORCED)
WITH ('connector' = 'upsert-kafka', 'properties.bootstrap.servers' = '{servers}', 'topic' = '{topic}',
      'key.format' = 'json', 'value.format' = 'json');
INSERT INTO totals SELECT window_start, window_end, bidder_id, COUNT(*)
FROM TABLE(CUMULATE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '0.100' SECOND, INTERVAL '1' SECOND))
GROUP BY window_start, window_end, bidder_id;
"""


@pytest.mark.xdist_group("upsert_keys")
def test_ordered_sink_commits_a_shard_while_the_commit_of_another_is_unanswered(kafka, driver, tmp_path):
    commit_lock, has_concurrent_commits = threading.Lock(), threading.Event()

    def hold_commit(api_key, frame, forward):
        if api_key == END_TRANSACTION and b"-complete" not in frame:
            if commit_lock.acquire(blocking=False):
                has_concurrent_commits.wait(2)  # A checkpoint may have rows of only one shard.
                commit_lock.release()
            else:
                has_concurrent_commits.set()
        return forward()

    topic = create_topic(driver)
    servers = get_table_options(kafka, topic, "PROXY")["properties.bootstrap.servers"]
    (tmp_path / "job.sql").write_text(JOB_TEMPLATE.format(servers=servers, topic=topic))
    with run_kafka_proxy(kafka, hold_commit), RunningJob(tmp_path, "--nodes", 3) as job:
        job.wait_until(has_concurrent_commits.is_set, "two concurrent commits")
