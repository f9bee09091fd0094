"""A 'jdbc' source sorts its rows by an event time that is computed from a column without an order."""

from kafka_jobs import read_file_ids, run_job, write_job

COLUMNS = "payload STRING, ts AS TO_TIMESTAMP(JSON_VALUE(payload, '$.time')), WATERMARK FOR ts AS ts"
QUERY = """SELECT CAST(COUNT(*) AS INT) FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE)
    GROUP BY window_start, window_end"""


def test_event_time_comes_from_a_json_column(tmp_path, database):
    database.execute_sql("""CREATE TABLE charges AS
        SELECT json_build_object('id', id, 'time', (timestamp '2024-01-01 01:00' - id * interval '10 s')::text) payload
        FROM generate_series(1, 18) id""")
    run_job(write_job(tmp_path, database.get_table_options("charges"), source_columns=COLUMNS, query=QUERY))
    assert read_file_ids(tmp_path) == [6, 6, 6]
