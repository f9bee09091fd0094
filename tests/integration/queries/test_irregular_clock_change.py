"""Around a clock change that makes windows fire out of order, `run` equals the reference or stops clearly."""

import json
from datetime import datetime, timedelta
from random import Random
from zoneinfo import ZoneInfo

import pytest
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep

JOB = """
SET 'table.local-time-zone' = '{zone}';
CREATE TABLE events (ts TIMESTAMP_LTZ(3), WATERMARK FOR ts AS ts - INTERVAL '2' MINUTE)
  WITH ('connector'='filesystem', 'path'='input', 'format'='json');
CREATE TABLE results (window_end TIMESTAMP(3), row_count BIGINT)
  WITH ('connector'='filesystem', 'path'='output/results', 'format'='json');
CREATE VIEW windows AS SELECT * FROM TABLE({window});
CREATE VIEW counts AS SELECT window_time AS ts, COUNT(*) AS row_count
  FROM TABLE({window}) GROUP BY window_start, window_end, window_time;
INSERT INTO results {query};
"""
RANK_QUERY = """SELECT window_end, row_number_value FROM (SELECT *,
  ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY {sort_key}) AS row_number_value FROM windows)
  WHERE row_number_value <= {last_rank}"""
QUERIES = {
    "count": "SELECT window_end, COUNT(*) FROM windows GROUP BY window_start, window_end",
    "cascade": """SELECT window_end, SUM(row_count)
      FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(ts), INTERVAL '4' MINUTE)) GROUP BY window_start, window_end""",
    "top_n": RANK_QUERY.format(sort_key="ts DESC", last_rank=2),
    "deduplication": RANK_QUERY.format(sort_key="ts", last_rank=1),
    "join": """SELECT a.window_end, CAST(1 AS BIGINT) FROM windows a JOIN windows b
      ON a.window_start = b.window_start AND a.window_end = b.window_end""",
}
TUMBLE = "TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' MINUTE)"
YEARLY_CHANGES = [
    ("Australia/Lord_Howe", datetime(2024, 4, 6, 15)),
    ("Australia/Adelaide", datetime(2024, 10, 5, 16, 30)),
]
PAST_CHANGE = ("America/Sao_Paulo", datetime(2018, 11, 4, 3))


def write_case(directory, zone, center_time, window, query_name):
    (directory / "job.sql").write_text(JOB.format(zone=zone, window=window, query=QUERIES[query_name]))
    (directory / "input").mkdir()
    times = [center_time + timedelta(minutes=minutes) for minutes in range(-100, 100, 7)]
    (directory / "input" / "part-0").write_text("".join(json.dumps({"ts": f"{time}Z"}) + "\n" for time in times))


def assert_run_matches_reference(directory, *options):
    run_lockstep(directory, "reference", "job.sql", "--output-directory=expected")
    run_lockstep(directory, "run", "job.sql", "--parallelism=3", *options)
    assert read_committed_rows(directory / "output") == read_committed_rows(directory / "expected") != {}


@pytest.mark.parametrize(("zone", "change_time"), YEARLY_CHANGES)
@pytest.mark.parametrize("query_name", QUERIES)
@pytest.mark.parametrize("batch_size", [1, 1000])
def test_yearly_change_matches_the_reference(tmp_path, zone, change_time, query_name, batch_size):
    write_case(tmp_path, zone, change_time, TUMBLE, query_name)
    assert_run_matches_reference(tmp_path, f"--batch-size={batch_size}")


@pytest.mark.parametrize(("zone", "change_time"), YEARLY_CHANGES)
@pytest.mark.parametrize(
    "window",
    [
        "HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '45' MINUTE)",
        "CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '45' MINUTE)",
        "SESSION(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE)",
    ],
)
def test_yearly_change_refuses_merged_windows(tmp_path, zone, change_time, window):
    write_case(tmp_path, zone, change_time, window, "cascade")
    result = run_lockstep(tmp_path, "run", "job.sql", expected_status=REFUSED_STATUS)
    assert f"yearly clock changes of time zone '{zone}'" in result.stderr


