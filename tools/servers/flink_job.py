"""Runs a SQL job on unmodified Flink with Kafka, JDBC, Avro, Parquet and Protobuf, on loopback."""

import subprocess
from pathlib import Path
from typing import Self

from server_process import LOOPBACK_HOST, run_installer

KAFKA_CONNECTOR_ARTIFACT = "org.apache.flink:flink-sql-connector-kafka:4.0.1-2.0"
ARTIFACTS = (KAFKA_CONNECTOR_ARTIFACT, "org.apache.flink:flink-sql-avro-confluent-registry:2.2.0")
JDBC_CONNECTOR_VERSION = "4.1.0-2.2"
PARQUET_ARTIFACTS = (
    "org.apache.flink:flink-sql-parquet:2.2.0",
    "org.apache.hadoop:hadoop-client-api:3.4.2",
    "org.apache.hadoop:hadoop-client-runtime:3.4.2",
)
PROTOBUF_ARTIFACTS = ("org.apache.flink:flink-protobuf:2.2.0", "com.google.protobuf:protobuf-java:4.32.1")
HOST_OPTIONS = (
    "rest.bind-address",
    "rest.address",
    "jobmanager.bind-host",
    "taskmanager.bind-host",
    "taskmanager.host",
)


def compile_protobuf_classes(proto_path: Path, class_directory: Path) -> None:
    """A FlinkJob loads them if `class_directory` is `classes` beside its SQL file."""
    subprocess.run(["protoc", f"--java_out={class_directory}", f"-I{proto_path.parent}", proto_path], check=True)
    library = run_installer("install_maven_artifact.sh", PROTOBUF_ARTIFACTS[1])
    compiler = run_installer("install_jdk.sh") / "bin/javac"
    subprocess.run([compiler, "-nowarn", "-cp", f"{library}/*", *class_directory.rglob("*.java")], check=True)


class FlinkJob:
    """A context manager that kills the job at the end."""

    def __init__(
        self, sql_path: Path, savepoint: str | None = None, parallelism: int = 2, is_timed: bool = False
    ) -> None:
        options = dict.fromkeys(HOST_OPTIONS, LOOPBACK_HOST) | {
            "parallelism.default": str(parallelism),
            "execution.checkpointing.interval": "10s" if is_timed else "500ms",
            "pipeline.object-reuse": str(is_timed).lower(),
            "restart-strategy.type": "none",
        }
        if is_timed:  # The default storage holds only 5 MB of each task's state.
            options["execution.checkpointing.dir"] = (sql_path.parent / "flink-checkpoints").resolve().as_uri()
        if savepoint is not None:
            options["execution.state-recovery.path"] = savepoint
        directories = [run_installer("install_flink.sh") / "stock"]
        artifacts: tuple[str, ...] = ARTIFACTS + (PARQUET_ARTIFACTS if "'parquet'" in sql_path.read_text() else ())
        artifacts += PROTOBUF_ARTIFACTS if "'protobuf'" in sql_path.read_text() else ()
        directories += [run_installer("install_maven_artifact.sh", artifact) for artifact in artifacts]
        if "'jdbc'" in sql_path.read_text():
            directories.append(run_installer("install_maven_dependencies.sh", "flink-jdbc", JDBC_CONNECTOR_VERSION))
        class_path = ":".join(f"{directory}/*" for directory in directories) + f":{sql_path.parent}/classes"
        command = [
            str(run_installer("install_jdk.sh") / "bin/java"),
            *(("-Xmx8g", "-XX:+UseParallelGC") if is_timed else ("-Xmx2g", "-XX:TieredStopAtLevel=1")),
            *("-Dlog4j2.level=OFF", f"-Djava.io.tmpdir={sql_path.parent}"),
            *("-cp", class_path, str(Path(__file__).with_name("FlinkJob.java")), str(sql_path)),
            *(f"{key}={value}" for key, value in options.items()),
        ]
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.kill()
        self._process.wait()

    def wait_until_finished(self) -> None:
        """For a job with bounded input."""
        self._finish("")

    def stop_with_savepoint(self, directory: Path) -> str:
        """Returns the savepoint's location."""
        return self._finish(directory.as_uri()).splitlines()[-1]

    def _finish(self, command: str) -> str:
        output, _ = self._process.communicate(command + "\n", timeout=300)
        if self._process.returncode != 0:
            raise RuntimeError(f"Flink exited with status {self._process.returncode}")
        return output
