"""Several declarations of one PostgreSQL table, in one job or in successive versions of it."""

import pytest
from background_process import RunningJob
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep

CREATE_TOTALS = """CREATE TABLE totals (window_end timestamp, parity bigint, credit bigint, debit bigint,
  PRIMARY KEY (window_end, parity))"""
COLUMNS = "window_end TIMESTAMP(3), parity BIGINT, credit BIGINT, debit BIGINT"
SWAPPED_COLUMNS = "window_end TIMESTAMP(3), parity BIGINT, debit BIGINT, credit BIGINT"
PRIMARY_KEY = ", PRIMARY KEY (window_end, parity) NOT ENFORCED"


def write_job(directory, database, declarations, is_real_time=False):
    """The table with each index in `declarations` gets the rows with that parity."""
    sql = f"""
        CREATE TABLE bid (bidder_id BIGINT, parity AS MOD(bidder_id, 2), event_time TIMESTAMP(3),
          WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
        WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '8', 'duration' = '200 s',
              'real-time' = '{str(is_real_time).lower()}', 'start-time' = '2025-01-01 00:00:00');
        CREATE VIEW totals AS SELECT window_end, parity, COUNT(*) AS credit, -COUNT(*) AS debit
        FROM TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND)
        GROUP BY window_start, window_end, parity;"""
    for parity, columns in enumerate(declarations):
        names = ", ".join(column.split()[0] for column in columns.removesuffix(PRIMARY_KEY).split(","))
        sql += f"""
            CREATE TABLE totals_{parity} ({columns}) WITH ({format_options(database.get_table_options("totals"))});
            INSERT INTO totals_{parity} SELECT {names} FROM totals WHERE parity = {parity};"""
    (directory / "job.sql").write_text(sql)


@pytest.mark.parametrize("first_key", ["", PRIMARY_KEY])
def test_tables_whose_writers_are_on_different_nodes_lose_no_row(tmp_path, database, first_key):
    database.execute_sql(CREATE_TOTALS)
    write_job(tmp_path, database, [COLUMNS + first_key, COLUMNS + PRIMARY_KEY])
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 3, "--parallelism", 1)
    assert database.execute_sql("SELECT count(*) >= 200 FROM totals GROUP BY parity") == ["t", "t"]
    run_lockstep(tmp_path, "verify", "job.sql")


def test_verify_cannot_decide_for_tables_with_different_columns(tmp_path, database):
    database.execute_sql(CREATE_TOTALS)
    write_job(tmp_path, database, [COLUMNS, SWAPPED_COLUMNS])
    run_lockstep(tmp_path, "run", "job.sql")
    report = run_lockstep(tmp_path, "verify", "job.sql", expected_status=1).stdout
    assert "cannot decide: table 'totals_1' has the same destination but other columns" in report
    assert "DIFFERENT" not in report


def test_table_with_a_primary_key_is_verified_by_range(tmp_path, database):
    database.execute_sql(CREATE_TOTALS)
    write_job(tmp_path, database, [COLUMNS + PRIMARY_KEY])
    run_lockstep(tmp_path, "run", "job.sql")
    database.execute_sql("DELETE FROM totals WHERE window_end = '2025-01-01 00:00:30'")
    run_lockstep(tmp_path, "verify", "job.sql", "--from", "2025-01-01 00:01:00")
    report = run_lockstep(tmp_path, "verify", "job.sql", "--until", "2025-01-01 00:01:00", expected_status=1).stdout
    assert "missing    2025-01-01 00:00:30" in report


@pytest.mark.parametrize("edited_columns", [SWAPPED_COLUMNS, COLUMNS + PRIMARY_KEY])
def test_columns_and_key_change_only_after_a_clean_stop(tmp_path, database, edited_columns):
    database.execute_sql(f"{CREATE_TOTALS}; ALTER TABLE totals ADD CONSTRAINT is_empty CHECK (false)")
    write_job(tmp_path, database, [COLUMNS], is_real_time=True)
    run_lockstep(tmp_path, "run", "job.sql", "--checkpoint-interval", "100ms", expected_status=FAILED_STATUS)
    database.execute_sql("ALTER TABLE totals DROP CONSTRAINT is_empty")
    write_job(tmp_path, database, [edited_columns])
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=REFUSED_STATUS)
    assert "may have unpublished output" in result.stderr

    write_job(tmp_path, database, [COLUMNS], is_real_time=True)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    write_job(tmp_path, database, [edited_columns])
    run_lockstep(tmp_path, "run", "job.sql", "--allow-changes")
    assert database.execute_sql("SELECT count(*) >= 200, bool_and(credit > 0 AND debit < 0) FROM totals") == ["t|t"]


def test_columns_can_be_corrected_before_the_first_checkpoint(tmp_path, database):
    database.execute_sql(f"{CREATE_TOTALS}; ALTER TABLE totals DROP debit")
    write_job(tmp_path, database, [COLUMNS])
    assert "has no column 'debit'" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    write_job(tmp_path, database, [COLUMNS.removesuffix(", debit BIGINT")])
    run_lockstep(tmp_path, "run", "job.sql")
    assert database.count_rows("totals") >= 200
