"""An added query over a single file has no outlier rule, even if the job has read that file with the rule.

As a program, it records the store of release 0.2.0, as recorded_savepoints.py does.
"""

import os
import tarfile
import tempfile
from pathlib import Path

import pytest
from background_process import RunningJob
from lockstep_command import read_committed_rows, run_lockstep
from recorded_upgrades import extract_archive, get_archive_path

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
EVENT_COUNT = 1_000_000
WINDOW_SIZE_MS = 10_000
NEAR_OUTLIER_TIME = 905_000


def write_union_job(directory, first_time):
    for name, event_times in [("events", [first_time, *range(EVENT_COUNT)]), ("extra_events", [0, 2 * EVENT_COUNT])]:
        path = directory / f"{name}.csv"
        path.write_text("".join(f"{event_time}\n" for event_time in event_times))
        os.utime(path, (1, 1))
    sql = SOURCE_TEMPLATE.format("events") + SOURCE_TEMPLATE.format("extra_events")
    sql += "CREATE VIEW all_events AS SELECT * FROM events UNION ALL SELECT * FROM extra_events;"
    (directory / "job.sql").write_text(sql + QUERY_TEMPLATE.format("all_events"))


def run_until_first_window(directory):
    with RunningJob(directory, "--batch-size", 4) as job:
        job.wait_until(lambda: any(directory.glob("output/all_events_counts/part-*")), "the first window")
        job.stop()


def check_added_query(directory, first_time, node_count):
    (directory / "job.sql").write_text((directory / "job.sql").read_text() + QUERY_TEMPLATE.format("events"))
    run_lockstep(directory, "run", "job.sql", "--allow-changes", "--nodes", node_count)
    run_lockstep(directory, "verify", "job.sql")
    if first_time != 0:
        rows = read_committed_rows(directory / "output").get("events_counts", [])
        open_window_starts = range(first_time - first_time % WINDOW_SIZE_MS, EVENT_COUNT, WINDOW_SIZE_MS)
        # The query omits the window of the outlier, which it has not read.
        expected_rows = [(start, WINDOW_SIZE_MS) for start in open_window_starts[1:]]
        assert sorted(tuple(map(int, row.split(b","))) for row in rows) == expected_rows


@pytest.mark.parametrize(("first_time", "node_count"), [(0, 1), (NEAR_OUTLIER_TIME, 2), (4_000_000_000_000, 1)])
def test_a_query_added_over_one_file_of_a_union_equals_the_reference(first_time, node_count, tmp_path):
    write_union_job(tmp_path, first_time)
    run_until_first_window(tmp_path)
    check_added_query(tmp_path, first_time, node_count)


def test_an_outlier_that_the_second_release_has_read_raises_the_watermark(tmp_path):
    extract_archive(tmp_path, "0.2.0", "union-outlier")
    write_union_job(tmp_path, NEAR_OUTLIER_TIME)
    check_added_query(tmp_path, NEAR_OUTLIER_TIME, node_count=1)


def record_archive(directory):
    write_union_job(directory, NEAR_OUTLIER_TIME)
    run_until_first_window(directory)
    with tarfile.open(get_archive_path("0.2.0", "union-outlier"), "x:xz") as archive:
        for name in [".lockstep", "output"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
