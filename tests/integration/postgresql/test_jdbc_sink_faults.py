"""A 'jdbc' sink is exactly once through failures of the nodes, the network and the server."""

import itertools
import os
import shutil
import signal
import threading

import pytest
from background_process import RunningJob
from event_jobs import verify_any_checkpoint
from fault_proxies import run_postgres_proxy
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from postgres_server import PASSWORD, PASSWORD_VARIABLE, PostgresServer

JOB_TEMPLATE = """
CREATE TABLE bid (bidder_id BIGINT, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '8', 'duration' = '200 s',
      'real-time' = '{is_real_time}', 'start-time' = '2025-01-01 00:00:00');
CREATE TABLE counts (window_end TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT) WITH ({counts});
CREATE TABLE odd_counts LIKE counts;
CREATE TABLE totals (window_start TIMESTAMP(3), bidder_id BIGINT, bid_count BIGINT,
  PRIMARY KEY (window_start, bidder_id) NOT ENFORCED) WITH ({totals});
CREATE VIEW all_counts AS SELECT window_end, bidder_id, COUNT(*)
FROM TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND) GROUP BY window_start, window_end, bidder_id;
INSERT INTO counts SELECT * FROM all_counts WHERE MOD(bidder_id, 2) = 0;
INSERT INTO odd_counts SELECT * FROM all_counts WHERE MOD(bidder_id, 2) = 1;
INSERT INTO totals SELECT window_start, bidder_id, COUNT(*)
FROM CUMULATE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '0.5' SECOND, INTERVAL '2' SECOND)
GROUP BY window_start, window_end, bidder_id;
"""
SCHEMA = """
CREATE TABLE counts (window_end timestamp, bidder_id bigint, bid_count bigint);
CREATE TABLE totals (window_start timestamp, bidder_id bigint, bid_count bigint, PRIMARY KEY (window_start, bidder_id));
CREATE FUNCTION refuse_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE '%: %', TG_NAME, NEW; END $$;
CREATE TRIGGER older_total BEFORE UPDATE ON totals FOR EACH ROW WHEN (NEW.bid_count < OLD.bid_count)
EXECUTE FUNCTION refuse_row();
CREATE FUNCTION get_watermark() RETURNS bigint LANGUAGE plpgsql AS
$$ BEGIN RETURN (SELECT watermark FROM _lockstep_markers WHERE sink_table = 'counts'::regclass); END $$;
CREATE TRIGGER row_behind_marker BEFORE INSERT ON counts FOR EACH ROW
WHEN (extract(epoch FROM NEW.window_end) * 1000 - 1 <= get_watermark()) EXECUTE FUNCTION refuse_row();
"""
TABLE_NAMES = ("counts", "totals")


def write_job(directory, get_sink_options, is_real_time=True):
    options = {name: format_options(get_sink_options(name)) for name in TABLE_NAMES}
    (directory / "job.sql").write_text(JOB_TEMPLATE.format(is_real_time=str(is_real_time).lower(), **options))


def write_proxied_job(directory, database, proxy):
    url = database.get_url(proxy.server_address[1])
    write_job(directory, lambda name: database.get_table_options(name) | {"url": url})


@pytest.fixture(scope="module")
def expected_rows(tmp_path_factory):
    """The rows of each table, from the reference engine's CSV files."""
    directory = tmp_path_factory.mktemp("reference")
    write_job(directory, lambda name: {"connector": "filesystem", "path": f"output/{name}", "format": "csv"}, False)
    run_lockstep(directory, "reference", "job.sql")
    lines = read_committed_rows(directory / "output")
    rows = {name: [line.decode().replace('"', "").split(",") for line in lines[name]] for name in TABLE_NAMES}
    rows["totals"] = {(row[0], row[1]): row for row in sorted(rows["totals"], key=lambda row: int(row[2]))}.values()
    return {name: sorted(map("\t".join, rows[name])) for name in TABLE_NAMES}


def wait_for_more_rows(job, database):
    row_count = database.count_rows("counts")
    job.wait_until(lambda: database.count_rows("counts") > row_count, f"more than {row_count} rows")


def finish_job(directory, database, expected_rows):
    verify_any_checkpoint(directory)
    write_job(directory, database.get_table_options, is_real_time=False)
    run_lockstep(directory, "run", "job.sql", "--nodes", 2, "--parallelism", 2)
    assert {name: database.dump_table(name) for name in TABLE_NAMES} == expected_rows
    run_lockstep(directory, "verify", "job.sql")


