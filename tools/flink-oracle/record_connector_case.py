"""Runs a case of tests/connector_cases on Flink, and saves its files and its tables in the schema `results`."""

import argparse
import contextlib
import os
import re
import shutil
import tempfile
from pathlib import Path

from flink_job import FlinkJob, compile_protobuf_classes
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from postgres_server import PASSWORD, PASSWORD_VARIABLE, PostgresServer


def record_case(case_directory: Path, working_directory: Path, server: PostgresServer) -> None:
    expected_directory = case_directory / "expected"
    database = server.create_database()
    if (case_directory / "schema.sql").exists():
        database.execute_sql((case_directory / "schema.sql").read_text())
    (working_directory / "classes").mkdir()
    for path in case_directory.glob("*.proto"):
        compile_protobuf_classes(path, working_directory / "classes")
    paths = [case_directory / name for name in ("load.sql", "job.sql", "dump.sql") if (case_directory / name).exists()]
    variables = {"DATABASE_URL": database.get_url(), PASSWORD_VARIABLE: PASSWORD, "TOPIC_PREFIX": ""}
    with contextlib.ExitStack() as stack:
        if topics := set(re.findall(r"\$\{env:TOPIC_PREFIX}(\w+)", (case_directory / "job.sql").read_text())):
            variables["BROKERS"] = stack.enter_context(
                KafkaCluster(working_directory / "kafka")
            ).get_bootstrap_servers()
            with KafkaDriver(variables["BROKERS"]) as driver:
                for topic in topics:
                    driver.create_topic(topic, 1)
        for path in paths:
            sql = re.sub(r"\$\{env:(\w+)}", lambda match: variables[match[1]], path.read_text())
            sql = re.sub(r"'protobuf.descriptor-file' = '[^']*',", "", sql)
            sql = sql.replace("'input/", f"'{case_directory}/input/").replace(
                "'output/", f"'{working_directory}/output/"
            )
            (working_directory / path.name).write_text(sql)
            with FlinkJob(working_directory / path.name, parallelism=1) as job:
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
