"""Queries for tests of a Kafka job's progress."""

COUNTS = (
    "(SELECT window_start, window_end, k, COUNT(*) AS event_count, SUM(score) AS total_score "
    "FROM TABLE(TUMBLE(TABLE {}, DESCRIPTOR(t), INTERVAL '10' SECOND)) GROUP BY window_start, window_end, k)"
)


def format_join_query(counts):
    return (
        f"SELECT a.window_end, a.k, a.event_count, b.total_score FROM {counts.format('events')} a "
        f"LEFT JOIN {counts.format('others')} b "
        "ON a.k = b.k AND a.window_start = b.window_start AND a.window_end = b.window_end"
    )