def test_killed_nodes_and_a_server_crash(tmp_path, monkeypatch, expected_rows):
    monkeypatch.setenv(PASSWORD_VARIABLE, PASSWORD)
    with PostgresServer() as server:
        database = server.create_database()
        database.execute_sql(SCHEMA)
        write_job(tmp_path, database.get_table_options)
        with RunningJob(tmp_path, "--nodes", 3) as job:
            wait_for_more_rows(job, database)
            os.kill(job.list_child_ids()[0], signal.SIGKILL)
            wait_for_more_rows(job, database)
            server.crash()
            job.wait_for_checkpoints(15)
            server.start()
            wait_for_more_rows(job, database)
            server.crash()
            job.wait_for_checkpoints(15)
        server.start()
        finish_job(tmp_path, database, expected_rows)


def test_lost_commit_requests_and_responses(tmp_path, database, expected_rows):
    database.execute_sql(SCHEMA)
    faults = itertools.cycle(["lose_response", "lose_request", "lose_response", None])
    injected_faults = []

    def choose_fault():
        injected_faults.append(fault := next(faults))
        return fault

    with run_postgres_proxy(database.port, choose_fault) as proxy:
        write_proxied_job(tmp_path, database, proxy)
        with RunningJob(tmp_path, "--nodes", 2) as job:
            job.wait_until(lambda: len(injected_faults) >= 24, "24 commits")
        finish_job(tmp_path, database, expected_rows)


@pytest.mark.parametrize("has_trigger", [False, True], ids=["concurrent", "serial"])
def test_delayed_commit_of_a_stale_writer_neither_blocks_nor_repeats_rows(
    tmp_path, database, expected_rows, has_trigger
):
    """With a trigger, the two sinks of `counts` take turns, so only one of them reaches its commit."""
    database.execute_sql(SCHEMA + ("" if has_trigger else "DROP TRIGGER row_behind_marker ON counts"))
    write_job(tmp_path, database.get_table_options)
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
    held_threads = []
    is_released = threading.Event()

    def hold_commit():
        held_threads.append(threading.current_thread())
        is_released.wait()

    with run_postgres_proxy(database.port, hold_commit) as proxy:
        write_proxied_job(tmp_path, database, proxy)
        with RunningJob(tmp_path) as job:
            job.wait_until(lambda: len(held_threads) >= (2 if has_trigger else 3), "a commit of each sink")
        write_job(tmp_path, database.get_table_options)
        with RunningJob(tmp_path) as job:
            wait_for_more_rows(job, database)
            job.wait_until(lambda: database.count_rows("totals") > 0, "an upserted row")
            is_released.set()
            for thread in held_threads:
                thread.join()
            wait_for_more_rows(job, database)
    finish_job(tmp_path, database, expected_rows)


def test_stale_store_and_replaced_table_are_refused(tmp_path, database):
    database.execute_sql(SCHEMA)
    write_job(tmp_path, database.get_table_options)
    for copy_name in ("stale", "current"):
        with RunningJob(tmp_path) as job:
            wait_for_more_rows(job, database)
            job.stop()
        shutil.copytree(tmp_path / ".lockstep", tmp_path / copy_name)
    rows = database.dump_table("counts")
    result = run_lockstep(tmp_path, "run", "job.sql", "--store", "stale", expected_status=FAILED_STATUS)
    assert "continuing would repeat rows" in result.stderr
    assert database.dump_table("counts") == rows
    database.execute_sql("ALTER TABLE counts RENAME TO old_counts; CREATE TABLE counts (LIKE old_counts)")
    assert "was deleted or replaced" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr


@pytest.mark.parametrize("key", ["", ", PRIMARY KEY (started, id) NOT ENFORCED"])
def test_large_checkpoint_is_completed_after_some_of_its_transactions_have_failed(tmp_path, database, key):
    database.execute_sql(
        f"CREATE TABLE totals (started timestamp, id int CONSTRAINT is_known CHECK (id <> 7 OR total < 3), note text, "
        f"total bigint {key.removesuffix('NOT ENFORCED')})"
    )
    lines = (f"{index},2025-01-01 00:00:0{second}\n" for second in range(3) for index in range(10000))
    (tmp_path / "events.csv").write_text("".join(lines))
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE events (id INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'events.csv', 'format' = 'csv');
        CREATE TABLE totals (started TIMESTAMP(3), id INT, note STRING, total BIGINT {key})
        WITH ({format_options(database.get_table_options("totals"))});
        INSERT INTO totals SELECT window_start, id, REPEAT('x', 600), COUNT(*)
        FROM CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND)
        GROUP BY window_start, window_end, id;""")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, expected_status=FAILED_STATUS)
    assert database.count_rows("totals") > 0
    database.execute_sql("ALTER TABLE totals DROP CONSTRAINT is_known")
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 2, "--parallelism", 1, "--memory-limit", "256MiB")
    counts = database.execute_sql("SELECT total, count(*), count(DISTINCT id) FROM totals GROUP BY 1 ORDER BY 1")
    assert counts == [f"{total}|10000|10000" for total in ([3] if key else [1, 2, 3])]
