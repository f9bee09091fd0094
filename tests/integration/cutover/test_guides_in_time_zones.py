"""The steps of the guides for a job outside UTC, and across a clock change."""

import datetime
import json
import re
import subprocess

import pytest
from event_jobs import ObservedJob
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, read_file_rows, run_job
from lockstep_command import PROJECT_ROOT, REFUSED_STATUS, run_lockstep

ZONE = "America/New_York"
MINUTE_MS = 60_000
BID_COLUMNS = "ms BIGINT, t AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR t AS t"


def parse_time_ms(text):
    return int(datetime.datetime.fromisoformat(text).timestamp()) * 1000


def produce_bids(driver, topic, times_ms):
    driver.produce(topic, [Message(json.dumps({"ms": ms}), timestamp=ms) for ms in times_ms])


def write_count_job(directory, source, settings=""):
    directory.mkdir(exist_ok=True)
    (directory / "job.sql").write_text(f"""SET 'table.local-time-zone' = '{ZONE}'; {settings}
CREATE TABLE bid ({BID_COLUMNS}) WITH ({format_options(source)});
CREATE TABLE results WITH ({format_options(FILE_SINK)}) AS SELECT window_end, COUNT(*) AS bid_count
FROM TUMBLE(TABLE bid, DESCRIPTOR(t), INTERVAL '1' MINUTE) GROUP BY window_start, window_end;""")
    return directory


def read_from_guide(page, pattern):
    return re.search(pattern, (PROJECT_ROOT / "docs" / page).read_text(), re.DOTALL)[0]


def run_shell(script):
    return subprocess.check_output(["bash", "-euc", script], text=True).strip()


def wait_for_marker(job, watermark):
    def is_complete(status):
        return (status["queries"][0].get("complete_watermark") or 0) >= watermark

    job.wait_for_status(is_complete, f"the marker {watermark}")


@pytest.mark.parametrize(
    "start_time",
    ["2026-11-01T00:00-04:00", "2026-11-01T01:00-04:00", "2026-03-08T00:00-05:00", "2026-07-01T00:00-04:00"],
)
def test_a_new_job_at_the_marker_emits_all_other_windows(start_time, kafka, driver, tmp_path):
    topic = create_topic(driver)
    times_ms = [parse_time_ms(start_time) + minute * MINUTE_MS for minute in range(240)]
    produce_bids(driver, topic, times_ms[:116])
    with ObservedJob(write_count_job(tmp_path / "old", get_table_options(kafka, topic))) as job:
        wait_for_marker(job, times_ms[115])
    produce_bids(driver, topic, times_ms[116:])

    function = read_from_guide("lost-store.md", r"get_boundary\(\) \{.*?\n\}")
    boundary = run_shell(f"{function}\nget_boundary {ZONE} {times_ms[115]}")
    source = get_table_options(kafka, topic) | {"scan.bounded.mode": "latest-offset"}
    run_job(write_count_job(tmp_path / "new", source, f"SET 'lockstep.window-end.after' = '{boundary}';"))
    rows = [row for row in read_file_rows(tmp_path / "old") if row["window_end"] <= boundary]
    assert sum(row["bid_count"] for row in rows + read_file_rows(tmp_path / "new")) == len(times_ms)


def test_the_status_of_a_rollback_has_the_time_that_the_guide_computes(kafka, driver, tmp_path):
    topic = create_topic(driver)
    boundary_ms = parse_time_ms("2027-01-06T15:00-05:00")
    produce_bids(driver, topic, [boundary_ms - MINUTE_MS, boundary_ms])
    with ObservedJob(write_count_job(tmp_path, get_table_options(kafka, topic))) as job:
        wait_for_marker(job, boundary_ms)
        heading, row = run_lockstep(tmp_path, "status", "job").stdout.splitlines()[-2:]
    utc_boundary = run_shell(read_from_guide("migration.md", r"date -ud 'TZ=[^\n]*"))
    assert row[heading.index("COMPLETE THROUGH (UTC)") :] == f"{utc_boundary}.000"
    assert [row["window_end"] for row in read_file_rows(tmp_path)] == ["2027-01-06 15:00:00"]


def test_a_correction_that_starts_after_the_version_of_a_rate_is_refused(kafka, driver, tmp_path):
    start_ms = parse_time_ms("2027-01-06T15:00-05:00")
    sql = f"SET 'table.local-time-zone' = '{ZONE}'; SET 'lockstep.window-end.after' = '2027-01-06 15:00:00';"
    for name, times_ms in {"bid": [start_ms + 1], "rate": [start_ms - 600 * MINUTE_MS, start_ms + 2]}.items():
        topic = create_topic(driver)
        produce_bids(driver, topic, times_ms)
        start = {"scan.startup.mode": "timestamp", "scan.startup.timestamp-millis": start_ms}
        options = get_table_options(kafka, topic) | start | {"scan.bounded.mode": "latest-offset"}
        sql += f"CREATE TABLE {name} (k AS ms / 1000000000000, {BID_COLUMNS}) WITH ({format_options(options)});"
    (tmp_path / "job.sql").write_text(f"""{sql}
CREATE VIEW version AS SELECT k, ms, t FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY t DESC) AS row_index FROM rate) WHERE row_index = 1;
CREATE VIEW rated AS SELECT b.t, r.ms FROM bid b JOIN version FOR SYSTEM_TIME AS OF b.t r ON b.k = r.k;
CREATE TABLE results WITH ({format_options(FILE_SINK)}) AS SELECT window_end, SUM(ms) AS total
FROM TUMBLE(TABLE rated, DESCRIPTOR(t), INTERVAL '1' MINUTE) GROUP BY window_start, window_end;""")
    result = run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "out", expected_status=REFUSED_STATUS)
    assert "scan.history.horizon" in result.stderr and "rate" in result.stderr
