"""An ordered sink keeps up with the checkpoints of many nodes."""

import pytest
from cluster_client import get_status, start_cluster, submit_job, wait_for_nodes
from kafka_jobs import create_topic
from known_bugs import mark_known_bug
from server_process import wait_until

NODE_COUNT = 12
START_TIME_MS = 1735689600000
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


@mark_known_bug(310, is_deterministic=False)
@pytest.mark.xdist_group("upsert_keys")
def test_ordered_sink_keeps_up_with_the_checkpoints(kafka, driver, tmp_path):
    def get_progress_ms(field):
        query = get_status(tmp_path, "job").get("queries", [{}])[0]
        return (query.get(field) or START_TIME_MS) - START_TIME_MS

    sql = JOB_TEMPLATE.format(servers=kafka.get_bootstrap_servers(), topic=create_topic(driver))
    (tmp_path / "job.sql").write_text(sql)
    with start_cluster(tmp_path, NODE_COUNT):
        wait_for_nodes(tmp_path, NODE_COUNT)
        submit_job(tmp_path, "job.sql")
        wait_until(lambda: get_progress_ms("watermark") > 15000, "15 s of event time")
        assert get_progress_ms("watermark") - get_progress_ms("complete_watermark") < 3000
