"""A job that release 0.4.0 has stopped while its sum was -0.0, and the program that records it.

Usage: LOCKSTEP_BINARY=PROGRAM_OF_THAT_RELEASE python recorded_negative_zero.py
"""

import tarfile
import tempfile
from pathlib import Path

from background_process import BackgroundProcess
from recorded_upgrades import get_archive_path

JOB_NAME = "negative-zero"
JOB_TEMPLATE = """
CREATE TABLE bid (event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time)
WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '1', 'duration' = '200 s',
      'real-time' = '{is_real_time}', 'start-time' = '2025-01-01 00:00:00');
CREATE TABLE totals (total DOUBLE) WITH ('connector' = 'print');
-- The terms of the first bids are -0.0, and those from the third minute on are 0.0.
INSERT INTO totals SELECT SUM(TIMESTAMPDIFF(SECOND, TIMESTAMP '2025-01-01 00:01:00', event_time) * 0E0) FROM bid
WHERE event_time NOT BETWEEN TIMESTAMP '2025-01-01 00:00:00.050' AND TIMESTAMP '2025-01-01 00:02:00';
"""


def record_job(directory):
    (directory / "job.sql").write_text(JOB_TEMPLATE.format(is_real_time="true"))
    arguments = ["run", "job.sql", "--checkpoint-interval", "100ms", "--parallelism", 1, "--log-level", "debug"]
    with BackgroundProcess(directory, *arguments) as job:
        job.wait_until(lambda: job.count_checkpoints() > 300, "300 checkpoints")
        job.stop()
    with tarfile.open(get_archive_path("0.4.0", JOB_NAME), "x:xz") as archive:
        archive.add(directory / ".lockstep", ".lockstep")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_job(Path(temporary_directory))
