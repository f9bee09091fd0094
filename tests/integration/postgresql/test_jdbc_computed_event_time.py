"""The order of a 'jdbc' source makes no row late if its event time is computed."""

import json

import pytest
from kafka_jobs import format_options
from lockstep_command import read_committed_rows, run_lockstep

ROW_COUNT = 1000
TABLE_SQL = f"""
CREATE TABLE calls AS SELECT id, created_at, CASE WHEN id % 2 = 0 THEN created_at END AS corrected_at, duration,
  created_at - duration * interval '1 s' AS started_at, to_char(created_at, 'DD.MM.YYYY HH24:MI:SS') AS time_text
FROM (SELECT id, timestamp '2026-01-31 23:00' + id * interval '10 s' AS created_at, id * 7919 % 1800 AS duration
      FROM generate_series(1, {ROW_COUNT}) id) rows ORDER BY id"""
JOB_TEMPLATE = """
CREATE TABLE calls (id INT, created_at TIMESTAMP(3), corrected_at TIMESTAMP(3), duration INT, started_at TIMESTAMP(3),
  time_text STRING, event_time AS {expression}, WATERMARK FOR event_time AS event_time - INTERVAL '1' MINUTE)
WITH ({source});
CREATE TABLE counts (window_start TIMESTAMP(3), call_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/counts', 'format' = 'json');
INSERT INTO counts SELECT window_start, COUNT(*)
FROM TABLE(TUMBLE(TABLE calls, DESCRIPTOR(event_time), INTERVAL '5' MINUTE)) GROUP BY window_start, window_end;
"""


@pytest.mark.parametrize(
    "expression",
    [
        "created_at",
        "COALESCE(corrected_at, created_at)",
        "TIMESTAMPADD(SECOND, duration, started_at)",
        "TO_TIMESTAMP(time_text, 'dd.MM.yyyy HH:mm:ss')",
    ],
)
def test_rows_that_are_stored_in_event_time_order_are_all_counted(tmp_path, database, expression):
    database.execute_sql(TABLE_SQL)
    source = format_options(database.get_table_options("calls"))
    (tmp_path / "job.sql").write_text(JOB_TEMPLATE.format(expression=expression, source=source))
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    rows = read_committed_rows(tmp_path / "output")["counts"]
    assert sum(json.loads(row)["call_count"] for row in rows) == ROW_COUNT
