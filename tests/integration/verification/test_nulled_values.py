"""Values that a format replaces by NULL are counted, and their records are listed."""

import json

import pytest
from event_jobs import FILE_SOURCE, read_audit, write_partitions
from kafka_driver import Message
from kafka_jobs import BOUNDED, FILE_SINK, create_topic, get_table_options, write_job
from lockstep_command import run_lockstep

COLUMNS = "id INT, price DECIMAL(10, 2), sizes ARRAY<INT>"
# Each record with its number of invalid values.
RECORDS = {
    "json": [
        ('{"id":1,"price":1.25,"sizes":[1]}', 0),
        ('{"id":2,"price":"1;25"}', 1),
        ('{"id":null}', 0),
        ('{"id":"x","sizes":[1,"y","z"]}', 3),
        ('[{"sizes":5},{"id":"x"}]', 2),
    ],
    "csv": [("1,1.25,1", 0), ("2,1;25,1", 1), (",,", 0), ("x,1.25,1;y;z", 3), ("5", 2)],
}


def run_copy_job(directory, source):
    """Returns the log and the report."""
    write_job(directory, source, FILE_SINK, COLUMNS, COLUMNS)
    log = run_lockstep(directory, "run", "job.sql", "--report", "report.json").stderr
    return log, json.loads((directory / "report.json").read_text())


@pytest.mark.parametrize("format_name", RECORDS)
def test_invalid_values_are_counted_and_listed(tmp_path, format_name):
    records = RECORDS[format_name] * 100
    write_partitions(tmp_path / "input", [[records[0][0]], [payload for payload, _ in records]])
    source = FILE_SOURCE | {"format": format_name, f"{format_name}.ignore-parse-errors": "true"}
    log, report = run_copy_job(tmp_path, source)
    assert "600 invalid values were replaced by NULL" in log
    assert (report["nulled_values"], report["malformed_records"], report["partial_records"]) == (600, 0, 0)
    assert [totals["nulled_values"] for totals in read_audit(tmp_path, "--json")] == [0, 600]
    entries = read_audit(tmp_path, "--records")
    assert [
        [entry[key] for key in ("kind", "partition", "offset", "payload", "nulled_values")] for entry in entries
    ] == [["nulled", 1, offset, payload, count] for offset, (payload, count) in enumerate(records) if count]
    assert entries[0]["reason"] == "field 'price': '1;25' is not a valid DECIMAL(10, 2)"


def test_a_message_has_one_entry_for_its_key_and_value(kafka, driver, tmp_path):
    topic = create_topic(driver)
    values = ['{"price":"x"}', '{"price":"x"} trailing text', "invalid"]
    driver.produce(topic, [Message(value, key='{"id":"x"}') for value in values])
    source = get_table_options(kafka, topic) | BOUNDED | {"json.ignore-parse-errors": "true"}
    source |= {"key.format": "json", "key.fields": "id", "key.json.ignore-parse-errors": "true"}
    assert run_copy_job(tmp_path, source | {"value.fields-include": "EXCEPT_KEY"})[1]["nulled_values"] == 4
    entries = [(entry["kind"], entry.get("nulled_values")) for entry in read_audit(tmp_path, "--records")]
    assert entries == [("nulled", 2), ("partial", 2), ("malformed", None)]


@pytest.mark.parametrize("format_name", ["json", "csv", "avro"])
def test_a_decimal_that_overflows_is_listed_without_ignore_parse_errors(tmp_path, format_name):
    prices = [(1, 1), (1000, 1), (1, 1000), (1000, 1000)] * 50
    lines = [json.dumps({"price": price, "prices": [element]}) for price, element in prices]
    write_partitions(tmp_path / "writer/input", [lines])
    columns = "price DECIMAL({0}, 1), prices ARRAY<DECIMAL({0}, 1)>"
    sink = FILE_SINK | {"format": format_name}
    write_job(tmp_path / "writer", FILE_SOURCE, sink, columns.format(9), columns.format(9))
    run_lockstep(tmp_path / "writer", "run", "job.sql")
    write_job(tmp_path, sink | {"path": "writer/output/results"}, FILE_SINK, columns.format(4), columns.format(4))
    assert "200 invalid values were replaced by NULL" in run_lockstep(tmp_path, "run", "job.sql").stderr
    entries = read_audit(tmp_path, "--records")
    assert sorted(entry["nulled_values"] for entry in entries) == [1] * 100 + [2] * 50
    assert all(entry["reason"].endswith("DECIMAL(4, 1)") for entry in entries)
