"""A job over bids for tests of resource bounds."""

from large_state_jobs import SOURCE

TIME_COLUMNS = "ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts"


def write_bid_job(directory, event_count, query, sink_options="'connector' = 'blackhole'"):
    source = SOURCE.format(scale=event_count / 2e8, key_count=event_count, key_size=10)
    (directory / "job.sql").write_text(f"{source}CREATE TABLE results WITH ({sink_options}) AS {query};\n")
    return directory
