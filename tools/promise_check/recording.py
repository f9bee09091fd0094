"""Runs a job on a cluster with a live producer, and writes the record. It causes no faults itself."""

import argparse
import contextlib
import dataclasses
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kafka_cluster import build_java_command
from kafka_driver import KafkaDriver
from run_kafka_job import SINK_PARTITION_COUNT, build_bounded_options

from .expected_output import build_generate_command, write_input_files
from .postgres_recorder import PostgresRecorder
from .record import Edit, Settings, write_json_lines
from .store_observer import StoreObserver, get_time_ms
from .workload import ADDED_SINK, FILE_OPTIONS, WORKLOADS

CLEANUP_SECONDS = 3  # The time that a finished job gets to delete its objects.
DRAIN_TIMEOUT_SECONDS = 120
EDIT_TIMEOUT_MS = 120_000


def create_topics(servers: str, topic_prefix: str, settings: Settings) -> None:
    """The marker topics are created too, so that the consumer can read them from the start."""
    workload = WORKLOADS[settings.workload]
    source_settings = {"message.timestamp.type": "LogAppendTime"}
    with KafkaDriver(servers) as driver:
        for table in workload.table_names:
            driver.create_topic(topic_prefix + table, settings.partition_count, source_settings)
        for sink in workload.list_sinks(settings.edit_count):
            driver.create_topic(topic_prefix + sink, SINK_PARTITION_COUNT)
            driver.create_topic(f"_lockstep.{topic_prefix}{sink}", settings={"cleanup.policy": "compact"})


@contextlib.contextmanager
def run_process(command: Sequence[str | Path]) -> Iterator[None]:
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def run_recorder(arguments: argparse.Namespace, mode: str, directory_name: str) -> Iterator[None]:
    """Records until the block has ended and the topics have been read to their ends."""
    options = ["-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=off", str(Path(__file__).with_name("Recorder.java"))]
    options += [mode, arguments.kafka, str(arguments.directory / directory_name), arguments.topic_prefix]
    workload = WORKLOADS[arguments.workload]
    names = workload.table_names if mode == "input" else workload.list_sinks(arguments.edit_count)
    command = build_java_command(*options, *names)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            if process.stdout.readline():
                yield
            process.communicate(timeout=DRAIN_TIMEOUT_SECONDS)
        finally:
            process.kill()
    if process.returncode != 0:
        raise RuntimeError(f"the recorder of {directory_name} exited with status {process.returncode}")


@contextlib.contextmanager
def record_sinks(arguments: argparse.Namespace) -> Iterator[None]:
    with contextlib.ExitStack() as recorders:
        if arguments.postgres:
            postgres_recorder = PostgresRecorder(arguments.postgres, WORKLOADS[arguments.workload])
            recorders.enter_context(postgres_recorder.record_tables(arguments.directory))
        recorders.enter_context(run_recorder(arguments, "output", "received"))
        yield


def write_job(arguments: argparse.Namespace, settings: Settings) -> None:
    """Writes the SQL after each number of edits to edit-NUMBER.sql."""
    workload = WORKLOADS[settings.workload]
    if settings.is_bounded or settings.workload == "billing":
        write_input_files(arguments.binary, arguments.directory, settings)
    kafka_options = f"'connector' = 'kafka', 'properties.bootstrap.servers' = '{arguments.kafka}'"
    table_options = {}
    for name in workload.table_names + workload.list_sinks(settings.edit_count):
        options = f"{kafka_options}, 'topic' = '{arguments.topic_prefix}{name}'"
        if name in workload.table_names:
            idle_option = f"'scan.watermark.idle-timeout' = '{settings.idle_timeout_ms}ms'"
            options += ", 'scan.startup.mode' = 'earliest-offset', "
            options += build_bounded_options(arguments.directory, name) if settings.is_bounded else idle_option
        elif settings.postgres and name in workload.postgres_sinks:
            options = (
                f"'connector' = 'jdbc', 'url' = 'jdbc:postgresql://{settings.postgres}', 'table-name' = '{name}', "
            )
            options += "'username' = '${env:PGUSER}', 'password' = '${env:PGPASSWORD}'"
        elif name.startswith(ADDED_SINK):
            options += ", 'sink.gaps.acknowledged-until' = '9999-12-31'"
        table_options[name] = options if "'jdbc'" in options else f"{options}, 'format' = 'json'"
    for number in range(settings.edit_count + 1):
        sql = FILE_OPTIONS.sub(lambda match: table_options[match[1]], workload.build_edited_sql(number))
        (arguments.directory / f"edit-{number}.sql").write_text(sql)


