# Bug 220: with `ignore-parse-errors`, the rest of a malformed CSV record becomes a row

Found by the tester of the connectors, by comparison with unmodified Flink 2.2.0. It is fixed, except for JSON field names with a 0xFF byte, which bug 64 lists. Commits 256570b and 897b4eb have it too.

## How it showed

A record in a CSV file has text after a closing quote, and a later quoted field with a line break:

    a,"1"x,"b
    c"

Flink skips the record. Lockstep skips its first line, and commits the row `c"`, NULL, NULL. Without the line break they agree.

JSON differs more rarely, for causes that were not traced. Of 4,000 mutated Kafka messages, 6 gave a row in only one engine. Each had a NUL
byte between tokens, or a byte that is not UTF-8 in a field name or after a backslash. For a backslash and the byte 0xE9 at the end of a
declared string, Flink gives a row with NULL in that column, and Lockstep gives none.

## The promise

Values are decoded as by Flink 2.2.0, and a record with invalid syntax is skipped (docs/formats.md).

## The cause

After `kTextAfterQuote`, `CsvSplitter::SkipRecord` ends the record at the next line break. Flink's reader goes on reading fields, and so
passes a line break in quotes.

## The fix

The splitter drops the rejected character and goes on reading fields, as Jackson's `CsvDecoder` does. A second syntax error in the record
fails Flink; Lockstep then ends the record at the first line break, so that one stray quote does not discard later records.

The rule changes offsets. So it is a `RecordNumbering` in the file's descriptor, and a job that has listed its files with 0.2.0 keeps the old
rule for them, with its positions and skip entries.

In JSON, Jackson decodes the whole character after a backslash before it rejects the escape, and `MeasureInvalidJsonString` now does too. Five records
with a NUL byte between tokens gave no row in either engine, so that report was not reproduced.

## The test

`test_csv_record_with_text_after_a_closing_quote_is_skipped_whole` in `tests/integration/formats/test_syntax_error_recovery.py`. It fails at
897b4eb. `CsvSplitterTest` checks that the read size has no effect. `test_json_reading_continues_after_the_character_of_an_invalid_escape` covers the escape.
