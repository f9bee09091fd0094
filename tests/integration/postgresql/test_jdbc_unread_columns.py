"""A value in a column that no query reads does not move its row in a 'jdbc' source with a computed event time."""

import json

import pytest
from kafka_jobs import format_options
from lockstep_command import read_committed_rows, run_lockstep

ROW_COUNT = 1000
JOB_TEMPLATE = """
CREATE TABLE calls (id INT, created_ms BIGINT, extra {extra_type},
  event_time AS TO_TIMESTAMP_LTZ(created_ms, 3), WATERMARK FOR event_time AS event_time - INTERVAL '1' MINUTE)
WITH ({source});
CREATE TABLE counts (window_start TIMESTAMP(3), call_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/counts', 'format' = 'json');
INSERT INTO counts SELECT window_start, COUNT(*)
FROM TABLE(TUMBLE(TABLE calls, DESCRIPTOR(event_time), INTERVAL '5' MINUTE)) GROUP BY window_start, window_end;
"""
# The declared type, the value of each tenth row, and that of the others.
EXTRA_COLUMNS = {
    "control": ("TIMESTAMP(3)", "timestamp '2031-01-01'", "timestamp '2030-01-01'"),
    "infinite_timestamp": ("TIMESTAMP(3)", "timestamp 'infinity'", "timestamp '2030-01-01'"),
    "infinite_date": ("DATE", "date 'infinity'", "date '2030-01-01'"),
    "large_integer": ("INT", "5000000000", "1::bigint"),
    "numeric_nan": ("DECIMAL(10, 2)", "numeric 'NaN'", "1.5"),
}


@pytest.mark.parametrize("case", EXTRA_COLUMNS)
def test_unread_column_makes_no_row_late(tmp_path, database, case):
    extra_type, rare_value, usual_value = EXTRA_COLUMNS[case]
    database.execute_sql(f"""
        CREATE TABLE calls AS SELECT id, 1769900400000 + id * 10000::bigint AS created_ms,
          CASE WHEN id % 10 = 1 THEN {rare_value} ELSE {usual_value} END AS extra
        FROM generate_series(1, {ROW_COUNT}) id""")
    source = format_options(database.get_table_options("calls"))
    (tmp_path / "job.sql").write_text(JOB_TEMPLATE.format(extra_type=extra_type, source=source))
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    run_lockstep(tmp_path, "verify", "job.sql")
    rows = read_committed_rows(tmp_path / "output")["counts"]
    assert sum(json.loads(row)["call_count"] for row in rows) == ROW_COUNT
