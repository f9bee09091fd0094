"""The recorded jobs of earlier releases that are hard to upgrade."""

import os
import subprocess
from urllib.parse import quote

import recorded_savepoints
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import FILE_SINK, format_options
from minio_server import ACCESS_KEY_ID, BUCKET, SECRET_ACCESS_KEY
from recorded_savepoints import QUERIES, SAVEPOINT_DIRECTORY, START_MS, TUMBLE, format_aggregate

SESSION_NAMES = ["session_ordered", "session_combined"]
SINK_PREFIX = "nested-sinks"


def write_input(directory, partitions):
    write_partitions(directory / "input", partitions)
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))


def write_time_cast_job(directory, window=TUMBLE):
    """The upgrade replaces the query of `last_time`, because of its cast to TIME(3)."""
    recorded_savepoints.write_input(directory)
    query = format_aggregate(window, "COUNT(*), MAX(score), MAX(CAST(CAST(t AS TIME(3)) AS STRING))")
    sql = recorded_savepoints.format_job([*SESSION_NAMES, "last_time"], queries=QUERIES | {"last_time": query})
    (directory / "job.sql").write_text(sql)


def write_nested_sink_job(directory):
    path = f"s3://{BUCKET}/{SINK_PREFIX}"
    write_input(directory, [['{"id":1}']])
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (id INT) WITH ({format_options(FILE_SOURCE)});
        CREATE TABLE results (id INT, dt STRING) PARTITIONED BY (dt)
        WITH ({format_options(FILE_SINK | {"path": path})});
        CREATE TABLE others (id INT) WITH ({format_options(FILE_SINK | {"path": f"{path}/dt=monday"})});
        INSERT INTO results SELECT id, 'monday' FROM events;
        INSERT INTO others SELECT -id FROM events;""")


def get_archive_path(release, job_name):
    return SAVEPOINT_DIRECTORY / f"upgrade-{release}-{job_name}.tar.xz"


def extract_archive(directory, release, job_name):
    subprocess.run(["tar", "--extract", "--file", get_archive_path(release, job_name)], cwd=directory, check=True)


def download_object(minio, key):
    options = ["--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    options += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
    return subprocess.check_output(
        ["curl", *options, f"http://127.0.0.1:{minio.port}/{BUCKET}/{quote(key)}"], text=True
    )
