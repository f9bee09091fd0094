"""An operator who follows the advice of a command or of the changelog neither loses nor repeats records."""

import csv
import subprocess

import pytest
from kafka_jobs import BOUNDED, run_job
from lockstep_command import REFUSED_STATUS, run_lockstep
from reconcile_jobs import write_session_job
from recorded_map_casts import get_archive_path
from recorded_map_casts import write_job as write_map_job
from tumble_jobs import EventTopic

pytestmark = pytest.mark.xdist_group("operator_advice")

DIFFERENT_STATUS = 1
WATERMARK_ORDER = {"scan.order": "watermark"}
SEPARATE_ROWS = ['"2024-01-01 00:08:40","2024-01-01 00:09:20",a,3', '"2024-01-01 00:09:15","2024-01-01 00:09:45",a,1']
MERGED_ROWS = ['"2024-01-01 00:08:40","2024-01-01 00:09:45",a,4']


@pytest.mark.parametrize("flink_rows", [SEPARATE_ROWS, MERGED_ROWS])
def test_discarding_a_printed_row_of_flink_loses_no_record(flink_rows, kafka, driver, tmp_path):
    """The job's sessions of key "a" have the seconds 520 to 530, and 555 and 580. Flink's idle timeout splits off 580.

    If partition 1 lags, Flink also merges second 555 into the first session.
    """
    topic = EventTopic(kafka, driver, partition_count=2)
    for key, seconds in [("a", [520, 525, 530]), ("b", [562]), ("a", [555, 580]), ("last", [1200])]:
        topic.produce_seconds(seconds, k=key)
    topic.produce_seconds([590, 1200], partition=1, k="c")
    write_session_job(tmp_path, topic.declare_table(options=BOUNDED | WATERMARK_ORDER), "after")
    other_row = '"2024-01-01 00:09:22","2024-01-01 00:09:52",b,1'
    (tmp_path / "flink/sessions/part-0").write_text("".join(f"{row}\n" for row in [*flink_rows, other_row]))
    run_job(tmp_path)
    arguments = [
        "reconcile",
        "job.sql",
        "flink",
        "--flink-until",
        "2024-01-01 00:10:00",
        "--publish",
        "--trust-flink-files",
    ]
    report = run_lockstep(tmp_path, *arguments, expected_status=DIFFERENT_STATUS).stdout
    rows = [row for row in flink_rows if f"discard Flink's row {row}" not in report]
    rows += [row for path in tmp_path.glob("sessions/part-*") for row in path.read_text().splitlines()]
    assert sum(int(count) for _, _, key, count in csv.reader(rows) if key == "a") == 5, report


def test_the_remedy_for_cast_map_keys_names_the_start_of_the_new_job(tmp_path):
    """At `group-offsets`, the new job would start at the earlier release's commit, which is after the boundary."""
    subprocess.run(["tar", "--extract", "--file", get_archive_path("cast-map-key")], cwd=tmp_path, check=True)
    write_map_job(tmp_path, "cast-map-key")
    assert "scan.startup" in run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
