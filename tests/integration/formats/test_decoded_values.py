"""Unusual input decodes to the values of Flink 2.2.0."""

import pytest
from event_jobs import FILE_SOURCE, list_audit_records, write_partitions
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
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep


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


def write_surrogate_job(directory, query):
    titles = [r"\ud83d", "?"]
    records = [
        f'{{"id":{index},"title":"{title}","titles":["{title}"],"t":"2024-01-01 00:00:00"}}'
        for index, title in enumerate(titles)
    ]
    write_partitions(directory / "input", [records])
    columns = "id INT, title STRING, titles ARRAY<STRING>, t TIMESTAMP(3), WATERMARK FOR t AS t"
    return write_job(directory, FILE_SOURCE, FILE_SINK, columns, query=query)


def format_grouped_ids(condition):
    windows = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' DAY))"
    return f"SELECT id FROM {windows} WHERE {condition} GROUP BY window_start, window_end, id"


def format_unnested_ids(condition):
    words = "SELECT id, t, word FROM events CROSS JOIN UNNEST(titles) AS u (word)"
    return f"WITH words AS ({words}) " + format_grouped_ids(condition).replace("TABLE events", "TABLE words")


@pytest.mark.parametrize(
    ("query", "expected_ids"),
    [
        ("SELECT id FROM events WHERE title = '?'", [1]),
        ("SELECT id FROM events WHERE title LIKE '%?%'", [0, 1]),
        (format_grouped_ids("title > '0'"), [0, 1]),
        ("SELECT id FROM events WHERE REGEXP(title, '^.$')", [0, 1]),
        ("SELECT id FROM events WHERE REGEXP(CONCAT(title, ''), '[?]')", [0, 1]),
        ("SELECT id FROM events WHERE CONCAT(title, '') = title", [0, 1]),
        (format_grouped_ids("title > '0' OR t > window_end"), [0, 1]),
        (format_unnested_ids("CONCAT(word, '') = '?'"), [0, 1]),
        (format_unnested_ids("word <> 'a'"), [0, 1]),
    ],
)
def test_a_comparison_of_an_unpaired_surrogate_matches_flink(query, expected_ids, tmp_path):
    run_job(write_surrogate_job(tmp_path, query))
    assert read_file_ids(tmp_path) == expected_ids


@pytest.mark.parametrize("command", ["run", "reference"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM events WHERE title = '?' UNION ALL SELECT id FROM events WHERE id < 0",
        "SELECT id FROM events WHERE title > 'a'",
        format_grouped_ids("title LIKE '?'"),
        format_grouped_ids("title <> '?'"),
        format_grouped_ids("REGEXP(title, '[?]')"),
        r"SELECT id FROM events WHERE REGEXP(title, '\p{Cs}')",
        "SELECT HASH_CODE(title) FROM events",
        "SELECT id FROM events WHERE CAST(title AS CHAR(1)) = '?'",
        "SELECT id FROM events CROSS JOIN UNNEST(REGEXP_EXTRACT_ALL(title, '([?])')) AS u (word)",
        format_grouped_ids("GREATEST(title, 'b') = 'b'"),
        format_grouped_ids("SPLIT_INDEX(title, '?', 0) = ''"),
        format_grouped_ids("title = '?' OR t > window_end"),
        format_unnested_ids("word = '?'"),
    ],
)
def test_a_comparison_that_would_take_a_surrogate_for_a_question_mark_fails(query, command, tmp_path):
    write_surrogate_job(tmp_path, query)
    error = run_lockstep(tmp_path, command, "job.sql", expected_status=FAILED_STATUS).stderr
    assert "partition 0, offset 0" in error
    assert "half of a surrogate pair" in error


@pytest.mark.parametrize("format_query", [format_grouped_ids, format_unnested_ids])
@pytest.mark.parametrize("constants", [("?", "a"), ("a", "?")])
def test_a_query_that_shares_its_input_keeps_its_surrogate_check(format_query, constants, tmp_path):
    column = "title" if format_query is format_grouped_ids else "word"
    first_query, second_query = (format_query(f"{column} = '{text}' OR t > window_end") for text in constants)
    write_surrogate_job(tmp_path, f"{first_query};\nINSERT INTO results {second_query}")
    assert "half of a surrogate pair" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr


def test_a_nested_number_with_the_bytes_of_a_surrogate_passes_the_check(tmp_path):
    numbers = [0x80A0ED, -0x13 << 56]
    records = [f'{{"id":{index},"items":[{{"word":"?","number":{number}}}]}}' for index, number in enumerate(numbers)]
    write_partitions(tmp_path / "input", [[*records, '{"id":2}']])
    query = "SELECT id FROM events CROSS JOIN UNNEST(items) AS u (word, number) WHERE word < 'a' AND number <> 0"
    run_job(
        write_job(tmp_path, FILE_SOURCE, FILE_SINK, "id INT, items ARRAY<ROW<word STRING, number BIGINT>>", query=query)
    )
    assert read_file_ids(tmp_path) == [0, 1]


def test_unnest_of_rows_copies_an_unpaired_surrogate(tmp_path):
    write_partitions(tmp_path / "input", [[r'{"items":[{"title":"a\ud83d","id":1}]}']])
    query = "SELECT title FROM events CROSS JOIN UNNEST(items) AS u (title, id)"
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, "items ARRAY<ROW<title STRING, id INT>>", "title STRING", query)
    run_job(tmp_path)
    assert read_file_rows(tmp_path) == [{"title": "a\ud83d"}]


def test_a_field_name_with_an_invalid_byte_is_audited(tmp_path):
    (tmp_path / "input").mkdir()
    (tmp_path / "input" / "part-0").write_bytes(b'{"id":1}\n{"\xffid":2}\n')
    run_job(write_job(tmp_path, FILE_SOURCE | {"json.ignore-parse-errors": "true"}, FILE_SINK, "id INT"))
    assert read_file_ids(tmp_path) == [1]
    assert list_audit_records(tmp_path) == [("malformed", 0, 1)]
