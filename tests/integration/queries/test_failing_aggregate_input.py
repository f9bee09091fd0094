"""`lockstep.skip.failing-results` gets past a stored row that fails inside an aggregate, and keeps the state."""

import json

import pytest
from event_jobs import read_audit
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep

SKIP_SETTING = "SET 'lockstep.skip.failing-results' = 'true';"
FIRST_ROWS = "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY {}) AS r FROM events) WHERE r = 1"
VIEWS = {
    "deduplication_by_time": FIRST_ROWS.format("ts"),
    "deduplication_by_arrival": FIRST_ROWS.format("PROCTIME()"),
    "interval_join": """SELECT a.* FROM events a JOIN events b
        ON a.id = b.id AND a.ts BETWEEN b.ts - INTERVAL '1' SECOND AND b.ts + INTERVAL '1' SECOND""",
}
WINDOWS = {
    "TUMBLE": "TUMBLE(TABLE derived, DESCRIPTOR(ts), INTERVAL '1' MINUTE)",
    "HOP": "HOP(TABLE derived, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '1' MINUTE)",
    "SESSION": "SESSION(TABLE derived, DESCRIPTOR(ts), INTERVAL '1' MINUTE)",
}


def write_job(directory, records, view, queries):
    (directory / "events.json").write_text("".join(json.dumps(record) + "\n" for record in records))
    sql = f"""CREATE TABLE events (id INT, qty INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'events.json', 'format' = 'json');
        CREATE VIEW derived AS {view};"""
    for name, query in queries.items():
        sql += f"""CREATE TABLE {name} (total BIGINT)
            WITH ('connector' = 'filesystem', 'path' = 'output/{name}', 'format' = 'csv');
            INSERT INTO {name} {query};"""
    (directory / "job.sql").write_text(sql)


def fail_and_resume(directory, operators, expected_error):
    """Returns the rows, which are also the reference's, and the job's one skipped result."""
    error = run_lockstep(directory, "run", "job.sql", "--operators", operators, expected_status=FAILED_STATUS).stderr
    assert expected_error in error
    (directory / "job.sql").write_text(SKIP_SETTING + (directory / "job.sql").read_text())
    run_lockstep(directory, "run", "job.sql", "--operators", operators, "--parallelism", 3)
    run_lockstep(directory, "verify", "job.sql")
    (entry,) = [entry for entry in read_audit(directory, "--records") if entry["kind"] == "skipped_result"]
    return read_committed_rows(directory / "output"), entry


@pytest.mark.parametrize(
    ("window", "operators"), [*((window, "native") for window in WINDOWS), ("TUMBLE", "reference")]
)
@pytest.mark.parametrize("view", VIEWS)
def test_a_result_without_an_event_time_is_skipped(view, window, operators, tmp_path):
    """The filter rejects the second such row, so only the first is listed."""
    records = [{"id": 1, "qty": 100}, {"id": 2, "qty": -1}]
    records += [{"id": 3 + second, "qty": 5, "ts": f"2024-01-01 00:00:0{second}"} for second in range(4)]
    query = f"SELECT SUM(qty) FROM {WINDOWS[window]} WHERE qty > 0 GROUP BY window_start, window_end"
    write_job(tmp_path, records, VIEWS[view], {"totals": query})
    rows, entry = fail_and_resume(tmp_path, operators, "event time of a row in a window aggregate is NULL")
    assert rows == {"totals": [b"20"]}
    assert 100 in entry["values"]


@pytest.mark.parametrize("operators", ["native", "reference"])
def test_a_result_that_fails_a_check_of_the_planner_is_kept_and_listed(operators, tmp_path):
    """The sum of the greater key wraps to -2 ** 33. The other query must not lose that group."""
    records = [{"id": 1, "qty": qty, "ts": "2024-01-01 00:00:00"} for qty in (1, 1, 2**31 - 1, 2**31 - 1)]
    view = """SELECT AVG(wide_key) AS average, COUNT(*) AS row_count, window_start, window_end FROM (
          SELECT qty * 4294967296 AS wide_key, window_start, window_end
          FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
        GROUP BY wide_key, window_start, window_end HAVING COUNT(*) > 1"""
    groups = "FROM derived GROUP BY window_start, window_end"
    queries = {"totals": f"SELECT MIN(average) {groups}", "counts": f"SELECT SUM(row_count) {groups}"}
    write_job(tmp_path, records, view, queries)
    rows, entry = fail_and_resume(tmp_path, operators, "AVG of a grouping key")
    assert rows == {"totals": [str(-(2**32)).encode()], "counts": [b"4"]}
    assert entry["reason"].startswith("not dropped")
