"""Where reading continues after a syntax error with ignore-parse-errors. The expected rows are Flink 2.2.0's."""

import pytest
from kafka_jobs import read_file_rows, run_job, write_job

COLUMNS = "title STRING, id INT, notes STRING"
SOURCE = {"connector": "filesystem", "path": "input.csv", "format": "csv", "csv.ignore-parse-errors": "true"}


@pytest.mark.parametrize("record", ['"a"x,1,b', 'a,"1"x,"b\nc"', '"a"é"b\nc",1', '"a"😀"b', '"a"x'])
def test_csv_record_with_text_after_a_closing_quote_is_skipped_whole(record, tmp_path):
    (tmp_path / "input.csv").write_text(f"p,0,q\n{record}\nr,9,s\n")
    run_job(write_job(tmp_path, SOURCE, source_columns=COLUMNS, sink_columns=COLUMNS))
    assert sorted(row["title"] for row in read_file_rows(tmp_path)) == ["p", "r"]


@pytest.mark.parametrize("last_record", ["t,9,s", 't,9,"s"'])
def test_second_syntax_error_does_not_discard_later_csv_records(last_record, tmp_path):
    """Flink fails here."""
    (tmp_path / "input.csv").write_text(f'a,"1"x,"b\nr,9,s\n{last_record}\n')
    run_job(write_job(tmp_path, SOURCE, source_columns=COLUMNS, sink_columns=COLUMNS))
    assert sorted(row["title"] for row in read_file_rows(tmp_path)) == ["r", "t"]


def test_json_reading_continues_after_the_character_of_an_invalid_escape(tmp_path):
    """The quote is consumed as part of an incomplete character, and only then is the rest of the record valid."""
    characters = [b"\xe9", b"\xe9b", b"\xe9\x80", b"\x80"]
    lines = (b'{"title":"a\\%s","id":%d}\n' % (character, index) for index, character in enumerate(characters))
    (tmp_path / "input.json").write_bytes(b"".join(lines))
    source = {"connector": "filesystem", "path": "input.json", "format": "json", "json.ignore-parse-errors": "true"}
    run_job(write_job(tmp_path, source, source_columns=COLUMNS, sink_columns=COLUMNS))
    assert sorted((row["id"], row["title"]) for row in read_file_rows(tmp_path)) == [(0, None), (2, None)]
