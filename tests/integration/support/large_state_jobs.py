"""One query for each kind of state. Each holds an entry for every key until the input ends."""

SOURCE = """
CREATE TABLE raw_bid (
  bid_id BIGINT, bidder_id BIGINT, user_id STRING, channel STRING, price DECIMAL(12, 4), fraud_score DOUBLE,
  is_win BOOLEAN, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'vireo-generator', 'scale' = '{scale}', 'partitions' = '16', 'duration' = '100 s',
        'start-time' = '2025-01-01 00:10:00');
CREATE VIEW bid AS
SELECT *, REPEAT(CAST(MOD(bid_id, {key_count}) + 1000000000 AS STRING), {key_size} / 10) AS id FROM raw_bid;
CREATE VIEW first_bid AS SELECT bid_id, id, fraud_score, event_time FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY bid_id ORDER BY event_time) AS position_number FROM bid
) WHERE position_number = 1;
CREATE VIEW last_loss AS SELECT id, fraud_score, event_time FROM bid WHERE NOT is_win
QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY event_time DESC) = 1;
CREATE VIEW hourly AS SELECT * FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR));
"""
BY_ID = "GROUP BY window_start, window_end, id"
SAME_WINDOW = "a.window_start = b.window_start AND a.window_end = b.window_end"
WITHIN_HOUR = "b.event_time BETWEEN a.event_time - INTERVAL '1' HOUR AND a.event_time + INTERVAL '1' HOUR"

