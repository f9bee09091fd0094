"""Writes a sequence's input and reads its destinations, with Kafka's Java clients."""

import csv
import datetime
import json
import operator
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from kafka_driver import KafkaDriver, Message
from server_process import wait_until

from .avro_files import read_avro_rows
from .checker import PARTITION_COUNT, Event, Marker, Row, Snapshot, ViolationError
from .job import Destination

START_TIME = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)
MAX_MESSAGE_BYTES = 20_000


def encode_event(id_: int, event: Event) -> Message:
    event_time = (START_TIME + datetime.timedelta(seconds=id_)).strftime("%Y-%m-%d %H:%M:%S")
    # Hexadecimal digits of a power do not compress below the limit.
    padding = f"{3 ** (6 * MAX_MESSAGE_BYTES):x}" if event.is_oversized else ""
    fields = {"id": id_, "amount": event.amount, "padding": padding, "event_time": event_time}
    return Message(json.dumps(fields), id_ % PARTITION_COUNT)


def split_line(line: str) -> list[Any]:
    return list(json.loads(line).values()) if line.startswith("{") else next(csv.reader([line]))


def read_records(path: Path) -> list[list[Any]]:
    if path.suffix != ".avro":
        return [split_line(line) for line in path.read_text().splitlines()]
    try:
        return read_avro_rows(path.read_bytes())
    except ValueError as error:
        raise ViolationError("unreadable file", f"{path.name}: {error}") from error


def parse_row(fields: list[Any], directory_name: str = "") -> Row:
    def parse_second(text: str) -> int:
        return int((datetime.datetime.fromisoformat(f"{text}Z") - START_TIME).total_seconds())

    if directory_name.startswith("version="):
        fields.insert(0, directory_name.removeprefix("version="))
    return Row(int(fields[0]), int(fields[1]), parse_second(fields[2]), parse_second(fields[3]), int(fields[4]))


def parse_message(message: Message) -> Row:
    return parse_row(split_line(message.value or ""))


def parse_marker(text: str) -> Marker:
    fields = json.loads(text)
    watermarks = fields["watermark"], fields.get("output_watermark", fields["watermark"])
    return Marker(*(watermark / 1000 - START_TIME.timestamp() for watermark in watermarks))


def read_directory(directory: Path) -> Snapshot:
    marker_path = max(directory.glob("_lockstep/complete-*"), default=None)
    try:
        marker = parse_marker(marker_path.read_text()) if marker_path else Marker()
    except FileNotFoundError:  # A later marker has replaced it.
        return read_directory(directory)
    paths = directory.glob("version=*/part-*" if any(directory.glob("version=*")) else "part-*")
    return Snapshot(marker, [parse_row(fields, path.parent.name) for path in paths for fields in read_records(path)])


def read_row_positions(driver: KafkaDriver, topic: str) -> list[tuple[Row, tuple[int, int]]]:
    """Returns each committed row with its partition and offset."""
    return [
        (parse_message(message), (message.partition or 0, message.offset or 0)) for message in driver.consume(topic)
    ]


def read_topic(driver: KafkaDriver, topic: str) -> Snapshot:
    markers: dict[str, Marker] = {}
    for message in driver.consume(f"_lockstep.{topic}"):
        if message.key and message.value and message.key.startswith("complete/"):
            marker = parse_marker(message.value)
            if marker.is_behind(markers.get(message.key, marker)):
                raise ViolationError("marker moved backward", f"{message.key} at offset {message.offset}")
            markers[message.key] = marker
    high_watermarks = driver.list_end_offsets(topic, "read_uncommitted")
    positions = read_row_positions(driver, topic)
    marker = Marker(*map(max, zip(Marker(), *markers.values(), strict=True)))
    return Snapshot(marker, [row for row, _ in positions], high_watermarks, dict(positions))


def read_rows_below(driver: KafkaDriver, topic: str, end_offsets: Sequence[int]) -> list[tuple[Row, tuple[int, int]]]:
    """Waits for the open transactions below `end_offsets`, which hide the committed rows after them."""
    wait_until(
        lambda: all(map(operator.ge, driver.list_end_offsets(topic, "read_committed"), end_offsets)),
        f"the open transactions of {topic} to end",
    )
    return [
        (row, (partition, offset))
        for row, (partition, offset) in read_row_positions(driver, topic)
        if offset < end_offsets[partition]
    ]


def read_destination(driver: KafkaDriver, directory: Path, destination: Destination) -> Snapshot:
    if destination.connector == "kafka":
        return read_topic(driver, destination.name)
    return read_directory(directory / destination.name)
