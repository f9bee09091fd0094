"""Runs the Vireo job on a cluster with a live producer, and writes the record. It causes no faults itself."""

import argparse
import contextlib
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kafka_cluster import build_java_command
from kafka_driver import KafkaDriver
from run_kafka_job import (
    SINK_NAMES,
    SINK_PARTITION_COUNT,
    SOURCE_TOPIC,
    build_bounded_options,
    write_kafka_job,
)

from .expected_output import build_generate_command, write_input_files
from .record import Settings, write_json_lines
from .store_observer import StoreObserver, get_time_ms

CLEANUP_SECONDS = 3  # The time that a finished job gets to delete its objects.
DRAIN_TIMEOUT_SECONDS = 120


def create_topics(servers: str, topic_prefix: str, partition_count: int) -> None:
    """The marker topics are created too, so that the consumer can read them from the start."""
    with KafkaDriver(servers) as driver:
        driver.create_topic(topic_prefix + SOURCE_TOPIC, partition_count, {"message.timestamp.type": "LogAppendTime"})
        for sink in SINK_NAMES:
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
    command = build_java_command(*options, *([SOURCE_TOPIC] if mode == "input" else SINK_NAMES))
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


def write_job(arguments: argparse.Namespace, settings: Settings) -> None:
    source_options = f"'scan.watermark.idle-timeout' = '{settings.idle_timeout_ms}ms'"
    if settings.is_bounded:
        write_input_files(arguments.binary, arguments.directory, settings)
        source_options = build_bounded_options(arguments.directory)
    write_kafka_job(arguments.directory, arguments.kafka, source_options, arguments.topic_prefix)


def run_job(arguments: argparse.Namespace, settings: Settings) -> None:
    directory = arguments.directory
    time.sleep(max(0, settings.start_time - 2000 - get_time_ms()) / 1000)
    observer = StoreObserver(arguments.store)
    produce = [*build_generate_command(arguments.binary, settings), "--live", "--property=compression.type=lz4"]
    produce += [f"--kafka={arguments.kafka}", f"--topic={arguments.topic_prefix}{SOURCE_TOPIC}"]
    submit = [arguments.binary, "submit", directory / "kafka.sql", f"--store={arguments.store}"]
    submit.append(f"--checkpoint-interval={settings.checkpoint_interval_ms}ms")
    with contextlib.ExitStack() as processes:
        processes.enter_context(run_process(produce))
        processes.enter_context(run_process(submit))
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
    write_json_lines(directory / "overrides.jsonl", observer.read_overrides())


def record_run(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True)
    settings = Settings(
        arguments.seed,
        arguments.rate,
        arguments.seconds,
        (int(time.time()) + arguments.preparation_seconds) * 1000,
        arguments.checkpoint_interval_ms,
        arguments.idle_timeout_ms,
        arguments.partition_count,
    )
    write_json_lines(arguments.directory / "settings.json", [settings])
    with contextlib.ExitStack() as recorders, ThreadPoolExecutor() as executor:
        preparation = executor.submit(write_job, arguments, settings)
        create_topics(arguments.kafka, arguments.topic_prefix, settings.partition_count)
        recorders.enter_context(run_recorder(arguments, "input", "sent"))
        recorders.enter_context(run_recorder(arguments, "output", "received"))
        preparation.result()
        print(f"ready {(settings.start_time - get_time_ms()) / 1000:.1f} s before the first bid", flush=True)
        run_job(arguments, settings)
    with run_recorder(arguments, "output", "reread"):
        pass
