"""Queries that copy each row for many windows stay within --memory-limit."""

import json

import pytest
from event_jobs import FILE_SOURCE, verify_job, write_partitions
from kafka_jobs import FILE_SINK, write_job
from memory_limit_jobs import MAX_RESIDENT_BYTES, run_capped_job, run_with_resource_limit

SOURCE = """
CREATE TABLE bid (
  bid_id BIGINT, bidder_id BIGINT, price DECIMAL(12, 4), is_win BOOLEAN, event_time TIMESTAMP(3),
  WATERMARK FOR event_time AS event_time - INTERVAL '4' SECOND
) WITH ('connector' = 'vireo-generator', 'scale' = '0.0001', 'partitions' = '4', 'duration' = '100 s',
        'start-time' = '2025-01-01 00:10:00');
CREATE TABLE results (window_end TIMESTAMP(3), number BIGINT)
  WITH ('connector' = 'filesystem', 'path' = 'output/results', 'format' = 'csv');
CREATE VIEW first_bid AS SELECT bid_id, event_time FROM bid
QUALIFY ROW_NUMBER() OVER (PARTITION BY bid_id ORDER BY event_time) = 1;
CREATE VIEW bid_total AS SELECT bid_id, window_time AS event_time
FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(event_time), INTERVAL '1' HOUR))
GROUP BY window_start, window_end, window_time, bid_id;
"""
SAME_WINDOW = "a.window_start = b.window_start AND a.window_end = b.window_end"


def format_windows(table="bid", function="HOP", slide_seconds=10):
    intervals = f"INTERVAL '{slide_seconds}' SECOND, INTERVAL '1' HOUR"
    return f"TABLE({function}(TABLE {table}, DESCRIPTOR(event_time), {intervals}))"


def format_top_n(windows):
    return (
        "SELECT window_end, bid_id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end "
        f"ORDER BY bid_id DESC) AS position_number FROM {windows}) WHERE position_number <= 3"
    )


QUERIES = {
    "top_n": format_top_n(format_windows()),
    "cumulate": format_top_n(format_windows(function="CUMULATE")),
    "after_aggregate": format_top_n(format_windows("bid_total")),
    "after_deduplication": format_top_n(format_windows("first_bid")),
    "deduplication": "SELECT window_end, bid_id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, "
    f"window_end, is_win ORDER BY event_time) AS position_number FROM {format_windows()}) WHERE position_number = 1",
    "filtered_aggregate": f"SELECT window_end, COUNT(*) FROM {format_windows()} "
    "WHERE window_start >= TIMESTAMP '2020-01-01 00:00:00' GROUP BY window_start, window_end",
    "join": f"SELECT a.window_end, a.bid_id FROM (SELECT * FROM {format_windows()}) a "
    f"JOIN (SELECT * FROM {format_windows()} WHERE MOD(bid_id, 1000) = 0) b ON a.bid_id = b.bid_id AND {SAME_WINDOW}",
    "stateless": f"SELECT window_end, bid_id FROM {format_windows(slide_seconds=3)} "
    "WHERE MOD(bid_id + SECOND(window_end), 499) = 0",
}


@pytest.mark.parametrize(
    ("name", "operators"), [*((name, "native") for name in QUERIES), ("filtered_aggregate", "reference")]
)
def test_copies_for_windows_stay_within_the_limit(name, operators, tmp_path):
    (tmp_path / "job.sql").write_text(f"{SOURCE}INSERT INTO results {QUERIES[name]};\n")
    assert run_capped_job(tmp_path, "--operators", operators)["output_rows"] > 0
    verify_job(tmp_path)


def test_unnested_rows_stay_within_the_limit(tmp_path):
    """The plan cannot tell that each row has 200 elements, so the engine must measure it."""
    (tmp_path / "job.sql").write_text(
        SOURCE.replace("'0.0001'", "'0.0003'") + "CREATE VIEW part AS SELECT bid_id, event_time, piece FROM bid "
        "CROSS JOIN UNNEST(SPLIT(REPEAT(CAST(is_win AS STRING) || ',', 199), ',')) AS pieces(piece);\n"
        "INSERT INTO results SELECT window_end, CAST(SUM(CAST(bid_id AS DOUBLE)) AS BIGINT) "
        "FROM TABLE(TUMBLE(TABLE part, DESCRIPTOR(event_time), INTERVAL '1' HOUR)) "
        "GROUP BY window_start, window_end, piece;\n"
    )
    assert run_capped_job(tmp_path)["output_rows"] == 3
    verify_job(tmp_path)


