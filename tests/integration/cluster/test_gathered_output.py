"""The count of a file sink's files follows its volume, not the count of nodes."""

import pytest
from cluster_client import start_cluster, wait_for_nodes
from lockstep_command import run_lockstep

NODE_COUNT = 6


@pytest.mark.parametrize("format_name", ["json", "parquet"])
def test_only_large_outputs_have_a_file_for_each_node(tmp_path, format_name):
    tables = "".join(
        f"""CREATE TABLE {name} (user_id STRING, bid_count BIGINT)
        WITH ('connector' = 'filesystem', 'path' = 'output/{name}', 'format' = '{format_name}');"""
        for name in ("small_rows", "large_rows")
    )
    source = """FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
        GROUP BY window_start, window_end, user_id"""
    (tmp_path / "job.sql").write_text(f"""
CREATE TABLE bid (user_id STRING, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.001', 'partitions' = '8', 'duration' = '1 s',
      'start-time' = '2025-01-01 00:30:00');
{tables}
EXECUTE STATEMENT SET BEGIN
INSERT INTO small_rows SELECT user_id, COUNT(*) {source};
INSERT INTO large_rows SELECT REPEAT(user_id, 500), COUNT(*) {source};
END;""")
    with start_cluster(tmp_path, NODE_COUNT):
        wait_for_nodes(tmp_path, NODE_COUNT)
        run_lockstep(tmp_path, "submit", "job.sql", "--checkpoint-interval", "1h", "--wait")
    assert len(list(tmp_path.glob("output/small_rows/part-*"))) == 1
    assert len(list(tmp_path.glob("output/large_rows/part-*"))) == NODE_COUNT
    run_lockstep(tmp_path, "verify", "job.sql")
