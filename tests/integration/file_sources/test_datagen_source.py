"""The datagen connector takes Flink's options, and its rows follow from a seed."""

import pytest
from background_process import RunningJob
from event_jobs import (
    count_committed_events,
    format_count_query,
    verify_job,
    wait_until_verified,
    write_event_job,
    write_partitions,
)
from kafka_jobs import FILE_SINK, read_file_rows, run_job, write_job
from lockstep_command import CONNECTOR_CASES_DIRECTORY, REFUSED_STATUS, prepare_job, read_committed_rows
from server_process import wait_until

COLUMNS = """id INT, code CHAR(4), label VARCHAR(9), price DECIMAL(38, 2), score FLOAT, t TIMESTAMP(3), d DATE,
  tags MAP<STRING, ROW<weight TINYINT>>"""
OPTIONS = {
    "connector": "datagen",
    "number-of-rows": 3000,
    "rows-per-second": 100,
    "fields.id.min": -2,
    "fields.id.max": 2,
    "fields.id.null-rate": 0.1,
    "fields.label.var-len": "true",
    "fields.price.max": "0.03",
    "fields.score.min": -1,
    "fields.score.max": 1,
    "fields.t.max-past": "1 s",
    "fields.tags.key.length": 1,
    "fields.tags.value.weight.min": 126,
}


def generate_rows(directory, options, columns=COLUMNS):
    run_job(write_job(directory, options, FILE_SINK, columns, columns))
    return read_file_rows(directory)


def test_sequences_and_databases_give_the_rows_of_flink(tmp_path):
    run_job(prepare_job(CONNECTOR_CASES_DIRECTORY / "datagen_source", tmp_path))
    expected_rows = read_committed_rows(CONNECTOR_CASES_DIRECTORY / "datagen_source/expected")
    assert len(expected_rows["numbers"]) == 5
    assert read_committed_rows(tmp_path / "output") == expected_rows


def test_random_values_cover_their_ranges_and_follow_from_the_seed(tmp_path):
    rows = generate_rows(tmp_path / "first", OPTIONS)
    assert len(rows) == 3000
    assert {row["id"] for row in rows} == {None, -2, -1, 0, 1, 2}
    assert {len(row["code"]) for row in rows} == {4}
    assert {len(row["label"]) for row in rows} == set(range(1, 10))
    assert {row["price"] for row in rows} == {0, 0.01, 0.02, 0.03}
    assert {round(row["score"]) for row in rows} == {-1, 0, 1}
    assert "2025-12-31 23:59:59" <= min(row["t"] for row in rows) < "2026"
    assert max(row["t"] for row in rows).startswith("2026-01-01 00:00:29")
    assert {tag["weight"] for row in rows for tag in row["tags"].values()} == {126, 127}
    assert generate_rows(tmp_path / "second", OPTIONS) == rows
    assert generate_rows(tmp_path / "third", OPTIONS | {"seed": 2}) != rows


@pytest.mark.parametrize("order", ["watermark", "append"])
def test_unbounded_table_is_verified_after_a_kill_and_rescaling(tmp_path, order):
    options = {
        "connector": "datagen",
        "fields.k.min": 1,
        "fields.k.max": 9,
        "fields.score.max": 1,
        "fields.t.max-past": "2 s",
        "scan.order": order,
    }
    write_event_job(tmp_path, options, format_count_query(1))
    for node_count in (1, 2):
        expected_count = count_committed_events(tmp_path) + 1
        with RunningJob(tmp_path, "--nodes", node_count) as job:
            job.wait_until(lambda count=expected_count: count_committed_events(tmp_path) >= count, "another window")
            if node_count == 2:
                wait_until_verified(tmp_path)
    verify_job(tmp_path)


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"fields.id.min": 3}, "it must be at least 'fields.id.min'"),
        ({"fields.id.max": 2**31}, "it must be a value of the type INT"),
        ({"fields.id.maximum": 1}, "fields.id.maximum"),
        ({"fields.label.length": 2**30}, "it must be from 1 to 1048576"),
        ({"rows-per-second": 0}, "it must be positive"),
    ],
)
def test_invalid_option_is_refused(tmp_path, options, expected_message):
    write_job(tmp_path, OPTIONS | options, FILE_SINK, COLUMNS, COLUMNS)
    assert expected_message in run_job(tmp_path, REFUSED_STATUS).stderr


def test_an_unbounded_table_is_joined_with_a_file_from_its_first_rows(tmp_path):
    """The outlier rule's lookahead of 16,384 rows takes 27 minutes."""
    write_partitions(tmp_path / "rates", [['{"id":1,"rate":2,"ts":"2020-01-01 00:00:00"}']])
    (tmp_path / "job.sql").write_text("""
        CREATE TABLE bids (id INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'datagen', 'rows-per-second' = '10', 'fields.id.min' = '1', 'fields.id.max' = '1');
        CREATE TABLE rates (id INT PRIMARY KEY NOT ENFORCED, rate INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
        WITH ('connector' = 'filesystem', 'path' = 'rates', 'format' = 'json');
        CREATE TABLE results WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'json')
        AS SELECT rate FROM bids JOIN rates FOR SYSTEM_TIME AS OF bids.ts ON bids.id = rates.id;""")
    with RunningJob(tmp_path) as job:
        job.wait_for_checkpoints(1)
        wait_until(lambda: read_file_rows(tmp_path), "the first row", 10)
