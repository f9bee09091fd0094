"""Jobs with TTLs, keyed sinks and overrides, whose archives begin with release 0.4.0. See recorded_savepoints.py."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from event_jobs import ObservedJob, read_audit
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver, Message
from kafka_jobs import format_options
from postgres_server import PASSWORD, PASSWORD_VARIABLE, USER_NAME, PostgresServer, find_program_directory
from recorded_savepoints import (
    BROKER_SETTINGS,
    EVENT_COLUMNS,
    EVENT_COUNT,
    PARTITION_COUNT,
    RESULT_COLUMNS,
    SAVEPOINT_DIRECTORY,
    SERVERS_VARIABLE,
    STOP_EVENT_COUNT,
    format_job,
    get_file_sink,
    get_kafka_table,
    produce_events,
    record_archive,
    run_until_event,
    write_input,
)

DATABASE_VARIABLE = "RECORDED_DATABASE_URL"


def format_deduplication(table, key, ttl):
    return (
        f"SELECT CAST(t AS STRING), k, id, score, name FROM (SELECT /*+ STATE_TTL('{table}' = '{ttl}') */ *, "
        f"ROW_NUMBER() OVER (PARTITION BY {key} ORDER BY t) AS row_index FROM {table}) WHERE row_index = 1"
    )


def format_regular_join(ttl):
    return (
        f"SELECT /*+ STATE_TTL('a' = '{ttl}', 'b' = '1 s') */ CAST(a.ms AS STRING), a.id, b.id, a.score, b.name "
        "FROM (SELECT *, id + 2500 AS next_id FROM events) a JOIN events b ON a.next_id = b.id"
    )


# The joins write equal runs, which a savepoint stores once (bug 514). Only the longer TTL outlasts their 250 s.
TTL_QUERIES = {
    "join_short": format_regular_join("200 s"),
    "join_long": format_regular_join("1 h"),
    "first_short": format_deduplication("events", "MOD(id, 5000)", "400 s"),
    "first_long": format_deduplication("events", "MOD(id, 5000)", "1 h"),
}


def record_ttl_job(directory, *options):
    write_input(directory)
    (directory / "job.sql").write_text(format_job(TTL_QUERIES, queries=TTL_QUERIES))
    run_until_event(directory, STOP_EVENT_COUNT, "--parallelism", 1, *options)


@contextmanager
def start_broker(directory):
    """Yields the cluster and a driver. The broker keeps its files in `directory`."""
    with (
        KafkaCluster(directory / "kafka", settings=BROKER_SETTINGS) as cluster,
        KafkaDriver(cluster.get_bootstrap_servers()) as driver,
    ):
        os.environ[SERVERS_VARIABLE] = cluster.get_bootstrap_servers()
        yield cluster, driver


TOTAL_COLUMNS = "k BIGINT, total BIGINT, PRIMARY KEY (k) NOT ENFORCED"
SINK_SCHEMA = """
CREATE TABLE database_totals (k bigint PRIMARY KEY, total bigint); CREATE TABLE database_rows (id bigint);"""


def format_sink_job():
    def get_database_table(name):
        url, password = (f"${{env:{variable}}}" for variable in (DATABASE_VARIABLE, PASSWORD_VARIABLE))
        return {"connector": "jdbc", "url": url, "table-name": name, "username": USER_NAME, "password": password}

    upserts = {"connector": "upsert-kafka", "format": None, "key.format": "json", "value.format": "json"}
    totals, ids = "SELECT id / 100, SUM(id) FROM events GROUP BY id / 100", "SELECT id FROM events"
    sinks = {
        "topic_totals": (TOTAL_COLUMNS, get_kafka_table("topic_totals") | upserts, totals),
        "database_totals": (TOTAL_COLUMNS, get_database_table("database_totals"), totals),
        "database_rows": ("id BIGINT", get_database_table("database_rows"), ids),
        "parquet_rows": ("id BIGINT", get_file_sink("parquet_rows") | {"format": "parquet"}, ids),
    }
    return format_job(["top_n"]) + "".join(
        f"CREATE TABLE {name} ({columns}) WITH ({format_options(options)});\nINSERT INTO {name} {query};\n"
        for name, (columns, options, query) in sinks.items()
    )


def record_sink_job(directory):
    """The database crashes first, so the last checkpoints have rows that its tables lack."""
    write_input(directory)
    (directory / "job.sql").write_text(format_sink_job())
    with start_broker(directory) as (cluster, driver), PostgresServer() as server:
        database = server.create_database()
        database.execute_sql(SINK_SCHEMA)
        driver.create_topic("topic_totals", 3)
        os.environ |= {DATABASE_VARIABLE: database.get_url(), PASSWORD_VARIABLE: PASSWORD, "PGPASSWORD": PASSWORD}
        with ObservedJob(directory, "--batch-size", 1, "--checkpoint-interval", "20ms") as job:
            job.wait_until(lambda: database.count_rows("database_totals") > 0, "the first totals")
            server.crash()
            job.wait_for_checkpoints(3)
        server.start()
        assert database.count_rows("database_totals") < EVENT_COUNT // 100
        url = database.get_url().removeprefix("jdbc:")
        dump = subprocess.check_output([find_program_directory() / "pg_dump", "--username", USER_NAME, url])
        (directory / "database.sql").write_bytes(dump)
        cluster.brokers[0].stop(signal.SIGTERM)


LIVE_TOPICS = ["bids", "wins"]
LIVE_COLUMNS = (
    "id BIGINT, k BIGINT, name STRING, score DOUBLE, ms BIGINT, "
    "t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t - INTERVAL '0.2' SECOND"
)
LIVE_TOTALS = (
    "SELECT window_time AS t, k, COUNT(*) AS id, SUM(score) AS score, MAX(name) AS name FROM "
    "TUMBLE(TABLE {}, DESCRIPTOR(t), INTERVAL '1' SECOND) GROUP BY window_start, window_end, window_time, k"
)
LIVE_QUERIES = {
    "totals": f"SELECT CAST(t AS STRING), k, id, score, name FROM ({LIVE_TOTALS.format('bids')})",
    "firsts": format_deduplication("bids", "MOD(id, 50)", "2 s"),
    "matches": "SELECT /*+ STATE_TTL('b' = '3 s', 'w' = '3 s') */ CAST(b.ms AS STRING), b.id, w.id, b.score, w.name "
    "FROM bids b JOIN wins w ON b.id = w.id",
    "joined_totals": f"SELECT CAST(b.t AS STRING), b.k, b.id, w.score, w.name FROM ({LIVE_TOTALS.format('bids')}) b "
    f"LEFT JOIN ({LIVE_TOTALS.format('wins')}) w ON b.k = w.k AND w.t BETWEEN b.t - INTERVAL '1' SECOND AND b.t",
}


def format_live_job():
    options = {"scan.startup.mode": "earliest-offset", "scan.watermark.idle-timeout": "1 s"}
    lines = ["SET 'table.local-time-zone' = 'UTC';"]
    for topic in LIVE_TOPICS:
        lines.append(
            f"CREATE TABLE {topic} ({LIVE_COLUMNS}) WITH ({format_options(get_kafka_table(topic) | options)});"
        )
    for name, query in LIVE_QUERIES.items():
        lines.append(f"CREATE TABLE {name} ({RESULT_COLUMNS}) WITH ({format_options(get_file_sink(name))});")
        lines.append(f"INSERT INTO {name} {query};")
    return "\n".join(lines) + "\n"


def produce_live_events(driver, ids, topics=LIVE_TOPICS, partitions=(0, 1), timestamp_error_ms=0):
    """Sends about ten ids a second."""
    for id_ in ids:
        now_ms = int(time.time() * 1000)
        value = json.dumps({"id": id_, "k": id_ % 3, "name": f"name-{id_ % 7}", "score": id_ / 7, "ms": now_ms})
        for topic in topics:
            driver.produce(
                topic, [Message(value, index, timestamp=now_ms + timestamp_error_ms) for index in partitions]
            )
        time.sleep(0.1)


def record_override_job(directory):
    (directory / "job.sql").write_text(format_live_job())
    with start_broker(directory) as (cluster, driver):
        for topic in LIVE_TOPICS:
            driver.create_topic(topic, 2)
        produce_live_events(driver, range(10))
        time.sleep(3)  # A gap in a backlog.
        produce_live_events(driver, range(10, 20))
        with ObservedJob(directory) as job:
            produce_live_events(driver, range(20, 40))
            produce_live_events(driver, range(40, 70), partitions=[0])
            produce_live_events(driver, range(70, 120), topics=["bids"])
            produce_live_events(driver, range(120, 130))
            produce_live_events(driver, range(130, 133), partitions=[1], timestamp_error_ms=3_600_000)
            produce_live_events(driver, range(133, 170), partitions=[1], timestamp_error_ms=-5000)
            produce_live_events(driver, range(170, 190))
            job.stop()
        kinds = {entry["kind"] for entry in read_audit(directory, "--overrides")}
        print(kinds)
        assert kinds >= {"idle", "active", "raise_clock", "ignore_timestamps", "pass_table", "propagate_idleness"}
        cluster.brokers[0].stop(signal.SIGTERM)


ARCHIVE_OPTIONS = get_file_sink("archive") | {
    "sink.partition-commit.policy.kind": "success-file",
    "sink.partition-commit.trigger": "partition-time",
    "sink.partition-commit.delay": "1 d",
}


def record_partition_time_job(directory):
    """Only the sink needs the table's watermarks, for which release 0.4.0 read the topic in watermark order."""
    source = get_kafka_table("events") | {"scan.startup.mode": "earliest-offset"}
    (directory / "job.sql").write_text(f"""SET 'table.local-time-zone' = 'UTC';
CREATE TABLE events ({EVENT_COLUMNS}) WITH ({format_options(source)});
CREATE TABLE archive (id BIGINT, dt STRING) PARTITIONED BY (dt) WITH ({format_options(ARCHIVE_OPTIONS)});
INSERT INTO archive SELECT id, DATE_FORMAT(t, 'yyyy-MM-dd') FROM events;
""")
    with start_broker(directory) as (cluster, driver):
        driver.create_topic("events", PARTITION_COUNT)
        produce_events(driver, range(STOP_EVENT_COUNT))
        run_until_event(directory, STOP_EVENT_COUNT - 100)
        cluster.brokers[0].stop(signal.SIGTERM)


RECORDERS = {
    "partition-time": record_partition_time_job,
    "ttl": record_ttl_job,
    "ttl-tiny-memory": lambda directory: record_ttl_job(directory, "--memory-limit", "256KiB"),
    "sinks": record_sink_job,
    "overrides": record_override_job,
}

if __name__ == "__main__":
    for kind in sys.argv[2:] or RECORDERS:
        with tempfile.TemporaryDirectory() as temporary_directory:
            archive_path = SAVEPOINT_DIRECTORY / f"{sys.argv[1]}-{kind}.tar.xz"
            record_archive(kind, archive_path, Path(temporary_directory), RECORDERS)
