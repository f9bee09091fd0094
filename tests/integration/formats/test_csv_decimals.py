"""DECIMAL values in CSV keys, values and files, against unmodified Flink."""

import pytest
from flink_job import FlinkJob
from kafka_jobs import create_topic, format_options, get_table_options, run_job
from lockstep_command import read_committed_rows

pytestmark = pytest.mark.xdist_group("csv_decimals")

COLUMNS = "price DECIMAL(10, 2), rate DECIMAL(20, 10), prices ARRAY<DECIMAL(10, 2)>, pair ROW<price DECIMAL(10, 2)>"
PRICES = ["100.00", "1.50", "1200.00", "0.00", "-70.00", "12.34"]
OPTION = "csv.write-bigdecimal-in-scientific-notation"
OPTION_VALUES = [None, "true", "false"]


def write_decimal_job(directory, kafka, topics):
    """Writes the same rows to a topic and to a directory for each of OPTION_VALUES."""
    (directory / "input").mkdir(parents=True)
    lines = [f"{price},0.00000012,{price};1.10,{price}\n" for price in PRICES]
    (directory / "input" / "rows.csv").write_text("".join(lines))
    files = {"connector": "filesystem", "format": "csv"}
    statements = [f"CREATE TABLE prices ({COLUMNS}) WITH ({format_options(files | {'path': directory / 'input'})});"]
    sinks = []
    for value, topic in zip(OPTION_VALUES, topics, strict=True):
        key_options = {"key.format": "csv", "key.fields": "price", f"key.{OPTION}": value}
        sinks.append(get_table_options(kafka, topic) | {"format": "csv", OPTION: value} | key_options)
        sinks.append(files | {"path": directory / "output" / str(value), OPTION: value})
    for index, sink in enumerate(sinks):
        statements.append(f"CREATE TABLE sink{index} ({COLUMNS}) WITH ({format_options(sink)});")
        statements.append(f"INSERT INTO sink{index} SELECT * FROM prices;")
    (directory / "job.sql").write_text("\n".join(statements))
    return directory


def test_decimals_have_the_text_of_flink(kafka, driver, tmp_path):
    def read_messages(topics):
        return [sorted((message.key, message.value) for message in driver.consume(topic)) for topic in topics]

    flink_topics, topics = ([create_topic(driver) for _ in OPTION_VALUES] for _ in range(2))
    with FlinkJob(write_decimal_job(tmp_path / "flink", kafka, flink_topics) / "job.sql", parallelism=1) as job:
        job.wait_until_finished()
    run_job(write_decimal_job(tmp_path / "lockstep", kafka, topics))

    expected_messages = read_messages(flink_topics)
    expected_files = read_committed_rows(tmp_path / "flink" / "output")
    assert [len(rows) for rows in [*expected_messages, *expected_files.values()]] == [len(PRICES)] * 6
    assert read_messages(topics) == expected_messages
    assert read_committed_rows(tmp_path / "lockstep" / "output") == expected_files
