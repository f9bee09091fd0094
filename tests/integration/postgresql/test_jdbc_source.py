"""A 'jdbc' source reads its table once, and every replay sees those rows."""

import re

import pytest
from background_process import RunningJob
from cluster_client import get_status, start_cluster, submit_job, wait_for_nodes
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from postgres_jobs import prepare_database_case, write_copy_job
from postgres_server import PASSWORD
from store_contents import read_store_bytes

FILE_SINK = {"connector": "filesystem", "path": "output/invoices", "format": "csv"}
JOIN_TEMPLATE = """
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3), tier AS MOD(bidder_id, 2),
  WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '8', 'duration' = '100 s',
      'real-time' = '{is_real_time}', 'start-time' = '2025-01-01 00:00:00');
CREATE TABLE rates ({columns}, valid_from TIMESTAMP(3), WATERMARK FOR valid_from AS valid_from,
  PRIMARY KEY (tier) NOT ENFORCED) WITH ({source});
CREATE TABLE invoices (event_time TIMESTAMP(3), rate INT) WITH ({sink});
INSERT INTO invoices SELECT event_time, rate
FROM bid JOIN rates FOR SYSTEM_TIME AS OF event_time ON CAST(bid.tier AS BIGINT) = rates.tier;
"""


def write_join_job(directory, database, is_real_time, columns="tier BIGINT, rate INT"):
    options = {"source": format_options(database.get_table_options("rates")), "sink": format_options(FILE_SINK)}
    sql = JOIN_TEMPLATE.format(is_real_time=str(is_real_time).lower(), columns=columns, **options)
    (directory / "job.sql").write_text(sql)


@pytest.mark.parametrize("command", [["reference"], ["run", "--parallelism", 2]])
def test_rows_equal_those_that_flink_read(tmp_path, database, command):
    prepare_database_case("jdbc_source", tmp_path, database)
    run_lockstep(tmp_path, *command, "job.sql")
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "expected")


def test_resume_savepoint_and_replay_see_the_rows_of_the_first_start(tmp_path, database):
    database.execute_sql(
        "CREATE TABLE rates AS SELECT rate % 2 AS tier, rate, timestamp '2025-01-01' + rate * interval '1 s' "
        "AS valid_from FROM generate_series(90, -9, -1) rate"
    )
    write_join_job(tmp_path, database, is_real_time=False)
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    expected_rows = read_committed_rows(tmp_path / "expected")
    assert len({row.split(b",")[1] for row in expected_rows["invoices"]}) > 90

    write_join_job(tmp_path, database, is_real_time=True)
    with RunningJob(tmp_path, "--nodes", 2) as job:
        job.wait_for_checkpoints(3)
    database.execute_sql("DROP TABLE rates")
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(3)
        job.stop()
    run_lockstep(tmp_path, "savepoint", "create", "saved")
    (snapshot_path,) = tmp_path.glob(".lockstep/snapshots/*/[0-9]*")
    snapshot_path.write_bytes(snapshot_path.read_bytes()[:-1])
    assert "is damaged" in run_lockstep(tmp_path, "verify", "job.sql", expected_status=FAILED_STATUS).stderr

    write_join_job(tmp_path, database, is_real_time=False, columns="tier BIGINT, rate INT, note STRING")
    result = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=FAILED_STATUS)
    assert "with other columns" in result.stderr
    write_join_job(tmp_path, database, is_real_time=False)
    run_lockstep(tmp_path, "run", "job.sql", "--store", "restored", "--from-savepoint", "saved", "--parallelism", 2)
    assert read_committed_rows(tmp_path / "output") == expected_rows
    run_lockstep(tmp_path, "verify", "job.sql", "--store", "restored")
    run_lockstep(tmp_path, "diff", "job.sql", "expected", "--store", "restored", "--all-windows")
    run_lockstep(tmp_path, "reference", "job.sql", "--store", "restored", "--output-directory", "replayed")
    assert read_committed_rows(tmp_path / "replayed") == expected_rows


def test_copies_of_a_failed_start_and_of_a_replaced_table_are_deleted(tmp_path, database):
    def write_sql(table_name):
        (tmp_path / "job.sql").write_text(f"""
            CREATE TABLE {table_name} (id INT) WITH ({format_options(database.get_table_options(table_name))});
            CREATE TABLE {table_name}_copy WITH ({format_options(FILE_SINK | {"path": table_name})})
            AS SELECT * FROM {table_name};
            CREATE TABLE ticks (id INT) WITH ('connector' = 'datagen', 'rows-per-second' = '99');
            CREATE TABLE discarded WITH ('connector' = 'blackhole') AS SELECT * FROM ticks;""")

    def list_snapshots():
        return set(tmp_path.glob(".lockstep/snapshots/*/[0-9]*"))

    database.execute_sql("CREATE TABLE charges (id, amount) AS VALUES (5000000000, 1)")
    write_sql("charges")
    run_lockstep(tmp_path, "run", "job.sql", "--checkpoint-interval", "1h", expected_status=FAILED_STATUS)
    database.execute_sql("UPDATE charges SET id = 1; CREATE TABLE refunds (id, amount) AS VALUES (2, 1)")
    for table_name in ("charges", "refunds"):
        (old_path,) = list_snapshots()
        write_sql(table_name)
        with RunningJob(tmp_path, "--allow-changes") as job:
            job.wait_until(lambda path=old_path: not path.exists(), "the deletion of the earlier copy")
            job.stop()
        assert len(list_snapshots()) == 1
    run_lockstep(tmp_path, "savepoint", "create", "saved")


