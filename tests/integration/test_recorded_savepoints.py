"""Every kind of state that a release has stored is restored whole. recorded_savepoints.py describes the archives."""

import tarfile

import pytest
from background_process import RunningJob
from event_jobs import verify_job
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from lockstep_command import read_committed_rows, run_lockstep
from recorded_savepoints import (
    BROKER_SETTINGS,
    KAFKA_QUERY_NAMES,
    SAVEPOINT_DIRECTORY,
    SERVERS_VARIABLE,
    STOP_EVENT_COUNT,
    format_job,
    get_file_sink,
    get_kafka_table,
    produce_events,
    write_input,
)
from server_process import wait_until

KAFKA_ARCHIVES = sorted(path.name for path in SAVEPOINT_DIRECTORY.glob("*-kafka.tar.xz"))
FILE_ARCHIVES = sorted({path.name for path in SAVEPOINT_DIRECTORY.glob("*.tar.xz")} - set(KAFKA_ARCHIVES))
RESTORE_OPTIONS = {
    "checkpoint": ["--parallelism", 3],
    "savepoint": ["--store", "new-store", "--from-savepoint", "savepoint", "--nodes", 2, "--parallelism", 1],
}


def extract_archive(name, directory):
    with tarfile.open(SAVEPOINT_DIRECTORY / name) as archive:
        archive.extractall(directory)


@pytest.mark.parametrize("origin", RESTORE_OPTIONS)
@pytest.mark.parametrize("archive_name", FILE_ARCHIVES)
def test_file_job_is_restored(archive_name, origin, tmp_path):
    extract_archive(archive_name, tmp_path)
    write_input(tmp_path)
    operators = "reference" if "reference" in archive_name else "native"
    run_lockstep(tmp_path, "run", "job.sql", "--operators", operators, *RESTORE_OPTIONS[origin])
    if not (tmp_path / "expected").exists():
        run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "expected")


@pytest.mark.parametrize("archive_name", ["version-1-native.tar.xz", "version-1-added-queries.tar.xz"])
def test_migrated_state_survives_an_added_query_and_a_further_restart(archive_name, tmp_path):
    extract_archive(archive_name, tmp_path)
    write_input(tmp_path)
    if not (tmp_path / "expected").exists():
        run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    with (tmp_path / "job.sql").open("a") as sql:
        sql.write("CREATE TABLE copies WITH ('connector' = 'blackhole') AS SELECT * FROM events;")
    with RunningJob(tmp_path, "--allow-changes", "--batch-size", 1, "--checkpoint-interval", "10ms") as job:
        wait_until(lambda: job.count_checkpoints() > 0, "a checkpoint")
    run_lockstep(tmp_path, "run", "job.sql", "--nodes", 2, "--parallelism", 1)
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "expected")


def select_complete_rows(rows):
    """The input ends at 00:10, and every row with an earlier time than 00:09 is due by then."""
    return sorted(row for row in rows if row < b'{"event_time":"2025-01-01 00:09')


@pytest.mark.parametrize("origin", RESTORE_OPTIONS)
@pytest.mark.parametrize("archive_name", KAFKA_ARCHIVES)
@pytest.mark.parametrize("order", ["watermark", "append"])
def test_kafka_job_is_restored(order, archive_name, origin, require_micromamba, tmp_path, monkeypatch):
    extract_archive(archive_name, tmp_path)
    with (
        KafkaCluster(tmp_path / "kafka", settings=BROKER_SETTINGS) as cluster,
        KafkaDriver(cluster.get_bootstrap_servers()) as driver,
    ):
        monkeypatch.setenv(SERVERS_VARIABLE, cluster.get_bootstrap_servers())
        produce_events(driver, range(STOP_EVENT_COUNT, 2 * STOP_EVENT_COUNT))
        bounds = {"scan.startup.mode": "earliest-offset", "scan.bounded.mode": "latest-offset"}
        source = get_kafka_table("events") | bounds | {"scan.order": "watermark"}
        sql = format_job(KAFKA_QUERY_NAMES, source, lambda name: get_file_sink(name) | {"format": "json"})
        (tmp_path / "bounded.sql").write_text(sql)
        run_lockstep(tmp_path, "reference", "bounded.sql")
        reference_rows = read_committed_rows(tmp_path / "output")
        expected_rows = {name: select_complete_rows(reference_rows[name]) for name in KAFKA_QUERY_NAMES}

        def consume_rows():
            return {
                name: select_complete_rows(message.value.encode() for message in driver.consume(name))
                for name in KAFKA_QUERY_NAMES
            }

        if order == "append":
            with RunningJob(tmp_path, *RESTORE_OPTIONS[origin]) as job:
                row_count = len(expected_rows["tumble_combined"])
                job.wait_until(lambda: len(consume_rows()["tumble_combined"]) >= row_count, "the last window")
                job.stop()
            verify_job(tmp_path, *(["--store", "new-store"] if origin == "savepoint" else []))
            return

        startup_option = "'scan.startup.mode'"
        sql = (tmp_path / "job.sql").read_text()
        (tmp_path / "job.sql").write_text(sql.replace(startup_option, f"'scan.order' = 'watermark', {startup_option}"))
        with RunningJob(tmp_path, *RESTORE_OPTIONS[origin]) as job:
            job.wait_until(
                lambda: all(len(rows) >= len(expected_rows[name]) for name, rows in consume_rows().items()), "all rows"
            )
            job.stop()
        assert all(expected_rows.values())
        assert consume_rows() == expected_rows
