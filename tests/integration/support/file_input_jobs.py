"""The options of a CSV file source, and a job that has read only the start of its file."""

import shutil

from background_process import RunningJob
from kafka_jobs import read_file_ids, write_job
from server_process import wait_until

CSV_SOURCE = {"connector": "filesystem", "path": "input.csv", "format": "csv"}


def write_two_column_job(directory, source, other_expression):
    """`results` gets the column b, and `other_expression` decides whether the job reads the column a too.

    The window query makes the job read the file in order, which it must for --batch-size to apply.
    """
    columns = "a INT, b INT, t AS TO_TIMESTAMP_LTZ(COALESCE(b, 0), 3), WATERMARK FOR t AS t"
    write_job(directory, source, source_columns=columns, query="SELECT COALESCE(b, 0) FROM events")
    with (directory / "job.sql").open("a") as sql:
        sql.write(f"""
CREATE TABLE others (a INT) WITH ('connector' = 'blackhole');
INSERT INTO others SELECT {other_expression} FROM events;
CREATE TABLE counts WITH ('connector' = 'blackhole') AS SELECT COUNT(*) AS row_count
FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' HOUR) GROUP BY window_start, window_end;
""")


def commit_file_prefix(directory, end_id):
    """Leaves job.sql with a checkpoint that has some ids, and none from `end_id` on. The file must be well-formed.

    A run that gets further before it is stopped is discarded, so the job's speed cannot change the outcome.
    """

    def try_run():
        for name in (".lockstep", "output"):
            shutil.rmtree(directory / name, ignore_errors=True)
        with RunningJob(directory, "--parallelism", 1, "--batch-size", 1, "--checkpoint-interval", "10ms") as job:
            wait_until(lambda: list(directory.glob("output/results/part-*")), "the first rows")
            job.process.terminate()
            job.process.wait(timeout=120)
        return max(read_file_ids(directory)) < end_id

    wait_until(try_run, f"a checkpoint before id {end_id}")
