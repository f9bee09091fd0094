"""Unusual input decodes to the values of Flink 2.2.0."""

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import (
    BOUNDED,
    FILE_SINK,
    create_topic,
    get_table_options,
    read_file_ids,
    read_file_rows,
    run_job,
    write_job,
)
from known_bugs import mark_known_bug
from lockstep_command import read_committed_rows


def test_a_nested_timestamp_has_only_the_declared_digits(tmp_path):
    time = "2024-01-01 00:00:00.123"
    write_partitions(tmp_path / "input", [[f'{{"sent":"{time}456","stages":{{"won":"{time}456"}}}}']])
    source_columns = "sent TIMESTAMP(3), stages MAP<STRING, TIMESTAMP(3)>"
    sink_columns = "won TIMESTAMP(3), times ARRAY<TIMESTAMP(3)>"
    query = "SELECT stages['won'], ARRAY[sent] FROM events"
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, source_columns, sink_columns, query)
    run_job(tmp_path)
    assert read_file_rows(tmp_path) == [{"won": time, "times": [time]}]


def test_a_byte_order_mark_inside_a_csv_file_is_data(tmp_path):
    write_partitions(tmp_path / "input", [["a", "\ufeffb"]])
    write_job(tmp_path, FILE_SOURCE | {"format": "csv"}, FILE_SINK, "id STRING", "id STRING")
    run_job(tmp_path)
    assert read_file_ids(tmp_path) == ["a", "\ufeffb"]


def test_a_record_is_ignored_if_its_base64_ends_where_no_padding_can_start(tmp_path):
    tokens = ["YWJj", "YQ", "YWJjZ", "YQ=", "YWI"]
    lines = [f'{{"id":{index},"token":"{token}","price":5}}' for index, token in enumerate(tokens)]
    write_partitions(tmp_path / "input", [lines])
    columns = "id INT, token BYTES, price INT"
    write_job(tmp_path, FILE_SOURCE | {"json.ignore-parse-errors": "true"}, FILE_SINK, columns, columns)
    run_job(tmp_path)
    assert read_file_ids(tmp_path) == [0, 1, 4]


@pytest.mark.xdist_group("decoded_values")
def test_invalid_utf8_in_a_header_is_replaced(kafka, driver, tmp_path):
    """A first job writes the bytes FF FE 71, since the driver's headers are text."""
    options = get_table_options(kafka, create_topic(driver))
    write_partitions(tmp_path / "writer/input", [['{"id":1,"headers":{"trace":"//5x"}}']])
    columns = "id INT, headers MAP<STRING, BYTES>"
    run_job(write_job(tmp_path / "writer", FILE_SOURCE, options, columns, f"{columns} METADATA"))
    columns = "id INT, headers MAP<STRING, STRING> METADATA VIRTUAL"
    write_job(tmp_path, options | BOUNDED, FILE_SINK, columns, "trace STRING", "SELECT headers['trace'] FROM events")
    expected_rows = {"results": ['{"trace":"\ufffd\ufffdq"}'.encode()]}
    run_job(tmp_path)
    assert read_committed_rows(tmp_path / "output") == expected_rows


@pytest.mark.parametrize(
    "union", ["", pytest.param(" UNION ALL SELECT id FROM events WHERE id < 0", marks=mark_known_bug(64))]
)
def test_an_unpaired_surrogate_differs_from_a_question_mark(union, tmp_path):
    write_partitions(tmp_path / "input", [[r'{"id":0,"title":"\ud83d"}', '{"id":1,"title":"?"}']])
    query = "SELECT id FROM events WHERE title = '?'" + union
    run_job(write_job(tmp_path, FILE_SOURCE, FILE_SINK, "id INT, title STRING", query=query))
    assert read_file_ids(tmp_path) == [1]
