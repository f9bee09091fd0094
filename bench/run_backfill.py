#!/usr/bin/env python3
"""Times backfills of the same records from Kafka topics with even, and with hot, sparse and empty partitions.

Run it with PYTHONPATH=tools/servers.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from confluent_kafka import Producer
from kafka_cluster import KafkaCluster
from kafka_driver import KafkaDriver
from workload_definitions import PROJECT_DIRECTORY

START_MS = 1_700_000_040_000
RECORD_INTERVAL_MS = 2
WINDOW_RECORD_COUNT = 60_000 // RECORD_INTERVAL_MS
IDLE_TIMEOUT_MS = 500


def choose_uneven_partition(index: int) -> int:
    """One partition gets 80% of the records, three get nearly all others, and 16 share one in 1,000."""
    if index % 1000 == 999:
        return 4 + index // 1000 % 16
    return 0 if index % 10 < 8 else 1 + index // 10 % 3


# The partition count, and the partition of each record.
TOPICS: dict[str, tuple[int, Callable[[int], int]]] = {
    "even": (20, lambda index: index % 20),
    "uneven": (20, choose_uneven_partition),
    "uneven-and-empty": (21, choose_uneven_partition),
}


def produce_topics(servers: str, record_count: int) -> None:
    with KafkaDriver(servers) as driver:
        for topic, (partition_count, _) in TOPICS.items():
            driver.create_topic(topic, partition_count, {"retention.ms": -1})
    producer = Producer({"bootstrap.servers": servers, "compression.type": "lz4", "linger.ms": "1000"})
    for index in range(record_count):
        timestamp = START_MS + index * RECORD_INTERVAL_MS
        value = b'{"id":%d,"ts":%d}' % (index, timestamp)
        for topic, (_, choose_partition) in TOPICS.items():
            producer.produce(topic, value, partition=choose_partition(index), timestamp=timestamp)
        if index % 30_000 == 0:
            producer.flush()
    producer.flush()


def time_backfill(binary: Path, servers: str, topic: str, window_count: int) -> tuple[float, float]:
    """Returns the seconds until all but the last window are committed, and the job's CPU-seconds."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        (directory / "job.sql").write_text(f"""
            CREATE TABLE events (id BIGINT, ts BIGINT, t AS TO_TIMESTAMP_LTZ(ts, 3),
              WATERMARK FOR t AS t - INTERVAL '5' SECOND)
            WITH ('connector' = 'kafka', 'properties.bootstrap.servers' = '{servers}', 'topic' = '{topic}',
              'format' = 'json', 'scan.startup.mode' = 'earliest-offset',
              'scan.watermark.idle-timeout' = '{IDLE_TIMEOUT_MS} ms');
            CREATE TABLE counts WITH ('connector' = 'filesystem', 'path' = 'output', 'format' = 'csv') AS
            SELECT COUNT(id) AS record_count FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' MINUTE))
            GROUP BY window_start, window_end""")
        command = [
            str(binary),
            "run",
            "job.sql",
            "--parallelism=2",
            "--checkpoint-interval=100ms",
            "--report=report.json",
        ]
        start_time = time.monotonic()
        counts: list[str] = []
        with subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL) as process:
            while len(counts) < window_count - 1 and process.poll() is None:
                time.sleep(0.02)
                counts = [line for path in directory.glob("output/part*") for line in path.read_text().split()]
            seconds = time.monotonic() - start_time
            process.terminate()
        if counts != [str(WINDOW_RECORD_COUNT)] * (window_count - 1):
            raise ValueError(f"topic {topic} gave the counts {counts}")
        return seconds, json.loads((directory / "report.json").read_text())["cpu_seconds"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument(
        "--binaries", type=Path, nargs="+", default=[PROJECT_DIRECTORY / "build/lockstep"], help="to compare"
    )
    parser.add_argument("--windows", type=int, default=400, help=f"each has {WINDOW_RECORD_COUNT} records")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each program on each topic")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, KafkaCluster(Path(directory)) as cluster:
        servers = cluster.get_bootstrap_servers()
        produce_topics(servers, arguments.windows * WINDOW_RECORD_COUNT)
        for binary in arguments.binaries * arguments.repeats:
            for topic in TOPICS:
                seconds, cpu_seconds = time_backfill(binary.resolve(), servers, topic, arguments.windows)
                print(f"{binary} {topic}: {seconds:.2f} s, {cpu_seconds:.2f} CPU-s", flush=True)


if __name__ == "__main__":
    main()