# Each query returns a BIGINT and a DOUBLE.
QUERIES = {
    "tumble": f"SELECT COUNT(*), CAST(SUM(price) AS DOUBLE) FROM hourly {BY_ID}",
    "double_sum": f"SELECT MAX(bid_id), SUM(fraud_score) FROM hourly {BY_ID}",
    "hop": "SELECT MAX(bid_id), SUM(fraud_score) "
    f"FROM TABLE(HOP(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR, INTERVAL '2' HOUR)) {BY_ID}",
    "cumulate": "SELECT COUNT(*), MAX(fraud_score) "
    f"FROM TABLE(CUMULATE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR, INTERVAL '2' HOUR)) {BY_ID}",
    "session": "SELECT MAX(bid_id), SUM(fraud_score) "
    f"FROM TABLE(SESSION(TABLE bid PARTITION BY id, DESCRIPTOR(event_time), INTERVAL '1' HOUR)) {BY_ID}",
    "session_rows": "SELECT bid_id, fraud_score "
    "FROM TABLE(SESSION(TABLE bid PARTITION BY id, DESCRIPTOR(event_time), INTERVAL '1' HOUR))",
    "distinct_by_key": "SELECT COUNT(DISTINCT id), SUM(fraud_score) FROM hourly "
    "GROUP BY window_start, window_end, MOD(bid_id, 1000)",
    "distinct_without_key": "SELECT COUNT(DISTINCT id), SUM(fraud_score) FROM hourly GROUP BY window_start, window_end",
    "top_n": "SELECT bid_id, fraud_score FROM (SELECT *, ROW_NUMBER() OVER "
    "(PARTITION BY window_start, window_end, id ORDER BY price DESC) AS position_number FROM hourly) "
    "WHERE position_number <= 2",
    "window_deduplication": "SELECT bid_id, fraud_score FROM (SELECT *, ROW_NUMBER() OVER "
    "(PARTITION BY window_start, window_end, id ORDER BY event_time DESC) AS position_number FROM hourly) "
    "WHERE position_number = 1",
    "deduplication": "SELECT bid_id, fraud_score FROM (SELECT *, ROW_NUMBER() OVER "
    "(PARTITION BY id ORDER BY event_time) AS position_number FROM bid) WHERE position_number = 1",
    "over": "SELECT COUNT(DISTINCT channel) OVER w, SUM(fraud_score) OVER w FROM bid "
    "WINDOW w AS (PARTITION BY id ORDER BY event_time RANGE INTERVAL '1' HOUR PRECEDING)",
    "temporal_join": "SELECT a.bid_id, b.fraud_score FROM bid a LEFT JOIN last_loss "
    "FOR SYSTEM_TIME AS OF a.event_time b ON a.id = b.id",
    "regular_join": "SELECT a.bid_id, b.fraud_score FROM bid a JOIN (SELECT * FROM bid WHERE is_win) b ON a.id = b.id",
    "regular_join_with_ttl": "SELECT /*+ STATE_TTL('a' = '80 s', 'b' = '20 s') */ a.bid_id, b.fraud_score "
    "FROM bid a JOIN (SELECT * FROM bid WHERE is_win) b ON a.id = b.id",
    "window_join": "SELECT a.bid_id, b.fraud_score FROM hourly a JOIN (SELECT * FROM hourly WHERE is_win) b "
    f"ON a.id = b.id AND {SAME_WINDOW}",
}
# The state of these cannot be divided by key.
INDIVISIBLE_QUERIES = {
    "interval_join": "SELECT a.bid_id, b.fraud_score FROM bid a JOIN (SELECT * FROM bid WHERE is_win) b "
    f"ON a.id = b.id AND {WITHIN_HOUR}",
    "interval_join_without_key": "SELECT a.bid_id + CHAR_LENGTH(a.id), b.fraud_score FROM bid a "
    "LEFT JOIN (SELECT * FROM bid WHERE MOD(bid_id, 100) = 7) b ON a.id <> b.id AND "
    "b.event_time BETWEEN a.event_time + INTERVAL '90' SECOND AND a.event_time + INTERVAL '90.01' SECOND",
    "hot_interval_join_key": "SELECT a.bid_id + CHAR_LENGTH(a.id), b.fraud_score FROM bid a "
    "JOIN (SELECT * FROM bid WHERE MOD(bid_id, {event_count} / 2) = 7) b "
    f"ON MOD(a.bid_id, 10) / 9 * a.bid_id = MOD(b.bid_id, 1) AND a.id <> b.id AND {WITHIN_HOUR}",
    "single_interval_join": "SELECT a.bid_id, b.fraud_score "
    "FROM (SELECT * FROM bid UNION ALL SELECT * FROM bid WHERE bid_id = 1) a "
    f"JOIN (SELECT * FROM bid WHERE is_win) b ON a.id = b.id AND {WITHIN_HOUR}",
    "hot_join_key": "SELECT a.bid_id + CHAR_LENGTH(a.id), b.fraud_score FROM hourly a "
    "JOIN (SELECT * FROM hourly WHERE MOD(bid_id, {event_count} / 2) = 7) b "
    f"ON MOD(a.bid_id, 10) / 9 * a.bid_id = MOD(b.bid_id, 1) AND a.id <> b.id AND {SAME_WINDOW}",
    "hot_session": "SELECT COUNT(DISTINCT id), SUM(fraud_score) FROM TABLE(SESSION(TABLE bid PARTITION BY is_win, "
    "DESCRIPTOR(event_time), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, is_win",
    "distinct_list": "SELECT CHAR_LENGTH(LISTAGG(DISTINCT id)), SUM(DISTINCT fraud_score) FROM hourly "
    "GROUP BY window_start, window_end",
    "distinct_sum": "SELECT SUM(DISTINCT bid_id), SUM(DISTINCT bid_id * fraud_score) FROM hourly "
    "GROUP BY window_start, window_end",
    "session_chain": "SELECT MAX(bid_id), SUM(fraud_score) FROM TABLE(SESSION(TABLE first_bid PARTITION BY id, "
    f"DESCRIPTOR(event_time), INTERVAL '1' HOUR)) {BY_ID}",
    "list_aggregate": "SELECT HASH_CODE(LISTAGG(id)), SUM(fraud_score) FROM hourly GROUP BY window_start, window_end",
}


def format_large_state_job(name: str, event_count: int, key_size: int) -> str:
    """A key has `key_size` bytes and one or two events, mostly."""
    return (
        SOURCE.format(scale=event_count / 2e8, key_count=event_count * 3 // 4 + 1, key_size=key_size)
        + "CREATE TABLE results (number BIGINT, score DOUBLE) "
        + "WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'csv');\n"
        + f"INSERT INTO results {(QUERIES | INDIVISIBLE_QUERIES)[name].format(event_count=event_count)};\n"
    )
