"""Nodes that print into one pipe."""

import json

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import write_job
from lockstep_command import run_lockstep


@pytest.mark.parametrize(("row_count", "padding_size"), [(300_000, 0), (900, 100_000)])
def test_several_nodes_print_whole_rows(row_count, padding_size, tmp_path):
    partitions = [[json.dumps({"id": id_}) for id_ in range(index, row_count, 6)] for index in range(6)]
    write_partitions(tmp_path / "input", partitions)
    query = f"SELECT id, REPEAT('x', MOD(id / 6, 2) * {padding_size}) FROM events"
    write_job(tmp_path, FILE_SOURCE, {"connector": "print"}, sink_columns="id INT, padding STRING", query=query)
    lines = run_lockstep(tmp_path, "run", "job.sql", "--nodes", 3, "--parallelism", 1).stdout.splitlines()
    rows = sorted((row["id"], len(row["padding"])) for row in map(json.loads, lines))
    assert rows == [(id_, id_ // 6 % 2 * padding_size) for id_ in range(row_count)]
