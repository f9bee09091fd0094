"""A job whose input arrives in real time, so that tests can disturb it while it runs."""

import tempfile
from pathlib import Path

from lockstep_command import read_committed_rows, run_lockstep

JOB_TEMPLATE = """
CREATE TABLE bid (
  bidder_id BIGINT, user_id STRING, fraud_score DOUBLE, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND
) WITH ('connector' = 'vireo-generator', 'scale' = '0.0002', 'partitions' = '8', 'duration' = '{seconds} s',
        'real-time' = '{is_real_time}', 'start-time' = '2025-01-01 00:00:00');
CREATE TABLE scores (window_end TIMESTAMP(3), bidder_id BIGINT, total_score DOUBLE)
WITH ('connector' = 'filesystem', 'path' = '{output}/scores', 'format' = 'json');
CREATE TABLE users (window_end TIMESTAMP(3), user_id STRING, bid_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = '{output}/users', 'format' = 'json');
EXECUTE STATEMENT SET BEGIN
INSERT INTO scores SELECT window_end, bidder_id, SUM(fraud_score)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, bidder_id;
INSERT INTO users SELECT window_end, user_id, COUNT(*)
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR)) GROUP BY window_start, window_end, user_id;
END;
"""


def write_live_job(path, seconds=300, is_real_time=True, output="output"):
    """Writing it again with is_real_time=False lets the same job read the rest of its input at once."""
    path.write_text(JOB_TEMPLATE.format(seconds=seconds, is_real_time=str(is_real_time).lower(), output=output))


def compute_expected_rows(seconds=300):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_live_job(directory / "job.sql", seconds, is_real_time=False)
        run_lockstep(directory, "reference", "job.sql")
        return read_committed_rows(directory / "output")


def finish_live_job(directory, *arguments):
    """Resumes `lockstep run` to the end of the input, and compares its output with the reference's."""
    write_live_job(directory / "job.sql", is_real_time=False)
    run_lockstep(directory, "run", "job.sql", "--parallelism", 2, *arguments)
    assert read_committed_rows(directory / "output") == compute_expected_rows()
