"""Jobs finish on overlapping sink paths and unusual gzip files, and a skip entry gets past a truncated file."""

import gzip
import json
import re

import pytest
from event_jobs import FILE_SOURCE, write_partitions
from file_incident_jobs import read_audit_kinds
from kafka_jobs import FILE_SINK, read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from unusual_file_jobs import write_two_sink_job


def write_gzip_input(directory, content):
    (directory / "input").mkdir()
    (directory / "input" / "events.json.gz").write_bytes(content)


@pytest.mark.parametrize("day", ["tuesday", "monday"])
def test_sink_writes_a_partition_directory_of_another_sink(day, tmp_path):
    table = "(id INT, dt STRING) PARTITIONED BY (dt)"
    run_job(write_two_sink_job(tmp_path, table, "id, 'monday'", f"output/results/dt={day}"))
    assert read_file_ids(tmp_path) == [1, 2]
    assert "verified: 2 committed rows" in run_lockstep(tmp_path, "verify", "job.sql").stdout


def test_sink_writes_a_partition_directory_through_a_link(tmp_path):
    (tmp_path / "output/results/dt=monday").mkdir(parents=True)
    (tmp_path / "link").symlink_to("output/results/dt=monday")
    run_job(write_two_sink_job(tmp_path, "(id INT, dt STRING) PARTITIONED BY (dt)", "id, 'monday'", "link"))
    assert read_file_ids(tmp_path) == [1, 2]


@pytest.mark.parametrize("command", ["run", "reference"])
def test_two_sinks_write_one_path(command, tmp_path):
    run_lockstep(write_two_sink_job(tmp_path, "(id INT)", "id", FILE_SINK["path"]), command, "job.sql")
    assert read_file_ids(tmp_path) == [1, 2]


@pytest.mark.parametrize("has_comment", [False, True])
def test_gzip_members_have_a_name_and_a_comment(has_comment, tmp_path):
    """Some of the headers span two reads of the file."""
    flags, fields = (b"\x18", b"events.json\0batch\0") if has_comment else (b"\x08", b"events.json\0")
    ids = list(range(20_000))
    members = (gzip.compress(b'{"id":%d}\n' % id_, mtime=0) for id_ in ids)
    write_gzip_input(tmp_path, b"".join(member[:3] + flags + member[4:10] + fields + member[10:] for member in members))
    run_job(write_job(tmp_path, FILE_SOURCE))
    assert read_file_ids(tmp_path) == ids


def test_skip_entry_gets_past_a_truncated_gzip_file(tmp_path):
    record_count = 50_000
    lines = "".join(json.dumps({"id": id_}) + "\n" for id_ in range(record_count))
    write_gzip_input(tmp_path, gzip.compress(lines.encode())[:-3000])
    error = run_job(write_job(tmp_path, FILE_SOURCE), FAILED_STATUS).stderr
    offset = int(re.search(r"offset (\d+)", error)[1])
    run_job(write_job(tmp_path, FILE_SOURCE | {"scan.skip.records": f"events.json.gz:{offset}-{record_count}"}))
    assert read_file_ids(tmp_path) == list(range(offset))


@pytest.mark.parametrize("end_index", [20, -20], ids=["header", "block"])
def test_suggested_skip_entry_gets_past_a_truncated_avro_file(end_index, tmp_path):
    record_count = 50_000
    write_partitions(tmp_path / "writer/input", [(json.dumps({"id": id_}) for id_ in range(record_count))])
    run_lockstep(write_job(tmp_path / "writer", FILE_SOURCE, FILE_SINK | {"format": "avro"}), "reference", "job.sql")
    content = min(tmp_path.glob("writer/output/results/part-*")).read_bytes()
    (tmp_path / "input").mkdir()
    (tmp_path / "input/a;b.avro").write_bytes(content[:end_index])
    source = FILE_SOURCE | {"format": "avro"}
    error = run_job(write_job(tmp_path, source), FAILED_STATUS).stderr
    entry, offset = re.search(r"add '(.*?:(\d+)@\w+)'", error).groups()
    assert (int(offset) > 0) == (end_index < 0)
    run_job(write_job(tmp_path, source | {"scan.skip.records": entry}))
    assert read_file_ids(tmp_path) == list(range(int(offset)))
    assert read_audit_kinds(tmp_path) == {int(offset): "skipped"}
    run_lockstep(tmp_path, "verify", "job.sql")
