"""A job neither spills nor pages what fits into its memory limit."""

import json
import subprocess
from pathlib import Path

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import FILE_SINK, read_file_rows, write_job
from lockstep_command import BINARY, run_lockstep
from memory_limit_jobs import run_with_resource_limit
from resource_bound_jobs import TIME_COLUMNS, write_bid_job
from server_process import wait_until
from spill_jobs import format_hourly_total


def test_freed_intermediate_strings_cause_no_spill(tmp_path):
    """The spill directory cannot be created, so any spill fails the job."""
    row_count = 120_000
    lines = [json.dumps({"ms": index, "message": "Some Text 12345 " * 40}) for index in range(row_count)]
    write_partitions(tmp_path / "input", [lines[::2], lines[1::2]])
    expression = "REPLACE(REPLACE(REPLACE(LOWER(message), 'some', 'more'), 'text', 'word'), ' ', '_')"
    query = format_hourly_total("SUM(size)", f"SELECT ts, CHAR_LENGTH({expression}) AS size FROM events")
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, f"message STRING, {TIME_COLUMNS}", "total INT", query)
    run_lockstep(tmp_path, "run", "job.sql", "--parallelism=2", "--memory-limit=256MiB", "--spill-directory=job.sql/x")
    assert read_file_rows(tmp_path) == [{"total": row_count * 640}]


TEMPORAL_JOIN_QUERY = (
    "WITH versions AS (SELECT bid_id, REPEAT(id, 25) AS note, event_time FROM bid "
    "QUALIFY ROW_NUMBER() OVER (PARTITION BY bid_id ORDER BY event_time DESC) = 1) "
    "SELECT a.bid_id, b.note FROM (SELECT * FROM bid WHERE MOD(bid_id, 100) = 0) a "
    "JOIN versions FOR SYSTEM_TIME AS OF a.event_time b ON a.bid_id = b.bid_id"
)


def test_temporal_join_with_many_keys_is_not_reported_as_unspillable(tmp_path):
    write_bid_job(tmp_path, 300_000, TEMPORAL_JOIN_QUERY)
    result = run_lockstep(tmp_path, "run", "job.sql", "--parallelism=1", "--memory-limit=256MiB")
    assert "cannot spill" not in result.stderr


def test_temporal_join_with_many_keys_does_not_page_the_heap(tmp_path):
    """Without paging, this job peaks at 200 MiB. The paged heap is its only writable shared mapping."""
    write_bid_job(tmp_path, 300_000, TEMPORAL_JOIN_QUERY)
    (tmp_path / "job.sql").write_text((tmp_path / "job.sql").read_text().replace("'100 s'", "'500 s'"))
    command = [BINARY, "run", "job.sql", "--parallelism=1", "--memory-limit=256MiB"]
    with subprocess.Popen(command, cwd=tmp_path) as process:
        try:
            maps_path = Path(f"/proc/{process.pid}/maps")
            wait_until(lambda: process.poll() is not None or " rw-s " in maps_path.read_text(), "an exit or paging")
            assert process.poll() == 0
        finally:
            process.kill()


def test_spilled_rows_do_not_copy_their_shared_strings(tmp_path):
    """The input has 1 MB. Its unnested rows alternate between two strings."""
    records = [{"ms": 0, "ids": [0], "notes": ["x", "y"]}] * 3000
    records += [{"ms": 0, "ids": list(range(5000)), "notes": ["x" * 4000, "y" * 4000]}] * 20
    write_partitions(tmp_path / "input", [list(map(json.dumps, records))])
    query = format_hourly_total(
        "CHAR_LENGTH(MAX(note)) + MAX(id)",
        "SELECT ts, id, note FROM events CROSS JOIN UNNEST(ids) AS a (id) CROSS JOIN UNNEST(notes) AS b (note)",
    )
    columns = f"ids ARRAY<INT>, notes ARRAY<STRING>, {TIME_COLUMNS}"
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, columns, "total INT", query)
    result = run_with_resource_limit(tmp_path, f"--fsize={100 << 20}")
    assert result.returncode == 0, result.stderr
    assert read_file_rows(tmp_path) == [{"total": 4000 + 4999}]


@pytest.mark.parametrize(
    ("note_size", "id_aggregate", "node_count"),
    [(4000, "MAX", 1), (200, "MAX", 1), (1000, "LAST_VALUE", 3)],
)
def test_slices_of_spilled_rows_do_not_copy_their_shared_strings(note_size, id_aggregate, node_count, tmp_path):
    """The input has up to 16 MB. Its unnested rows cycle through 1,000 strings. LAST_VALUE has no combiner."""
    notes = [f"{index:04}" * (note_size // 4) for index in range(1000)]
    records = [{"ms": 0, "ids": [0], "notes": ["x", "y"]}] * 3000
    records += [{"ms": 0, "ids": list(range(400)), "notes": notes}] * 4
    write_partitions(tmp_path / "input", [list(map(json.dumps, records))])
    query = format_hourly_total(
        f"CHAR_LENGTH(MIN(note)) + {id_aggregate}(id)",
        "SELECT ts, id, note FROM events CROSS JOIN UNNEST(ids) AS a (id) CROSS JOIN UNNEST(notes) AS b (note)",
    )
    columns = f"ids ARRAY<INT>, notes ARRAY<STRING>, {TIME_COLUMNS}"
    write_job(tmp_path, FILE_SOURCE, FILE_SINK, columns, "total INT", query)
    result = run_with_resource_limit(tmp_path, f"--fsize={100 << 20}", f"--nodes={node_count}", memory_limit="256MiB")
    assert result.returncode == 0, result.stderr
    assert read_file_rows(tmp_path) == [{"total": note_size + 399}]
