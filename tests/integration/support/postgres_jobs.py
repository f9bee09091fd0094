"""Jobs that read or write PostgreSQL."""

import shutil

from kafka_jobs import format_options
from lockstep_command import CONNECTOR_CASES_DIRECTORY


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


def write_sequence_job(directory, sink_options, last_id=10**9):
    """The job writes the ids from 1 on to the table `invoices (id)`, 200 in each second."""
    source_options = {"connector": "datagen", "rows-per-second": 200, "fields.id.kind": "sequence"}
    source_options |= {"fields.id.start": 1, "fields.id.end": last_id}
    write_copy_job(directory, source_options, sink_options, "id BIGINT")


def wait_for_more_invoices(job, database):
    row_count = database.count_rows("invoices")
    job.wait_until(lambda: database.count_rows("invoices") > row_count, f"more than {row_count} rows")


def assert_whole_sequence(database, table_name="invoices"):
    ids = sorted(map(int, database.dump_table(table_name)))
    assert ids == list(range(1, len(ids) + 1))
