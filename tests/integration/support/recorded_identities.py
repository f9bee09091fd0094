"""The recorded jobs of release 0.2.0 with several spellings of a join key."""

import json
import os

from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import format_options
from recorded_savepoints import SAVEPOINT_DIRECTORY, START_MS, get_file_sink

EVENT_COUNT = 150_000
STOP_EVENT_COUNT = 300
WINDOWS = "(SELECT * FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND)))"
# Each condition matches every event with itself only.
CONDITIONS_BY_JOB = {
    "plain-equality": "a.id IS NOT DISTINCT FROM b.id",
    "null-safe-or": "a.id = b.id OR (a.id IS NULL AND b.id IS NULL)",
    "common-term": "(a.id = b.id AND a.ms > 0) OR (a.id = b.id AND b.ms < 0)",
}


def write_job(directory, job_name):
    events = ({"id": index, "ms": START_MS + 100 * index} for index in range(EVENT_COUNT))
    write_partitions(directory / "input", [map(json.dumps, events)])
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))
    (directory / "job.sql").write_text(
        "CREATE TABLE events (id BIGINT, ms BIGINT, t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), "
        f"WATERMARK FOR t AS t) WITH ({format_options(FILE_SOURCE)});\n"
        f"CREATE TABLE pairs (id BIGINT) WITH ({format_options(get_file_sink('pairs'))});\n"
        f"INSERT INTO pairs SELECT a.id FROM {WINDOWS} a JOIN {WINDOWS} b "
        f"ON a.window_start = b.window_start AND a.window_end = b.window_end AND ({CONDITIONS_BY_JOB[job_name]})"
    )


def get_archive_path(job_name):
    return SAVEPOINT_DIRECTORY / f"identity-0.2.0-{job_name}.tar.xz"
