"""A query for tests of when state spills."""


def format_hourly_total(aggregate, rows_query):
    return (
        f"SELECT {aggregate} FROM TABLE(TUMBLE(({rows_query}), DESCRIPTOR(ts), INTERVAL '1' HOUR)) "
        "GROUP BY window_start, window_end"
    )
