"""The settings `lockstep.window-end.*` divide the rows of every kind of window query."""

import json

import pytest
from cutover_jobs import add_settings, format_time
from event_jobs import EVENT_COLUMNS, format_event
from kafka_jobs import FILE_SINK, read_file_rows, run_job, write_job

BOUNDARY = 20
WINDOW_FUNCTIONS = {
    "tumble": "TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND)",
    "hop": "HOP(TABLE events, DESCRIPTOR(t), INTERVAL '5' SECOND, INTERVAL '10' SECOND)",
    "cumulate": "CUMULATE(TABLE events, DESCRIPTOR(t), INTERVAL '5' SECOND, INTERVAL '15' SECOND)",
}
QUERIES = {
    "projection": "SELECT window_end, k FROM {}",
    "string_comparison": "SELECT window_end, k FROM {} WHERE label > CAST(window_end AS STRING)",
    "aggregate": "SELECT window_end, MAX(k) FROM {} GROUP BY window_start, window_end",
    "top_n": "SELECT window_end, k FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end "
    "ORDER BY k) AS n FROM {}) WHERE n <= 2",
}


@pytest.mark.parametrize("window_name", WINDOW_FUNCTIONS)
@pytest.mark.parametrize("query_name", QUERIES)
def test_each_row_is_on_one_side_of_the_boundary(query_name, window_name, tmp_path):
    events = [json.loads(format_event(seconds, seconds)) | {"label": "a"} for seconds in range(0, 40, 3)]
    (tmp_path / "events.json").write_text("\n".join(map(json.dumps, events)))
    source = {"connector": "filesystem", "path": tmp_path / "events.json", "format": "json"}
    query = QUERIES[query_name].format(WINDOW_FUNCTIONS[window_name])

    def compute_rows(name, **bounds):
        columns = (f"label STRING, {EVENT_COLUMNS}", "end_time TIMESTAMP(3), k BIGINT")
        directory = write_job(tmp_path / name, source, FILE_SINK, *columns, query)
        add_settings(directory / "job.sql", **bounds)
        run_job(directory)
        return read_file_rows(directory)

    rows = compute_rows("all")
    early_rows = [row for row in rows if row["end_time"] <= format_time(BOUNDARY)]
    assert 0 < len(early_rows) < len(rows)
    assert compute_rows("until", until=BOUNDARY) == early_rows
    assert compute_rows("after", after=BOUNDARY) == [row for row in rows if row not in early_rows]
