"""Lockstep and unmodified Flink copy the same unusual Kafka messages, and must write the same bytes."""

import dataclasses
import json

import pytest
from flink_job import FlinkJob
from json_server import run_json_server
from kafka_driver import Message
from kafka_jobs import BOUNDED, create_topic, format_options, get_table_options, run_job

pytestmark = pytest.mark.xdist_group("avro")

# Maps each byte to one character.
RAW_BYTES = {
    f"{part}.{role}.encoding": "ISO-8859-1" for part in ("key", "value") for role in ("serializer", "deserializer")
}


@dataclasses.dataclass
class Case:
    columns: str
    messages: list[Message]
    source_options: dict
    sink_options: dict = dataclasses.field(default_factory=dict)
    expected_row_count: int = 1


def make_record(*fields, name="Event"):
    """Each field is its name, its type and optionally its other attributes."""
    return {"type": "record", "name": name, "fields": [dict(*rest, name=key, type=kind) for key, kind, *rest in fields]}


def make_enum(*symbols):
    return {"type": "enum", "name": "Kind", "symbols": symbols, "default": "UNKNOWN"}


HOST = make_record(("host", "string", {"default": "none"}), name="com.example.Host")
REGISTRY_RESPONSES = {
    "/subjects/host/versions/1": {"subject": "host", "version": 1, "id": 99, "schema": json.dumps(HOST)}
}


def register_avro_case(columns, payload, writer_schema, reader_schema=None, **response):
    schema_id = len(REGISTRY_RESPONSES)
    REGISTRY_RESPONSES[f"/schemas/ids/{schema_id}"] = {"schema": json.dumps(writer_schema), **response}
    options = {"format": "avro-confluent", "avro-confluent.schema": reader_schema and json.dumps(reader_schema)}
    return Case(columns, [Message(f"\0\0\0\0{chr(schema_id)}{payload}")], options)


RAW_PAIR = {"format": "raw", "key.format": "raw", "key.fields": "k", "value.fields-include": "EXCEPT_KEY"}
RAW_TEXTS = [Message("a", key="b"), Message("", key=""), Message("c"), Message(None, key="d")]
RAW_NUMBERS = [Message("\x3f\xf8\0\0\0\0\0\0", key="\xfe\xff"), Message("\xff" * 8, key="\1\0")]
CASES = {
    "avro_enum_default": register_avro_case(
        "kind STRING NOT NULL",
        "\4",
        make_record(("kind", make_enum("UNKNOWN", "A", "NEW"))),
        make_record(("kind", make_enum("UNKNOWN", "A"))),
    ),
    "avro_defaults_and_aliases": register_avro_case(
        """n INT NOT NULL, s STRING, d DOUBLE, b BYTES NOT NULL, a ARRAY<BIGINT NOT NULL> NOT NULL,
        r ROW<host STRING NOT NULL> NOT NULL""",
        "\x0e",
        make_record(("old_n", "int")),
        make_record(
            ("n", "int", {"default": 0, "aliases": ["old_n"]}),
            ("s", ["null", "string"], {"default": None}),
            ("d", ["double", "null"], {"default": 1.5}),
            ("b", "bytes", {"default": "a\xff"}),
            ("a", {"type": "array", "items": "long"}, {"default": [1, -2]}),
            ("r", HOST, {"default": {}}),
        ),
    ),
    **{
        f"avro_field_alias_of_{writer_name.replace('.', '_')}": register_avro_case(
            "n INT NOT NULL",
            "\x0e",
            make_record(("old_n", "int"), name=writer_name),
            make_record(("n", "int", {"default": 0, "aliases": ["old_n"]}), name="ads.Bid")
            | {"aliases": ["Offer", "old.Quote"]},
        )
        for writer_name in ("ads.Bid", "Bid", "ads.Offer", "Offer", "old.Quote", "ads.Quote")
    },
    "avro_invalid_utf8": register_avro_case(
        "s STRING, m MAP<STRING, INT>",
        "\x0aa\xff\xe2\x82b" + "\x08\2\xff\2\2a\4\2\xfe\6\4z\xc3\x08\0",
        make_record(("s", "string"), ("m", {"type": "map", "values": "int"})),
    ),
    "avro_reference": register_avro_case(
        "n INT",
        "\2h\x0e",
        make_record(("origin", "com.example.Host"), ("n", "int")),
        references=[{"name": "com.example.Host", "subject": "host", "version": 1}],
    ),
    "avro_invalid_logical_type": register_avro_case(
        "n INT",
        "\2\1\x0e",
        make_record(("d", {"type": "bytes", "logicalType": "decimal", "precision": "9", "scale": "2"}), ("n", "int")),
    ),
    "csv_empty_message": Case(
        "id INT, v STRING",
        [Message("1,a"), Message(""), Message("2,b\n3,c")],
        {"format": "csv", "csv.ignore-parse-errors": "true"},
        expected_row_count=2,
    ),
    "raw_text_input": Case("k STRING, v BYTES", RAW_TEXTS, RAW_PAIR, expected_row_count=4),
    "raw_text_output": Case("k STRING, v BYTES", RAW_TEXTS, RAW_PAIR, RAW_PAIR, 4),
    "raw_number_input": Case(
        "k SMALLINT, v DOUBLE", RAW_NUMBERS, RAW_PAIR | {"key.raw.endianness": "little-endian"}, {}, 2
    ),
    "raw_number_output": Case(
        "k SMALLINT, v DOUBLE", RAW_NUMBERS, RAW_PAIR, RAW_PAIR | {"raw.endianness": "little-endian"}, 2
    ),
}


@pytest.fixture(scope="module")
def output_topics(kafka, driver, tmp_path_factory):
    """Runs every case on both engines, and returns their topics by (engine, case name)."""
    directory = tmp_path_factory.mktemp("formats")
    topics = {(engine, name): create_topic(driver) for engine in ("input", "flink", "lockstep") for name in CASES}
    for name, case in CASES.items():
        driver.produce(topics["input", name], case.messages, RAW_BYTES)

    def write_copy_job(engine, registry_url):
        statements = []
        for name, case in CASES.items():
            source = get_table_options(kafka, topics["input", name]) | BOUNDED | case.source_options
            if source["format"] == "avro-confluent":
                source["avro-confluent.url"] = registry_url
            sink = get_table_options(kafka, topics[engine, name]) | case.sink_options
            statements += [
                f"CREATE TABLE {name} ({case.columns}) WITH ({format_options(source)});",
                f"CREATE TABLE {name}_copy ({case.columns}) WITH ({format_options(sink)});",
                f"INSERT INTO {name}_copy SELECT * FROM {name};",
            ]
        (directory / "job.sql").write_text("\n".join(statements))

    with run_json_server(lambda path, *_: (200, REGISTRY_RESPONSES[path])) as registry_url:
        write_copy_job("lockstep", registry_url)
        run_job(directory)
        write_copy_job("flink", registry_url)
        with FlinkJob(directory / "job.sql", parallelism=1) as flink:
            flink.wait_until_finished()
    return topics


@pytest.mark.parametrize("name", CASES)
def test_messages_equal_those_of_flink(driver, output_topics, name):
    expected_messages, messages = (
        sorted(
            (
                (message.key, message.value)
                for message in driver.consume(output_topics[engine, name], settings=RAW_BYTES)
            ),
            key=repr,
        )
        for engine in ("flink", "lockstep")
    )
    assert messages == expected_messages
    assert len(messages) == CASES[name].expected_row_count
