"""The repair of a job that has failed under release 0.4.0 keeps the rows that wait for its lagging table.

Run this file with that release as LOCKSTEP_BINARY to record the archive.
"""

import os
import signal
import tarfile
import tempfile
from pathlib import Path

from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from kafka_jobs import format_options
from lockstep_command import FAILED_STATUS, run_lockstep
from recorded_savepoints import BROKER_SETTINGS, SERVERS_VARIABLE, get_kafka_table
from recorded_upgrades import extract_archive, get_archive_path
from tumble_jobs import (
    SOURCE_COLUMNS,
    START_MS,
    UNION_VIEW,
    declare_sink,
    format_insert,
    produce_pairs,
    read_totals,
    run_until_window,
)

TOPICS = ("bids", "wins")


def format_job(cast):
    start = {"scan.startup.mode": "earliest-offset"}
    sql = "".join(
        f"CREATE TABLE {name} ({SOURCE_COLUMNS}) WITH ({format_options(get_kafka_table(name) | start)});\n"
        for name in TOPICS
    )
    view = UNION_VIEW.replace("SELECT k, ts FROM (", f"SELECT {cast}(k AS INT) AS k, ts FROM (")
    view = view.replace("SELECT k, ts FROM wins", "SELECT 1, ts FROM wins")
    return sql + view + declare_sink("totals") + format_insert("totals")


def test_a_repair_keeps_the_deduplicated_rows_of_the_leading_table(require_micromamba, monkeypatch, tmp_path):
    extract_archive(tmp_path, "0.4.0", "failed-union")
    cluster = KafkaCluster(tmp_path / "kafka", settings=BROKER_SETTINGS)
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        monkeypatch.setenv(SERVERS_VARIABLE, cluster.get_bootstrap_servers())
        produce_pairs(driver, "wins", range(35, 125), START_MS)
        run_until_window(tmp_path, format_job("TRY_CAST"), "totals", 80, "--allow-changes")
    totals = read_totals(tmp_path, "totals")
    assert [totals[start] for start in range(0, 90, 10)] == [38] + [40] * 8


def record_archive(directory):
    cluster = KafkaCluster(directory / "kafka", settings=BROKER_SETTINGS)
    with cluster, KafkaDriver(cluster.get_bootstrap_servers()) as driver:
        os.environ[SERVERS_VARIABLE] = cluster.get_bootstrap_servers()
        for name, second_count in zip(TOPICS, (95, 35), strict=True):
            driver.create_topic(name, settings={"retention.ms": -1})
            produce_pairs(driver, name, range(second_count), START_MS, key="1")
        run_until_window(directory, format_job("CAST"), "totals", 20)
        produce_pairs(driver, "bids", range(95, 125), START_MS, key="x")
        run_lockstep(directory, "run", "job.sql", expected_status=FAILED_STATUS, timeout=60)
        cluster.brokers[0].stop(signal.SIGTERM)
    with tarfile.open(get_archive_path("0.4.0", "failed-union"), "x:xz") as archive:
        for name in ["job.sql", ".lockstep", "output", "kafka/node-0"]:
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
