"""Edge cases of REPLACE."""

import json

import pytest
from kafka_jobs import read_file_rows, run_job, write_job


@pytest.mark.parametrize(
    ("expression", "text", "expected_text"),
    [
        ("REPLACE(s, REPLACE(name, x, ''), '***')", "hello Ann", "hello ***"),
        ("REPLACE(COALESCE(CAST(s AS VARCHAR(50)), s), name, '*')", "hello Ann\ud83d?", "hello *?"),
    ],
    ids=["nested_call", "unmarked_text"],
)
def test_replace_matches_a_surrogate_in_computed_arguments(expression, text, expected_text, tmp_path):
    """`expected_text` is the result of Flink 2.2.0."""
    (tmp_path / "input.jsonl").write_text(json.dumps({"s": text, "name": "Ann\ud83d", "x": "\ud83d"}) + "\n")
    source = {"connector": "filesystem", "path": "input.jsonl", "format": "json"}
    columns = {"source_columns": "s STRING, name STRING, x STRING", "sink_columns": "s STRING"}
    run_job(write_job(tmp_path, source, **columns, query=f"SELECT {expression} FROM events"))
    assert read_file_rows(tmp_path) == [{"s": expected_text}]
