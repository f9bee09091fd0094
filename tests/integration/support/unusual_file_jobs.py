"""A job with two file sinks."""

from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import FILE_SINK, format_options


def write_two_sink_job(directory, first_table, first_columns, second_path):
    """The first sink writes the id 1 to FILE_SINK, and the second the id 2 to `second_path`."""
    write_partitions(directory / "input", [['{"id":1}']])
    (directory / "job.sql").write_text(
        f"CREATE TABLE events (id INT) WITH ({format_options(FILE_SOURCE)});\n"
        f"CREATE TABLE first_sink {first_table} WITH ({format_options(FILE_SINK)});\n"
        f"CREATE TABLE second_sink (id INT) WITH ({format_options(FILE_SINK | {'path': second_path})});\n"
        f"INSERT INTO first_sink SELECT {first_columns} FROM events;\n"
        "INSERT INTO second_sink SELECT id + 1 FROM events;\n"
    )
    return directory
