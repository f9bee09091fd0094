"""Statements of a Flink job have the effect that they have in Flink 2.2.0, or are refused."""

import pytest
from event_jobs import EVENT_COLUMNS, FILE_SOURCE, format_event, write_event_job, write_partitions
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, read_file_rows, write_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, run_lockstep


def write_derived_table_job(directory, sink, statements):
    """`statements` start with the query of CREATE TABLE results AS. The input is 10 events of key 5 in one window."""
    write_partitions(directory / "input", [[format_event(seconds, 5) for seconds in range(10)]])
    (directory / "job.sql").write_text(
        f"CREATE TABLE events ({EVENT_COLUMNS}) WITH ({format_options(FILE_SOURCE)});\n"
        f"CREATE TABLE results WITH ({format_options(sink)}) AS {statements};\n"
    )


@pytest.mark.xdist_group("migrated_statements")
def test_create_table_as_keeps_not_null(kafka, driver, tmp_path):
    """COUNT(*) is NOT NULL, so its Avro value has no union index."""
    topic = create_topic(driver)
    query = """SELECT k, COUNT(*) AS n FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND)
        GROUP BY window_start, window_end, k"""
    write_derived_table_job(tmp_path, get_table_options(kafka, topic) | {"format": "avro"}, query)
    run_lockstep(tmp_path, "run", "job.sql")
    assert [message.value for message in driver.consume(topic)] == ["\x02\x0a\x14"]


@pytest.mark.xdist_group("migrated_statements")
def test_create_table_as_keeps_not_null_elements(kafka, driver, tmp_path):
    """The array and its element have no union index: the bytes are the count 1, the value 7 and the count 0."""
    topic = create_topic(driver)
    write_derived_table_job(
        tmp_path, get_table_options(kafka, topic) | {"format": "avro"}, "SELECT ARRAY[7] AS a FROM events"
    )
    run_lockstep(tmp_path, "run", "job.sql")
    assert [message.value for message in driver.consume(topic)] == ["\x02\x0e\x00"] * 10


def test_create_table_as_enforces_not_null_for_another_insert(tmp_path):
    statements = "SELECT COALESCE(k, 0) AS k FROM events; INSERT INTO results SELECT NULLIF(k, 5) FROM events"
    write_derived_table_job(tmp_path, FILE_SINK, statements)
    result = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS)
    assert "the column results.k is NOT NULL" in result.stderr


@pytest.mark.parametrize(
    ("output", "expected_message"),
    [
        ("percentage", "the column results.share is NOT NULL"),
        ("CAST(percentage AS STRING)", "a NOT NULL DECIMAL expression overflows"),
    ],
)
def test_a_decimal_overflow_of_a_not_null_aggregate_fails_the_job(output, expected_message, tmp_path):
    query = f"""SELECT {output} AS share FROM (SELECT CAST(100.0 * COUNT(k) / COUNT(*) AS DECIMAL(4, 2)) AS percentage
        FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND) GROUP BY window_start, window_end)"""
    write_derived_table_job(tmp_path, FILE_SINK, query)
    result = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS)
    assert expected_message in result.stderr


def test_create_table_as_keeps_a_length(tmp_path):
    statements = """SELECT CAST(CAST(k AS STRING) AS VARCHAR(3)) AS label FROM events WHERE k < 0;
        INSERT INTO results SELECT CAST(k * 1000 AS STRING) FROM events"""
    write_derived_table_job(tmp_path, FILE_SINK, statements)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_file_rows(tmp_path) == [{"label": "500"}] * 10


@pytest.mark.parametrize("key", ["execution.state-recovery.path", "execution.savepoint.path"])
def test_a_first_start_from_a_savepoint_of_flink_is_refused(key, tmp_path):
    """Lockstep cannot read the savepoint, so the windows that are open in it would be partial."""
    write_partitions(tmp_path / "input", [[format_event(5)]])
    path = write_event_job(tmp_path) / "job.sql"
    path.write_text(f"SET '{key}' = 'savepoints/savepoint-1';\n{path.read_text()}")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, expected_status=REFUSED_STATUS)


def test_a_job_with_a_checkpoint_ignores_a_savepoint_of_flink(tmp_path):
    write_partitions(tmp_path / "input", [[format_event(5)]])
    path = write_event_job(tmp_path) / "job.sql"
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)
    path.write_text(f"SET 'execution.state-recovery.path' = 'savepoints/savepoint-1';\n{path.read_text()}")
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2)


@pytest.mark.parametrize("space", ["\u3000", "\u2003", "\u202f", "\u2028"])
def test_a_unicode_space_is_no_part_of_a_column_name(tmp_path, space):
    write_partitions(tmp_path / "input", [['{"id":1,"größe":2,"価格":3}']])
    columns = f"{space}id{space}INT, größe{space} INT, 価格 INT"
    write_job(tmp_path, FILE_SOURCE, source_columns=columns, sink_columns=columns)
    run_lockstep(tmp_path, "run", "job.sql")
    assert read_file_rows(tmp_path) == [{"id": 1, "größe": 2, "価格": 3}]


@pytest.mark.parametrize("character", ["\u200b", "\ufeff", "\u00ad", "\u3164", "\uff0c", "\u201c"])
def test_another_character_in_a_name_is_refused_with_its_code_point(tmp_path, character):
    write_job(tmp_path, FILE_SOURCE, source_columns=f"id{character} INT")
    result = run_lockstep(tmp_path, "explain", "job.sql", expected_status=REFUSED_STATUS)
    assert f"the character U+{ord(character):04X}" in result.stderr
    write_job(tmp_path, FILE_SOURCE, source_columns=f"`id{character}` INT")
    run_lockstep(tmp_path, "explain", "job.sql")