def build_submit_command(arguments: argparse.Namespace, edit_number: int) -> list[str]:
    options = [f"--store={arguments.store}", f"--checkpoint-interval={arguments.checkpoint_interval_ms}ms"]
    return [arguments.binary, "submit", arguments.directory / f"edit-{edit_number}.sql", "--name=kafka", *options]


def submit_edit(arguments: argparse.Namespace, edit_number: int) -> Edit:
    """Repeats the command until it succeeds, as docs/changing-jobs.md tells a user to do."""
    command = [*build_submit_command(arguments, edit_number), "--allow-changes"]
    start_time, errors = get_time_ms(), []
    while (result := subprocess.run(command, capture_output=True, text=True, check=False)).returncode != 0:
        errors.append(f"exit status {result.returncode}: {result.stderr}")
        if get_time_ms() > start_time + EDIT_TIMEOUT_MS:
            raise TimeoutError(f"edit {edit_number} was not accepted within {EDIT_TIMEOUT_MS} ms: {errors[-1]}")
        time.sleep(1)
    return Edit(start_time, get_time_ms(), result.stdout, errors)


def build_produce_command(arguments: argparse.Namespace, settings: Settings) -> list[str]:
    if settings.workload == "billing":
        script_path = str(Path(__file__).with_name("file_producer.py"))
        return [sys.executable, script_path, arguments.kafka, arguments.directory / "input", arguments.topic_prefix]
    options = [f"--kafka={arguments.kafka}", f"--topic={arguments.topic_prefix}bid", "--property=compression.type=lz4"]
    return [*build_generate_command(arguments.binary, settings), "--live", *options]


def run_job(arguments: argparse.Namespace, settings: Settings) -> None:
    directory = arguments.directory
    time.sleep(max(0, settings.start_time - 2000 - get_time_ms()) / 1000)
    observer = StoreObserver(arguments.store)
    with contextlib.ExitStack() as processes:
        processes.enter_context(run_process(build_produce_command(arguments, settings)))
        processes.enter_context(run_process(build_submit_command(arguments, 0)))
        input_end_time = max(settings.end_time, get_time_ms())
        deadline = input_end_time + DRAIN_TIMEOUT_SECONDS * 1000
        if not settings.is_bounded:
            observer.observe_job(deadline, settings.final_watermark)
            stop = [arguments.binary, "stop", "kafka", f"--store={arguments.store}"]
            processes.enter_context(run_process(stop))
        observer.observe_job(deadline)
        time.sleep(CLEANUP_SECONDS)
    observer.record_listing()
    write_json_lines(directory / "log.jsonl", observer.log)
    write_json_lines(directory / "listings.jsonl", observer.listings)
    write_json_lines(directory / "overrides.jsonl", observer.read_overrides(settings.partition_count))


def create_record_directory(arguments: argparse.Namespace) -> Settings:
    values = vars(arguments) | {"start_time": (int(time.time()) + arguments.preparation_seconds) * 1000}
    settings = Settings(**{field.name: values[field.name] for field in dataclasses.fields(Settings)})
    arguments.directory.mkdir(parents=True)
    write_json_lines(arguments.directory / "settings.json", [settings])
    return settings


def record_run(arguments: argparse.Namespace) -> None:
    settings = create_record_directory(arguments)
    with contextlib.ExitStack() as recorders, ThreadPoolExecutor() as executor:
        preparation = executor.submit(write_job, arguments, settings)
        create_topics(arguments.kafka, arguments.topic_prefix, settings)
        recorders.enter_context(run_recorder(arguments, "input", "sent"))
        recorders.enter_context(record_sinks(arguments))
        preparation.result()
        print(f"ready {(settings.start_time - get_time_ms()) / 1000:.1f} s before the first bid", flush=True)
        run_job(arguments, settings)
    with run_recorder(arguments, "output", "reread"):
        pass
