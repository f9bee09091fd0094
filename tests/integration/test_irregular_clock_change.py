"""Around a clock change that makes windows fire out of order, `run` equals the reference."""

import json
from datetime import datetime, timedelta

import pytest
from lockstep_command import read_committed_rows, run_lockstep

JOB = """
SET 'table.local-time-zone' = '{zone}';
CREATE TABLE events (ts TIMESTAMP_LTZ(3), WATERMARK FOR ts AS ts - INTERVAL '2' MINUTE)
  WITH ('connector'='filesystem', 'path'='input', 'format'='json');
CREATE TABLE results (window_end TIMESTAMP(3), row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
CREATE VIEW counts AS SELECT window_time AS ts, COUNT(*) AS row_count
  FROM TABLE({window}) GROUP BY window_start, window_end, window_time;
INSERT INTO results SELECT window_end, SUM(row_count)
  FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '4' MINUTE)) GROUP BY window_start, window_end;
"""
CLOCK_CHANGES = [
    ("Australia/Lord_Howe", datetime(2024, 4, 6, 15)),
    ("Australia/Adelaide", datetime(2024, 10, 5, 16, 30)),
]


@pytest.mark.parametrize(("zone", "change_time"), CLOCK_CHANGES)
@pytest.mark.parametrize("function", ["HOP", "CUMULATE"])
@pytest.mark.parametrize("batch_size", [1, 1000])
def test_cascade_matches_the_reference(tmp_path, zone, change_time, function, batch_size):
    window = f"{function}(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '45' MINUTE)"
    (tmp_path / "job.sql").write_text(JOB.format(zone=zone, window=window))
    (tmp_path / "input").mkdir()
    times = [change_time + timedelta(minutes=minutes) for minutes in range(-100, 100, 7)]
    (tmp_path / "input" / "part-0").write_text("".join(json.dumps({"ts": f"{time}Z"}) + "\n" for time in times))
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory=expected")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism=3", f"--batch-size={batch_size}")
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "expected") != {}
