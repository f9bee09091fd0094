"""Sends files of JSON lines to Kafka in real time. Arguments: SERVERS DIRECTORY TOPIC_PREFIX

Each subdirectory is a topic, and its files are the partitions. A line is sent once the wall clock has reached its event
time, which must be its last field.
"""

import sys
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

from confluent_kafka import Producer

SEND_INTERVAL_SECONDS = 0.02
EVENT_TIME_SLICE = slice(-len('1970-01-01 00:00:00.000"}\n'), -len('"}\n'))


def send_partition(producer: Producer, topic: str, partition: int, path: Path) -> Iterator[bool]:
    """Yields True whenever the next line is not due yet."""
    time_text = b""
    with path.open("rb") as lines:
        for line in lines:
            while line[EVENT_TIME_SLICE] > time_text:
                yield True
                time_text = datetime.now(UTC).isoformat(" ", "milliseconds").encode()
            producer.produce(topic, line[:-1], partition=partition)


def main() -> None:
    servers, directory, topic_prefix = sys.argv[1:]
    producer = Producer(
        {
            "bootstrap.servers": servers,
            "enable.idempotence": True,
            "compression.type": "lz4",
            "linger.ms": 50,
            "queue.buffering.max.messages": 0,
            "log_level": 2,
        }
    )
    senders = [
        send_partition(producer, topic_prefix + table_directory.name, index, path)
        for table_directory in Path(directory).iterdir()
        for index, path in enumerate(sorted(table_directory.iterdir()))
    ]
    while senders := [sender for sender in senders if next(sender, False)]:
        producer.poll(0)
        time.sleep(SEND_INTERVAL_SECONDS)
    producer.flush()


if __name__ == "__main__":
    main()