@pytest.mark.parametrize(
    "element_count",
    [
        pytest.param("5000", id="from_the_first_row"),
        pytest.param("IF(event_time < TIMESTAMP '2025-01-01 00:11:00', 2, 5000)", id="after_short_arrays"),
    ],
)
def test_long_arrays_stay_within_the_limit(element_count, tmp_path):
    """The first epochs with these arrays precede their measurement."""
    (tmp_path / "job.sql").write_text(
        SOURCE + "CREATE VIEW part AS SELECT bid_id, event_time, piece FROM bid "
        f"CROSS JOIN UNNEST(SPLIT(REPEAT(CAST(is_win AS STRING) || ',', {element_count} - 1), ',')) AS pieces(piece);\n"
        "INSERT INTO results SELECT window_end, CAST(SUM(CAST(bid_id AS DOUBLE)) AS BIGINT) "
        "FROM TABLE(TUMBLE(TABLE part, DESCRIPTOR(event_time), INTERVAL '1' HOUR)) "
        "GROUP BY window_start, window_end, piece;\n"
    )
    assert run_capped_job(tmp_path)["output_rows"] == 3


# After a minute of narrow rows, those of five seconds become 1,000 rows of 400 bytes each.
WIDE_PARTS = """
CREATE VIEW part AS SELECT bid_id, event_time, REPEAT(piece, 40) AS note FROM bid CROSS JOIN UNNEST(SPLIT(REPEAT(
  CAST(bid_id + 1000000000 AS STRING) || ',',
  IF(event_time BETWEEN TIMESTAMP '2025-01-01 00:11:00' AND TIMESTAMP '2025-01-01 00:11:05', 999, 0)), ',')
) AS pieces(piece);
CREATE VIEW hourly AS SELECT * FROM TABLE(TUMBLE(TABLE part, DESCRIPTOR(event_time), INTERVAL '1' HOUR));
"""
WIDE_PART_QUERIES = {
    "ordered_aggregate": "SELECT window_end, HASH_CODE(LAST_VALUE(note)) + CAST(SUM(bid_id * 0.1e0) * 1e6 AS BIGINT) "
    "FROM hourly GROUP BY window_start, window_end, MOD(bid_id, 64)",
    "combined_aggregate": "SELECT window_end, HASH_CODE(MAX(note)) + COUNT(*) "
    "FROM hourly GROUP BY window_start, window_end, MOD(bid_id, 64)",
    "window_join": "SELECT a.window_end, a.bid_id + CHAR_LENGTH(a.note) FROM hourly a JOIN (SELECT * FROM hourly "
    f"WHERE note = '' AND MOD(bid_id, 100) = 0) b ON a.bid_id = b.bid_id AND a.note <> b.note AND {SAME_WINDOW}",
}


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.parametrize("name", WIDE_PART_QUERIES)
def test_abruptly_expanding_rows_stay_within_the_limit(name, node_count, tmp_path):
    (tmp_path / "job.sql").write_text(f"{SOURCE}{WIDE_PARTS}INSERT INTO results {WIDE_PART_QUERIES[name]};\n")
    result = run_with_resource_limit(tmp_path, f"--data={MAX_RESIDENT_BYTES}", f"--nodes={node_count}")
    assert result.returncode == 0, result.stderr
    assert json.loads((tmp_path / "report.json").read_text())["output_rows"] > 0
    verify_job(tmp_path)


def test_abruptly_expanding_input_of_an_interval_join_is_paged(tmp_path):
    query = (
        "SELECT CAST(a.event_time AS TIMESTAMP(3)), a.bid_id + CHAR_LENGTH(a.note) FROM part a "
        "JOIN (SELECT * FROM part WHERE note = '' AND MOD(bid_id, 100) = 0) b ON a.bid_id = b.bid_id "
        "AND a.note <> b.note AND b.event_time BETWEEN a.event_time AND a.event_time + INTERVAL '1' SECOND"
    )
    (tmp_path / "job.sql").write_text(f"{SOURCE}{WIDE_PARTS}INSERT INTO results {query};\n")
    result = run_with_resource_limit(tmp_path, f"--data={MAX_RESIDENT_BYTES}")
    assert result.returncode == 0, result.stderr
    verify_job(tmp_path)


def test_sink_output_of_one_record_stays_within_the_limit(tmp_path):
    """The record becomes 300 MB of output."""
    payload_size, element_count = 100_000, 3000
    record = {"payload": "x" * payload_size, "ids": list(range(element_count))}
    write_partitions(tmp_path / "input", [[json.dumps(record)]])
    query = "SELECT id, payload FROM events CROSS JOIN UNNEST(ids) AS item (id)"
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, "payload STRING, ids ARRAY<INT>", "id INT, payload STRING", query)
    assert run_capped_job(tmp_path)["output_rows"] == element_count
    verify_job(tmp_path)