def test_cluster_copies_a_table_of_several_objects_and_stores_no_password(tmp_path, database):
    database.execute_sql(
        "CREATE TABLE charges AS SELECT id, repeat(md5(id::text), 8) AS note FROM generate_series(0, 40001) id;"
        "CREATE TABLE invoices (LIKE charges)"
    )
    bounds = {"column": "id", "num": 4, "lower-bound": 1, "upper-bound": 40000}
    source = database.get_table_options("charges") | {f"scan.partition.{key}": value for key, value in bounds.items()}
    sink = database.get_table_options("invoices")
    with start_cluster(tmp_path, 2) as cluster:
        wait_for_nodes(tmp_path, 2)
        write_copy_job(tmp_path, source | {"password": PASSWORD}, sink, "id INT, note STRING")
        assert "holds a secret" in submit_job(tmp_path, "job.sql", expected_status=REFUSED_STATUS).stderr
        write_copy_job(tmp_path, source, sink, "id INT, note STRING")
        submit_job(tmp_path, "job.sql")
        cluster.wait_until(lambda: get_status(tmp_path, "job")["state"] == "finished", "the end of the job")
    database.execute_sql("DELETE FROM charges WHERE id IN (0, 40001)")
    assert database.dump_table("invoices") == database.dump_table("charges")
    assert PASSWORD.encode() not in read_store_bytes(tmp_path)
    database.execute_sql("TRUNCATE charges")
    run_lockstep(tmp_path, "verify", "job.sql")


def test_value_outside_its_declared_type_can_be_skipped_and_is_audited(tmp_path, database):
    database.execute_sql("CREATE TABLE charges (id, amount) AS VALUES (1::bigint, 2.5), (5000000000, 1)")
    source = database.get_table_options("charges")
    write_copy_job(tmp_path, source, FILE_SINK)
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert "table 'charges', partition 0, offset 1" in error
    assert "column 'id': '5000000000' is not a valid INT" in error
    write_copy_job(tmp_path, source | {"scan.skip.records": "snapshot:1"}, FILE_SINK)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_committed_rows(tmp_path / "output") == {"invoices": [b"1,2.5"]}
    assert "5000000000" in run_lockstep(tmp_path, "audit", "job.sql", "--records").stdout
    run_lockstep(tmp_path, "verify", "job.sql")


def test_number_that_exceeds_its_decimal_is_null_and_audited(tmp_path, database):
    database.execute_sql("CREATE TABLE charges (id, amount) AS VALUES (1, 999999.994), (2, 999999.995)")
    write_copy_job(tmp_path, database.get_table_options("charges"), FILE_SINK)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_committed_rows(tmp_path / "output") == {"invoices": [b"1,999999.99", b"2,"]}
    (record,) = run_lockstep(tmp_path, "audit", "job.sql", "--records").stdout.splitlines()
    assert "column 'amount': '999999.995' is not a valid DECIMAL(8, 2)" in record
    run_lockstep(tmp_path, "verify", "job.sql")


def test_suggested_skip_entry_names_its_row_after_the_table_has_changed(tmp_path, database):
    database.execute_sql("CREATE TABLE charges (id, amount) AS VALUES (6000000000, 1), (1, 1), (5000000000, 1), (2, 1)")
    source = database.get_table_options("charges")
    write_copy_job(tmp_path, source, FILE_SINK)
    arguments = ["run", "job.sql", "--checkpoint-interval", "1h"]
    run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS)
    database.execute_sql("DELETE FROM charges WHERE id = 6000000000")
    error = run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr
    database.execute_sql("UPDATE charges SET amount = 1 WHERE id = 1")  # This moves the row to the end.
    entry = re.search(r"add '(snapshot:[^']+)'", error)[1]
    write_copy_job(tmp_path, source | {"scan.skip.records": entry}, FILE_SINK)
    run_lockstep(tmp_path, *arguments)
    assert read_committed_rows(tmp_path / "output") == {"invoices": [b"1,1", b"2,1"]}
    run_lockstep(tmp_path, "verify", "job.sql")
    result = run_lockstep(
        tmp_path, "reference", "job.sql", "--output-directory", "copied_again", expected_status=FAILED_STATUS
    )
    assert "names another row in this copy" in result.stderr
