"""The router joins the small results of a selective filter. Their consumers must still get every row, in order."""

import json
from random import Random

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import FILE_SINK, format_options
from lockstep_command import read_committed_rows, run_lockstep

PARTITION_COUNT = 3
START_MS = 1735689600000
APPEND_ORDER = {"scan.order": "append", "scan.order.timestamp-column": "clock"}


def generate_events(random):
    """The filter's selectivity changes abruptly, so that joined results and whole ones alternate within an epoch."""
    selectivity = 0.1
    for index in range(30_000):
        if index % 400 == 0:
            selectivity = random.choice((0, 0.02, 0.1, 0.1, 0.1, 0.9))
        is_selected = random.random() < selectivity
        yield json.dumps({"id": index, "k": random.randrange(8), "is_selected": is_selected, "clock": START_MS + index})


# With the small memory limit, the long strings fill a task's output, so that the router defers rows.
@pytest.mark.parametrize(
    "options",
    [["--nodes=1"], ["--nodes=3"], ["--nodes=3", "--memory-limit=64KiB"]],
    ids=["one_node", "three_nodes", "deferred"],
)
def test_rows_keep_their_order(options, tmp_path):
    events = list(generate_events(Random(1)))
    write_partitions(tmp_path / "input", [events[index::PARTITION_COUNT] for index in range(PARTITION_COUNT)])
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE events (id BIGINT, k INT, is_selected BOOLEAN, clock BIGINT, t AS TO_TIMESTAMP_LTZ(clock, 3),
          WATERMARK FOR t AS t - INTERVAL '1' SECOND) WITH ({format_options(FILE_SOURCE | APPEND_ORDER)});
        CREATE VIEW selected_events AS SELECT * FROM events WHERE is_selected;
        CREATE TABLE results (k INT, ids STRING, last_text STRING) WITH ({format_options(FILE_SINK)});
        INSERT INTO results SELECT k, LISTAGG(CAST(id AS STRING)), LAST_VALUE(REPEAT(CAST(id AS STRING), 12))
        FROM TABLE(TUMBLE(TABLE selected_events, DESCRIPTOR(t), INTERVAL '2' SECOND))
        GROUP BY k, window_start, window_end;
        CREATE TABLE wide_results (k INT, last_text STRING)
          WITH ({format_options(FILE_SINK | {"path": "output/wide_results"})});
        INSERT INTO wide_results SELECT k, LAST_VALUE(REPEAT(CAST(id AS STRING), 100))
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '2' SECOND))
        GROUP BY k, is_selected, window_start, window_end;""")
    run_lockstep(tmp_path, "run", "job.sql", "--batch-size=2048", "--parallelism=2", *options)
    run_lockstep(tmp_path, "reference", "job.sql", "--output-directory", "expected")
    expected_rows = read_committed_rows(tmp_path / "expected")
    assert expected_rows
    assert read_committed_rows(tmp_path / "output") == expected_rows
