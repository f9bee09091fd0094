"""A change of 'scan.order' in a job that reads one table of files in both orders."""

import collections

from event_jobs import (
    EVENT_COLUMNS,
    FILE_SOURCE,
    UNION_QUERY,
    ObservedJob,
    format_event,
    write_partitions,
    write_two_table_job,
)
from kafka_jobs import format_options
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep

ROW_COUNT = 200_000
OTHER_SOURCE = FILE_SOURCE | {"path": "others"}
APPEND_SOURCE = OTHER_SOURCE | {"scan.order": "append", "scan.order.timestamp-column": "k"}


def write_job(directory, other_options, separate_options=OTHER_SOURCE):
    queries = {
        "copies": "SELECT t, k, CAST(1 AS BIGINT), score FROM all_events",
        "totals": UNION_QUERY.replace("all_events", "archived"),
    }
    path = write_two_table_job(directory, FILE_SOURCE, other_options, queries) / "job.sql"
    archive = f"CREATE TABLE archive ({EVENT_COLUMNS}) WITH ({format_options(APPEND_SOURCE)});"
    view = "CREATE VIEW archived AS SELECT * FROM events UNION ALL SELECT * FROM archive;"
    separate = f"CREATE TABLE separate ({EVENT_COLUMNS}) WITH ({format_options(separate_options)});"
    separate += "CREATE TABLE unused (k BIGINT) WITH ('connector' = 'blackhole');"
    sql = path.read_text().replace("CREATE VIEW", archive + separate + view + "CREATE VIEW")
    path.write_text(sql.replace("INSERT INTO", "INSERT INTO unused SELECT k FROM separate; INSERT INTO", 1))


def test_a_query_cannot_take_the_file_positions_of_another(tmp_path):
    write_partitions(tmp_path / "input", [map(format_event, range(index, ROW_COUNT, 2)) for index in range(2)])
    write_partitions(tmp_path / "others", [[format_event(0, 2**47)]])
    write_job(tmp_path, OTHER_SOURCE)
    with ObservedJob(tmp_path, "--batch-size", 1) as job:
        job.wait_for_input(500)
        job.stop()
    write_job(tmp_path, OTHER_SOURCE, APPEND_SOURCE)
    run_lockstep(tmp_path, "run", "job.sql", "--dry-run")  # No query reads that table together with `events`.
    write_job(tmp_path, APPEND_SOURCE)
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "separate positions in table 'events'" in result.stderr
    write_job(tmp_path, OTHER_SOURCE)
    run_lockstep(tmp_path, "run", "job.sql")
    rows = read_committed_rows(tmp_path / "output")["copies"]
    counts = collections.Counter(rows)
    assert counts.total() == len(counts) == ROW_COUNT + 1


def test_refusal_names_the_option_if_append_order_needs_other_operators(tmp_path):
    """Bug 453."""
    write_partitions(tmp_path / "input", [map(format_event, range(index, ROW_COUNT, 2)) for index in range(2)])
    frame_sums = "SELECT k, SUM(score) OVER (PARTITION BY k ORDER BY t ROWS 2 PRECEDING) AS score, t FROM events"
    queries = {"totals": UNION_QUERY.replace("SUM(score)", "CAST(SUM(CAST(score AS BIGINT)) AS DOUBLE)")}

    def write_over_job(options):
        path = write_two_table_job(tmp_path, options, options, queries) / "job.sql"
        path.write_text(path.read_text().replace("SELECT * FROM events", frame_sums))

    write_over_job(FILE_SOURCE)
    with ObservedJob(tmp_path, "--batch-size", 1) as job:
        job.stop()
    write_over_job(APPEND_SOURCE | {"path": "input"})
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "Resume with the earlier 'scan.order'" in result.stderr
    write_over_job(FILE_SOURCE)
    run_lockstep(tmp_path, "run", "job.sql")
