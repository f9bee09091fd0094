"""Builds and runs jobs that read and write Kafka."""

import json
import signal
import subprocess
import uuid

from kafka_driver import Message
from lockstep_command import BINARY, read_committed_rows, run_lockstep
from server_process import wait_until

FILE_SINK = {"connector": "filesystem", "path": "output/results", "format": "json"}
BOUNDED = {"scan.bounded.mode": "latest-offset"}


def create_topic(driver, partition_count=1, **options):
    topic = f"topic-{uuid.uuid4().hex[:12]}"
    driver.create_topic(topic, partition_count, **options)
    return topic


def get_table_options(cluster, topic, listener="PLAINTEXT"):
    return {
        "connector": "kafka",
        "topic": topic,
        "properties.bootstrap.servers": cluster.get_bootstrap_servers(listener),
        "scan.startup.mode": "earliest-offset",
        "format": "json",
    }


def format_options(options):
    return ", ".join(f"'{key}' = '{value}'" for key, value in options.items() if value is not None)


def write_job(
    directory, source, sink=FILE_SINK, source_columns="id INT", sink_columns="id INT", query="SELECT * FROM events"
):
    directory.mkdir(exist_ok=True)
    (directory / "job.sql").write_text(
        f"CREATE TABLE events ({source_columns}) WITH ({format_options(source)});\n"
        f"CREATE TABLE results ({sink_columns}) WITH ({format_options(sink)});\n"
        f"INSERT INTO results {query};\n"
    )
    return directory


def make_messages(ids, partition_count=1, padding_size=0):
    padding = "x" * padding_size
    return [Message(json.dumps({"id": id_, "padding": padding}), id_ % partition_count) for id_ in ids]


def read_file_rows(directory):
    return [json.loads(row) for row in read_committed_rows(directory / "output").get("results", [])]


def read_file_ids(directory):
    return sorted(row["id"] for row in read_file_rows(directory))


def consume_ids(driver, topic, isolation_level="read_committed"):
    return sorted(json.loads(message.value)["id"] for message in driver.consume(topic, isolation_level))


def run_job(directory, expected_status=0):
    return run_lockstep(directory, "run", "job.sql", "--parallelism", 2, expected_status=expected_status, timeout=120)


class RunningJob:
    """`lockstep run` in the background, as a context manager that kills it at the end."""

    def __init__(self, directory, *arguments):
        self._log_path = directory / f"run-{uuid.uuid4().hex[:8]}.log"
        command = [
            BINARY,
            "run",
            "job.sql",
            "--checkpoint-interval",
            "100ms",
            "--parallelism",
            "2",
            *map(str, arguments),
        ]
        with self._log_path.open("wb") as log:
            self.process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        print(self._log_path.read_text())

    def wait_until(self, condition, description):
        def check_condition():
            assert self.process.poll() is None, self._log_path.read_text()
            return condition()

        wait_until(check_condition, description)

    def wait_for_exit(self, expected_status):
        """Returns the job's log."""
        assert self.process.wait(timeout=120) == expected_status
        return self._log_path.read_text()

    def stop(self):
        self.process.send_signal(signal.SIGTERM)
        return self.wait_for_exit(0)
