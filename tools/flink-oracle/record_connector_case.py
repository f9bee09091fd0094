"""Runs a case of tests/connector_cases on Flink, and saves its files and its tables in the schema `results`."""

import argparse
import os
import shutil
import tempfile
from pathlib import Path

from flink_job import FlinkJob
from postgres_server import PASSWORD, PASSWORD_VARIABLE, PostgresServer


def record_case(case_directory: Path, working_directory: Path, server: PostgresServer) -> None:
    expected_directory = case_directory / "expected"
    database = server.create_database()
    if (case_directory / "schema.sql").exists():
        database.execute_sql((case_directory / "schema.sql").read_text())
    sql = (case_directory / "job.sql").read_text()
    sql = sql.replace("${env:DATABASE_URL}", database.get_url()).replace(f"${{env:{PASSWORD_VARIABLE}}}", PASSWORD)
    sql = sql.replace("'input/", f"'{case_directory}/input/").replace("'output/", f"'{working_directory}/output/")
    (working_directory / "job.sql").write_text(sql)
    with FlinkJob(working_directory / "job.sql", parallelism=1) as job:
        job.wait_until_finished()
    expected_directory.mkdir()
    for name in database.execute_sql("SELECT tablename FROM pg_tables WHERE schemaname = 'results'"):
        rows = database.dump_table(f"results.{name}")
        (expected_directory / name).write_text("".join(f"{row}\n" for row in rows))
    for sink_directory in working_directory.glob("output/*"):
        (expected_directory / sink_directory.name).mkdir()
        for index, path in enumerate(sorted(sink_directory.glob("part-*"))):
            shutil.copy(path, expected_directory / sink_directory.name / f"part-{index}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case_directory", type=Path)
    case_directory = parser.parse_args().case_directory.resolve()
    os.environ["TZ"] = "UTC"
    with tempfile.TemporaryDirectory() as working_directory, PostgresServer() as server:
        record_case(case_directory, Path(working_directory), server)


if __name__ == "__main__":
    main()
