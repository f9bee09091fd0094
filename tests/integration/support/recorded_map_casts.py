"""The recorded jobs of release 0.2.0 with a MAP as a grouping key."""

import json
import os

from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import format_options
from recorded_savepoints import SAVEPOINT_DIRECTORY, START_MS, get_file_sink

EVENT_COUNT = 150_000
KEYS_BY_JOB = {
    "map-key": "MAP['y', height, 'x', width]",
    "cast-map-key": "CAST(MAP['y', height, 'x', width] AS MAP<STRING, BIGINT>)",
}


def write_job(directory, job_name):
    events = ({"height": 1, "width": 2, "ms": START_MS + index} for index in range(EVENT_COUNT))
    write_partitions(directory / "input", [map(json.dumps, events)])
    for path in (directory / "input").iterdir():
        os.utime(path, (START_MS // 1000, START_MS // 1000))
    key = KEYS_BY_JOB[job_name]
    (directory / "job.sql").write_text(
        "CREATE TABLE events (height INT, width INT, ms BIGINT, "
        "t AS CAST(TO_TIMESTAMP_LTZ(ms, 3) AS TIMESTAMP(3)), WATERMARK FOR t AS t) "
        f"WITH ({format_options(FILE_SOURCE)});\n"
        f"CREATE TABLE totals (total BIGINT) WITH ({format_options(get_file_sink('totals'))});\n"
        "INSERT INTO totals SELECT COUNT(*) "
        f"FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, {key}"
    )


def get_archive_path(job_name):
    return SAVEPOINT_DIRECTORY / f"identity-0.2.0-{job_name}.tar.xz"
