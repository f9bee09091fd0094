"""Jobs that run as a trial of another job."""

from background_process import RunningJob
from kafka_jobs import format_options, read_file_ids


def write_job_with_blackhole(directory, source, sink, discarded_table, other_source=None):
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (id INT) WITH ({format_options(source)});
        CREATE TABLE results (id INT) WITH ({format_options(sink)});
        CREATE TABLE others (id INT) WITH ({format_options(other_source or source)});
        CREATE TABLE discarded (id INT) WITH ('connector' = 'blackhole');
        BEGIN STATEMENT SET;
        INSERT INTO results SELECT * FROM events;
        INSERT INTO discarded SELECT * FROM {discarded_table};
        END;""")


def run_until_id(directory, sink_directory, last_id, *arguments):
    with RunningJob(directory, *arguments) as job:
        job.wait_until(lambda: last_id in read_file_ids(sink_directory), f"the id {last_id}")
        job.stop()
