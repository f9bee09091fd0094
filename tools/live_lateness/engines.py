"""The job, which emits the id of every record that is not late, and the processes that run it."""

import json
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from confluent_kafka import Consumer, TopicPartition

from .traffic import SCENARIOS

BINARY = Path(os.environ.get("LOCKSTEP_BINARY", Path(__file__).parents[2] / "build" / "lockstep")).resolve()
WINDOW_MS = 5_000
WATERMARK_DELAY_MS = 4_000
KILL_INTERVAL_SECONDS = 25


def write_job(directory: Path, servers: str, source_options: str = "") -> Path:
    """Creates `directory`, whose name is the suffix of the output topics."""
    options = f"'connector'='kafka', 'properties.bootstrap.servers'='{servers}', 'format'='json'"
    statements = [
        f"""CREATE TABLE {name} (id BIGINT, ts BIGINT, event_time AS TO_TIMESTAMP_LTZ(ts, 3),
  WATERMARK FOR event_time AS event_time - INTERVAL '{WATERMARK_DELAY_MS // 1000}' SECOND)
  WITH ({options}, 'topic'='{name}', 'scan.startup.mode'='earliest-offset',
    'properties.isolation.level'='read_committed'{source_options});
CREATE TABLE {name}_kept (id BIGINT, row_count BIGINT) WITH ({options}, 'topic'='{name}-{directory.name}');
INSERT INTO {name}_kept SELECT id, COUNT(*)
  FROM TABLE(TUMBLE(TABLE {name}, DESCRIPTOR(event_time), INTERVAL '{WINDOW_MS // 1000}' SECOND))
  GROUP BY window_start, window_end, id"""
        for name in SCENARIOS
    ]
    directory.mkdir()
    path = directory / f"{directory.name}.sql"
    path.write_text(";\n".join(statements))
    return path


def start_lockstep(job_path: Path, *options: str) -> subprocess.Popen[bytes]:
    command = [str(BINARY), "run", job_path.name, "--parallelism=2", "--checkpoint-interval=1s", *options]
    with job_path.with_suffix(".log").open("ab") as log:
        return subprocess.Popen(command, cwd=job_path.parent, stdout=log, stderr=log, start_new_session=True)


@contextmanager
def run_lockstep(job_path: Path) -> Iterator[None]:
    process = start_lockstep(job_path, "--report=report.json")
    try:
        yield
    finally:
        process.terminate()
        process.wait()


@contextmanager
def run_lockstep_with_kills(job_path: Path) -> Iterator[None]:
    """Runs three nodes, and kills and restarts all of them every KILL_INTERVAL_SECONDS."""
    is_stopped = threading.Event()

    def restart_periodically() -> None:
        while not is_stopped.is_set():
            with start_lockstep(job_path, "--nodes=3") as process:
                is_stopped.wait(KILL_INTERVAL_SECONDS)
                os.killpg(process.pid, signal.SIGKILL)

    thread = threading.Thread(target=restart_periodically)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def verify_job(job_path: Path) -> bool:
    command: list[str | Path] = [BINARY, "verify", job_path.name, "--trust-overrides"]
    result = subprocess.run(command, cwd=job_path.parent, capture_output=True, text=True)
    print(f"{job_path.stem}: {(result.stderr + result.stdout).splitlines()[-1]}")
    return result.returncode == 0


def read_output_times(servers: str, topic: str) -> dict[int, int]:
    """Returns the timestamp of each kept record's output, by record id."""
    consumer = Consumer(
        {"bootstrap.servers": servers, "group.id": "check", "enable.partition.eof": True, "enable.auto.commit": False}
    )
    consumer.assign([TopicPartition(topic, 0, 0)])
    times: dict[int, int] = {}
    while True:
        for message in consumer.consume(10_000, 0.1):
            if message.error():
                consumer.close()
                return times
            times[json.loads(message.value() or b"")["id"]] = message.timestamp()[1]
