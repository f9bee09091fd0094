"""Tables whose rows differ from those of unmodified Flink 2.2.0. Each unmarked case is the control of a marked one."""

import json
import subprocess

import pytest
from json_server import run_json_server
from kafka_driver import Message
from kafka_jobs import (
    BOUNDED,
    create_topic,
    get_table_options,
    make_messages,
    read_file_rows,
    run_job,
    write_job,
)
from lockstep_command import BINARY, REFUSED_STATUS

FILE_SOURCE = {"connector": "filesystem", "path": "events.json", "format": "json"}


def write_file_job(directory, records, source_options=None, **arguments):
    write_job(directory, FILE_SOURCE | (source_options or {}), **arguments)
    (directory / "events.json").write_text("".join(json.dumps(record) + "\n" for record in records))
    return directory


def make_avro_record(name, *fields):
    return json.dumps({"type": "record", "name": name, "fields": fields})


@pytest.mark.parametrize("writer", ["java_producer", "lockstep"])
def test_topic_pattern_reads_only_the_rows_of_a_sink(kafka, driver, tmp_path, writer):
    topic = create_topic(driver)
    if writer == "lockstep":
        records = [{"id": id_} for id_ in range(3)]
        run_job(write_file_job(tmp_path / "writer", records, sink=get_table_options(kafka, topic)))
    else:
        driver.produce(topic, make_messages(range(3)))
    source = get_table_options(kafka, None) | BOUNDED | {"topic-pattern": ".*" + topic.removeprefix("topic")}

    run_job(write_job(tmp_path / "reader", source))

    assert read_file_rows(tmp_path / "reader") == [{"id": 0}, {"id": 1}, {"id": 2}]


@pytest.mark.parametrize("ignores_parse_errors", ["false", "true"])
def test_unused_column_of_a_json_file_changes_no_row(tmp_path, ignores_parse_errors):
    records = [{"device": device, "id": id_} for id_, device in enumerate([5, {"os": "ios"}, {"id": 7}, []])]
    options = {"json.ignore-parse-errors": ignores_parse_errors}

    run_job(
        write_file_job(tmp_path, records, options, source_columns="id INT, device INT", query="SELECT id FROM events")
    )

    assert read_file_rows(tmp_path) == [{"id": 0}, {"id": 1}, {"id": 2}, {"id": 3}]


@pytest.mark.parametrize("entry", ["'trace', CAST(trace_id AS BYTES)", "trace_id, CAST('value' AS BYTES)"])
@pytest.mark.parametrize(("trace_id", "expected_header_count"), [("a", 1), (None, 0)])
def test_header_with_a_null_value_is_omitted(kafka, driver, tmp_path, trace_id, expected_header_count, entry):
    table = get_table_options(kafka, create_topic(driver))
    columns = "id INT, headers MAP<STRING, BYTES> METADATA"
    writer_directory = write_file_job(
        tmp_path / "writer",
        [{"id": 1, "trace_id": trace_id}],
        sink=table,
        source_columns="id INT, trace_id STRING",
        sink_columns=columns,
        query=f"SELECT id, MAP[{entry}] FROM events",
    )
    run_job(writer_directory)

    # KafkaDriver cannot return a header whose value is null, so a second job counts them.
    reader_directory = write_job(
        tmp_path / "reader",
        table | BOUNDED,
        source_columns=columns,
        sink_columns="header_count INT",
        query="SELECT CARDINALITY(headers) FROM events",
    )
    run_job(reader_directory)

    assert read_file_rows(reader_directory) == [{"header_count": expected_header_count}]


@pytest.mark.parametrize(
    ("logical_type", "expected_status"),
    [("timestamp-millis", 0), ("timestamp-micros", REFUSED_STATUS)],
)
def test_avro_schema_must_have_the_logical_type_of_its_column(kafka, driver, tmp_path, logical_type, expected_status):
    schema = make_avro_record("Bid", {"name": "bid_time", "type": {"type": "long", "logicalType": logical_type}})
    columns = "bid_time TIMESTAMP(3) NOT NULL"
    with run_json_server(lambda *_: (200, {"id": 1})) as url:
        sink = get_table_options(kafka, create_topic(driver))
        sink |= {"format": "avro-confluent", "avro-confluent.url": url, "avro-confluent.schema": schema}
        records = [{"bid_time": "2024-01-01 00:00:00"}]
        write_file_job(tmp_path, records, sink=sink, source_columns=columns, sink_columns=columns)

        run_job(tmp_path, expected_status)


@pytest.mark.parametrize(("writer_record_name", "expected_price"), [("Bid", 2), ("Offer", None)])
def test_avro_field_alias_applies_only_within_its_record(kafka, driver, tmp_path, writer_record_name, expected_price):
    writer_schema = make_avro_record(writer_record_name, {"name": "amount", "type": "int"})
    reader_schema = make_avro_record(
        "Bid", {"name": "price", "type": ["null", "int"], "default": None, "aliases": ["amount"]}
    )
    topic = create_topic(driver)
    driver.produce(topic, [Message("\0\0\0\0\1\4")])  # Schema id 1, and the amount 2.
    with run_json_server(lambda *_: (200, {"schema": writer_schema})) as url:
        source = get_table_options(kafka, topic) | BOUNDED
        source |= {"format": "avro-confluent", "avro-confluent.url": url, "avro-confluent.schema": reader_schema}

        run_job(write_job(tmp_path, source, source_columns="price INT", sink_columns="price INT"))

    assert read_file_rows(tmp_path) == [{"price": expected_price}]


def encode_avro_long(value):
    """The value must not be negative."""
    remainder, encoded = 2 * value, bytearray()
    while remainder >= 0x80:
        encoded.append(remainder & 0x7F | 0x80)
        remainder >>= 7
    return bytes([*encoded, remainder])


@pytest.mark.parametrize("precision", [3, 6])
def test_avro_file_has_timestamps_in_the_unit_of_its_schema(tmp_path, precision):
    columns = f"bid_time TIMESTAMP({precision})"
    sink = {"connector": "filesystem", "path": "output", "format": "avro"}
    sink |= {"avro.codec": "null", "avro.timestamp_mapping.legacy": "false"}
    records = [{"bid_time": "2024-01-01 00:00:00"}]
    write_file_job(tmp_path, records, sink=sink, source_columns=columns, sink_columns=columns)

    status = subprocess.run([BINARY, "run", "job.sql"], cwd=tmp_path, timeout=120).returncode

    if status == REFUSED_STATUS and precision > 3:
        return  # Flink refuses this table too.
    assert status == 0
    (content,) = (path.read_bytes() for path in (tmp_path / "output").glob("part-*"))
    units_per_second = 10**6 if b"timestamp-micros" in content else 10**3
    assert encode_avro_long(1_704_067_200 * units_per_second) in content


@pytest.mark.parametrize("first_line", ["1,a,b", "1,a"])
def test_csv_file_may_lack_an_unused_column(tmp_path, first_line):
    source = {"connector": "filesystem", "path": "events.csv", "format": "csv"}
    write_job(tmp_path, source, source_columns="id INT, name STRING, note STRING", query="SELECT id FROM events")
    (tmp_path / "events.csv").write_text(f"{first_line}\n2,a,b\n")

    run_job(tmp_path)

    assert read_file_rows(tmp_path) == [{"id": 1}, {"id": 2}]
