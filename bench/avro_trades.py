"""Encodes the trades of workloads/trades as Avro: bare values, and a container file of them."""

import json
from collections.abc import Iterator
from itertools import islice
from random import Random

from event_generators import draw_trade

FIELD_TYPES = {
    "trade_id": "long",
    "account_id": "long",
    "symbol": "string",
    "venue": "string",
    "quantity": "int",
    "price_cents": "long",
    "remark": "string",
    "event_time": {"type": "long", "logicalType": "timestamp-millis"},
}
SYNC_MARKER = bytes(range(16))
BLOCK_RECORD_COUNT = 1000
NOT_NULL_BRANCH = b"\x02"


def encode_value(value: int | str) -> bytes:
    """Returns the Avro encoding of a string or of a non-negative integer."""
    if isinstance(value, str):
        text = value.encode()
        return encode_value(len(text)) + text
    encoded = bytearray()
    value <<= 1
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def generate_avro_values(random: Random, times_ms: Iterator[int]) -> Iterator[bytes]:
    for time_ms in times_ms:
        fields: list[int | str] = [*draw_trade(random), time_ms]
        yield NOT_NULL_BRANCH + NOT_NULL_BRANCH.join(map(encode_value, fields))


def generate_avro_container(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Yields the header and the uncompressed blocks of a container file."""
    fields = [{"name": name, "type": ["null", field_type]} for name, field_type in FIELD_TYPES.items()]
    schema = json.dumps({"type": "record", "name": "record", "fields": fields})
    metadata: list[int | str] = [1, "avro.schema", schema, 0]
    yield b"Obj\x01" + b"".join(map(encode_value, metadata)) + SYNC_MARKER
    values = generate_avro_values(random, times_ms)
    while block := list(islice(values, BLOCK_RECORD_COUNT)):
        content = b"".join(block)
        yield encode_value(len(block)) + encode_value(len(content)) + content + SYNC_MARKER


def generate_avro_messages(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    """Yields the same values, each after its 2-byte length: the framing that tools/flink-baseline reads."""
    for value in generate_avro_values(random, times_ms):
        yield len(value).to_bytes(2, "big") + value
