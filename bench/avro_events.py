"""Encodes the trades and the baskets of the benchmark as Avro: bare values, and container files of them."""

import json
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import islice
from random import Random
from typing import Any

from event_generators import draw_basket, draw_trade

SYNC_MARKER = bytes(range(16))
BLOCK_RECORD_COUNT = 1000
NOT_NULL_BRANCH = b"\x02"
TIMESTAMP_TYPE = {"type": "long", "logicalType": "timestamp-millis"}


def encode_scalar(value: int | str) -> bytes:
    """Returns the Avro encoding of a string or of a non-negative integer."""
    if isinstance(value, str):
        text = value.encode()
        return encode_scalar(len(text)) + text
    encoded = bytearray()
    value <<= 1
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def encode_value(value: Any, avro_type: Any) -> bytes:
    """Encodes a value in which nothing is null. A record is a dict, or a sequence of its fields."""
    if isinstance(avro_type, list):
        return NOT_NULL_BRANCH + encode_value(value, avro_type[1])
    if isinstance(value, int | str):
        return encode_scalar(value)
    if avro_type["type"] == "record":
        fields = zip(value.values() if isinstance(value, dict) else value, avro_type["fields"], strict=True)
        return b"".join(encode_value(field_value, field["type"]) for field_value, field in fields)
    if avro_type["type"] == "map":
        items = [encode_scalar(key) + encode_value(item, avro_type["values"]) for key, item in value.items()]
    else:
        items = [encode_value(item, avro_type["items"]) for item in value]
    return (encode_scalar(len(items)) + b"".join(items) if items else b"") + encode_scalar(0)


def create_record_type(name: str, **field_types: Any) -> Any:
    fields = [{"name": field_name, "type": ["null", field_type]} for field_name, field_type in field_types.items()]
    return {"type": "record", "name": name, "fields": fields}


@dataclass(frozen=True)
class AvroEvents:
    """Records of the fields that `draw_fields` returns, followed by the event time."""

    record_type: Any
    draw_fields: Callable[[Random], tuple[Any, ...]]

    def generate_values(self, random: Random, times_ms: Iterator[int]) -> Iterator[bytes]:
        for time_ms in times_ms:
            yield encode_value((*self.draw_fields(random), time_ms), self.record_type)

    def generate_container(self, random: Random, times_ms: Iterator[int]) -> Iterator[bytes]:
        """Yields the header and the uncompressed blocks of a container file."""
        metadata = encode_value({"avro.schema": json.dumps(self.record_type)}, {"type": "map", "values": "string"})
        yield b"Obj\x01" + metadata + SYNC_MARKER
        values = self.generate_values(random, times_ms)
        while block := list(islice(values, BLOCK_RECORD_COUNT)):
            content = b"".join(block)
            yield encode_scalar(len(block)) + encode_scalar(len(content)) + content + SYNC_MARKER

    def generate_messages(self, random: Random, times_ms: Iterator[int]) -> Iterator[bytes]:
        """Yields the same values, each after its 2-byte length: the framing that tools/flink-baseline reads."""
        for value in self.generate_values(random, times_ms):
            yield len(value).to_bytes(2, "big") + value


TRADES = AvroEvents(
    create_record_type(
        "record",
        trade_id="long",
        account_id="long",
        symbol="string",
        venue="string",
        quantity="int",
        price_cents="long",
        remark="string",
        event_time=TIMESTAMP_TYPE,
    ),
    draw_trade,
)
ITEM_TYPE = create_record_type(
    "item", sku="string", title="string", category="string", quantity="int", price_cents="long"
)
BASKETS = AvroEvents(
    create_record_type(
        "record",
        basket_id="long",
        customer=create_record_type("customer", id="long", country="string"),
        items={"type": "array", "items": ["null", ITEM_TYPE]},
        attributes={"type": "map", "values": ["null", "string"]},
        event_time=TIMESTAMP_TYPE,
    ),
    draw_basket,
)


def generate_trade_container(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    return TRADES.generate_container(random, times_ms)


def generate_trade_messages(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    return TRADES.generate_messages(random, times_ms)


def generate_basket_container(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    return BASKETS.generate_container(random, times_ms)


def generate_basket_messages(random: Random, _partition_index: int, times_ms: Iterator[int]) -> Iterator[bytes]:
    return BASKETS.generate_messages(random, times_ms)
