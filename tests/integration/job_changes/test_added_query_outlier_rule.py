"""An added query over a single file has no outlier rule, even if the job has read that file with the rule."""

import pytest
from background_process import RunningJob
from known_bugs import mark_known_bug
from lockstep_command import run_lockstep

SOURCE_TEMPLATE = """
CREATE TABLE {0} (milliseconds BIGINT, event_time AS TO_TIMESTAMP_LTZ(milliseconds, 3),
  WATERMARK FOR event_time AS event_time) WITH ('connector' = 'filesystem', 'path' = '{0}.csv', 'format' = 'csv');
"""
QUERY_TEMPLATE = """
CREATE TABLE {0}_counts (first_time BIGINT, row_count BIGINT)
  WITH ('connector' = 'filesystem', 'path' = 'output/{0}_counts', 'format' = 'csv');
INSERT INTO {0}_counts SELECT MIN(milliseconds), COUNT(*)
  FROM TUMBLE(TABLE {0}, DESCRIPTOR(event_time), INTERVAL '10' SECOND) GROUP BY window_start, window_end;
"""


@pytest.mark.parametrize("has_outlier", [False, pytest.param(True, marks=mark_known_bug(400))])
def test_a_query_added_over_one_file_of_a_union_equals_the_reference(has_outlier, tmp_path):
    event_times = [4_000_000_000_000 if has_outlier else 0, *range(1_000_000)]
    (tmp_path / "events.csv").write_text("".join(f"{event_time}\n" for event_time in event_times))
    (tmp_path / "extra_events.csv").write_text("0\n2000000\n")
    sql = SOURCE_TEMPLATE.format("events") + SOURCE_TEMPLATE.format("extra_events")
    sql += "CREATE VIEW all_events AS SELECT * FROM events UNION ALL SELECT * FROM extra_events;"
    sql += QUERY_TEMPLATE.format("all_events")
    (tmp_path / "job.sql").write_text(sql)
    with RunningJob(tmp_path, "--batch-size", 4) as job:
        job.wait_until(lambda: any(tmp_path.glob("output/all_events_counts/part-*")), "the first window")
        job.stop()
    (tmp_path / "job.sql").write_text(sql + QUERY_TEMPLATE.format("events"))
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")
    run_lockstep(tmp_path, "verify", "job.sql")