@pytest.mark.parametrize("query_name", QUERIES)
def test_window_that_ends_in_a_past_gap_fails_native_operators(tmp_path, query_name):
    write_case(tmp_path, *PAST_CHANGE, TUMBLE.replace("'10'", "'11'"), query_name)
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert "time zone 'America/Sao_Paulo'" in error
    assert "--operators reference" in error


@pytest.mark.parametrize(("zone", "change_time"), [PAST_CHANGE, ("America/Mexico_City", datetime(2022, 4, 3, 8))])
@pytest.mark.parametrize("query_name", QUERIES)
@pytest.mark.parametrize("batch_size", [1, 1000])
def test_tumble_across_a_past_gap_matches_the_reference(tmp_path, zone, change_time, query_name, batch_size):
    write_case(tmp_path, zone, change_time, TUMBLE, query_name)
    random = Random(1)
    minutes = [minute - random.choice([0, 0, 5, 15, 70]) for minute in range(-100, 100)]
    lines = [json.dumps({"ts": f"{change_time + timedelta(minutes=minute)}Z"}) + "\n" for minute in minutes]
    (tmp_path / "input" / "part-1").write_text("".join(lines))
    assert_run_matches_reference(tmp_path, f"--batch-size={batch_size}")


@pytest.mark.parametrize(("zone", "change_time"), [("Africa/Casablanca", datetime(2026, 3, 22, 2)), PAST_CHANGE])
@pytest.mark.parametrize("function", ["HOP", "CUMULATE"])
@pytest.mark.parametrize("command", [["run"], ["run", "--operators=reference"], ["reference"]])
def test_merged_windows_with_one_fire_time_stop_the_job(tmp_path, zone, change_time, function, command):
    """The steps that end at both ends of the gap fire together, and Flink can emit the second twice."""
    window = f"{function}(TABLE events, DESCRIPTOR(ts), INTERVAL '1' HOUR, INTERVAL '6' HOUR)"
    write_case(tmp_path, zone, change_time, window, "count")
    # Whether Casablanca has future changes depends on the version of the time zone database.
    offsets = {ZoneInfo(zone).utcoffset(datetime(2037, 1, 1) + timedelta(days=day)) for day in range(365)}
    expected_status = REFUSED_STATUS if len(offsets) > 1 else FAILED_STATUS
    assert f"time zone '{zone}'" in run_lockstep(tmp_path, *command, "job.sql", expected_status=expected_status).stderr
    assert not any(read_committed_rows(tmp_path / "output").values())


@pytest.mark.parametrize("query_name", QUERIES)
def test_past_change_runs_on_reference_operators(tmp_path, query_name):
    write_case(tmp_path, *PAST_CHANGE, TUMBLE, query_name)
    assert_run_matches_reference(tmp_path, "--operators=reference")


@pytest.mark.parametrize("query_name", QUERIES)
def test_native_operators_run_hours_after_a_past_change(tmp_path, query_name):
    zone, change_time = PAST_CHANGE
    write_case(tmp_path, zone, change_time + timedelta(hours=8), TUMBLE, query_name)
    assert_run_matches_reference(tmp_path)


@pytest.mark.parametrize(
    "window",
    [
        "HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '45' MINUTE)",
        "CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE, INTERVAL '45' MINUTE)",
        "SESSION(TABLE events, DESCRIPTOR(ts), INTERVAL '5' MINUTE)",
    ],
)
def test_windows_that_end_in_a_regular_gap_are_open_until_the_change(tmp_path, window):
    """The first row sets the watermark to the last millisecond before the change."""
    write_case(tmp_path, "America/Los_Angeles", datetime(2024, 3, 10, 10), window, "count")
    times = ["10:01:59.999", "09:59:00", "10:02:30", *["10:02:31"] * 50]
    (tmp_path / "input" / "part-0").write_text("".join(f'{{"ts":"2024-03-10 {time}Z"}}\n' for time in times))
    assert_run_matches_reference(tmp_path, "--batch-size=1")
