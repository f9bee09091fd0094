"""Jobs that read or write PostgreSQL."""

import shutil

from kafka_jobs import format_options
from lockstep_command import CONNECTOR_CASES_DIRECTORY

# Has one row for each 100 ms, in real time and without end. Its id is its time since 1970 in that unit.
TICKS_SQL = """
CREATE TABLE ticks (ts TIMESTAMP(3), WATERMARK FOR ts AS ts,
  id AS CAST(TIMESTAMPDIFF(MINUTE, TIMESTAMP '1970-01-01 00:00:00', ts) AS BIGINT) * 600
    + CAST(DATE_FORMAT(ts, 'ssSSS') AS BIGINT) / 100)
WITH ('connector' = 'datagen', 'rows-per-second' = '10', 'scan.watermark.outlier-threshold' = '0');
"""


def prepare_database_case(name, directory, database):
    """Copies the case into `directory` and creates its tables."""
    shutil.copytree(CONNECTOR_CASES_DIRECTORY / name, directory, dirs_exist_ok=True)
    database.execute_sql((directory / "schema.sql").read_text())
    job_path = directory / "job.sql"
    job_path.write_text(job_path.read_text().replace("${env:DATABASE_URL}", database.get_url()))


def write_copy_job(directory, source_options, sink_options, columns="id INT, amount DECIMAL(8, 2)"):
    (directory / "job.sql").write_text(
        f"CREATE TABLE charges ({columns}) WITH ({format_options(source_options)});\n"
        f"CREATE TABLE invoices ({columns}) WITH ({format_options(sink_options)});\n"
        "INSERT INTO invoices SELECT * FROM charges;\n"
    )


def write_sequence_job(directory, sink_options, last_id=None):
    """The job writes consecutive ids to the table `invoices (id)`: from 1 to `last_id`, or those of TICKS_SQL."""
    if last_id is None:
        (directory / "job.sql").write_text(
            f"{TICKS_SQL} CREATE TABLE invoices WITH ({format_options(sink_options)}) AS SELECT id FROM ticks;"
        )
        return
    source_options = {"connector": "datagen", "fields.id.kind": "sequence", "fields.id.start": 1}
    write_copy_job(directory, source_options | {"fields.id.end": last_id}, sink_options, "id BIGINT")


def wait_for_more_invoices(job, database):
    row_count = database.count_rows("invoices")
    job.wait_until(lambda: database.count_rows("invoices") > row_count, f"more than {row_count} rows")


def assert_whole_sequence(database, table_name="invoices"):
    ids = sorted(map(int, database.dump_table(table_name)))
    assert ids == list(range(ids[0], ids[0] + len(ids)))
