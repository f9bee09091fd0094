"""Jobs that release 0.4.0 has stopped within a file, and the program that records them.

Usage: LOCKSTEP_BINARY=PROGRAM_OF_THAT_RELEASE python recorded_file_jobs.py
"""

import datetime
import json
import os
import tarfile
import tempfile
from pathlib import Path

import pyarrow
import pyarrow.parquet
from background_process import BackgroundProcess
from minio_server import BUCKET, MinioServer
from recorded_upgrades import get_archive_path
from s3_jobs import upload_file

ROW_COUNT = 9000
START_TIME = datetime.datetime(2025, 1, 1)
OBJECT_KEY = "recorded-file-jobs/events+0+0.json"
OBJECT_COLUMNS = "label STRING METADATA FROM 'file.path'"
OBJECT_OPTIONS = f"""'path' = 's3://{BUCKET}/recorded-file-jobs', 'format' = 'json',
    'source.path.regex-pattern' = '.*{BUCKET}/recorded-file-jobs/.*'"""
ARCHIVE_OPTIONS = "'scan.archive.layout' = 'kafka-connect', 'scan.order.timestamp-column' = 'append_time'"
# The columns and the options of each job's table.
TABLES = {
    "object-path": (OBJECT_COLUMNS, OBJECT_OPTIONS),
    "archive-path": (f"append_time BIGINT, {OBJECT_COLUMNS}", f"{OBJECT_OPTIONS}, {ARCHIVE_OPTIONS}"),
    "nested-case": (
        "detail ROW<itemName STRING>, label AS COALESCE(detail.itemName, 'unnamed')",
        "'path' = 'events.parquet', 'format' = 'parquet'",
    ),
}
JOB_TEMPLATE = """
CREATE TABLE events (created TIMESTAMP(3), {columns}, WATERMARK FOR created AS created)
WITH ('connector' = 'filesystem', {options});
CREATE TABLE bid (event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '8', 'duration' = '300 s',
      'real-time' = '{is_real_time}', 'start-time' = '2025-01-01 00:00:00', 'scan.order' = '{order}');
CREATE TABLE totals (label STRING, total BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/totals', 'format' = 'json');
-- The generator holds the watermark, so that the job can be stopped within the file.
CREATE VIEW merged AS SELECT created, label FROM events UNION ALL SELECT event_time, 'bid' FROM bid;
INSERT INTO totals SELECT label, COUNT(*)
FROM TUMBLE(TABLE merged, DESCRIPTOR(created), INTERVAL '1' DAY) GROUP BY window_start, window_end, label;
"""


def write_job(directory, job_name, is_real_time="false"):
    columns, options = TABLES[job_name]
    order = "append" if job_name == "archive-path" else "watermark"
    sql = JOB_TEMPLATE.format(columns=columns, options=options, is_real_time=is_real_time, order=order)
    (directory / "job.sql").write_text(sql)


def upload_events(minio, directory):
    start_ms = int(START_TIME.replace(tzinfo=datetime.UTC).timestamp()) * 1000
    rows = [
        {"created": str(START_TIME + datetime.timedelta(seconds=second)), "append_time": start_ms + 1000 * second}
        for second in range(ROW_COUNT)
    ]
    (directory / "events.json").write_text("".join(json.dumps(row) + "\n" for row in rows))
    upload_file(minio, directory / "events.json", OBJECT_KEY)


def write_parquet_file(directory):
    # The first 5,000 rows have one time, so the checkpoint follows a whole batch.
    times = [START_TIME + datetime.timedelta(seconds=max(index - 5000, 0)) for index in range(ROW_COUNT)]
    table = pyarrow.table({"created": times, "detail": [{"itemname": "lamp"}] * ROW_COUNT})
    pyarrow.parquet.write_table(table, directory / "events.parquet", row_group_size=1000)


def record_job(directory, job_name):
    directory.mkdir()
    write_job(directory, job_name, is_real_time="true")
    if job_name == "nested-case":
        write_parquet_file(directory)
    arguments = ["run", "job.sql", "--checkpoint-interval", "100ms", "--parallelism", 1, "--log-level", "debug"]
    with BackgroundProcess(directory, *arguments) as job:
        job.wait_until(lambda: job.count_checkpoints() > 30, "30 checkpoints")
        job.stop()
    with tarfile.open(get_archive_path("0.4.0", job_name), "x:xz") as archive:
        for pattern in [".lockstep", "output", "events.parquet"]:
            for path in directory.glob(pattern):
                archive.add(path, path.relative_to(directory))


def record_jobs(directory):
    (directory / "minio").mkdir()
    with MinioServer(directory / "minio") as minio:
        os.environ.update(minio.get_environment())
        upload_events(minio, directory)
        for job_name in TABLES:
            record_job(directory / job_name, job_name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_jobs(Path(temporary_directory))
