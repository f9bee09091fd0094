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
