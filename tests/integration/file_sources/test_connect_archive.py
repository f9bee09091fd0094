"""An archive that Kafka Connect has split by partition and time has the partitions and offsets of its topic."""

import collections
import datetime
import gzip
import json
import random

import pyarrow
import pyarrow.parquet
import pytest
from event_jobs import (
    EVENT_COLUMNS,
    RESULT_COLUMNS,
    format_count_query,
    format_event,
    list_audit_records,
    verify_job,
    write_event_job,
)
from kafka_driver import Message
from kafka_jobs import FILE_SINK, create_topic, get_table_options, read_file_rows, run_job, write_job
from lockstep_command import FAILED_STATUS, read_committed_rows, run_lockstep
from minio_server import BUCKET
from replay_jobs import get_timestamp, run_until_watermark
from s3_jobs import upload_file

ARCHIVE = {
    "connector": "filesystem",
    "path": "archive",
    "format": "json",
    "scan.archive.layout": "kafka-connect",
    "scan.order.timestamp-column": "append_time",
}
OFFSET_COLUMN = {"scan.archive.offset-column": "log_offset"}
ARCHIVE_COLUMNS = f"append_time BIGINT, log_offset BIGINT, {EVENT_COLUMNS}"


def generate_records(seed, count, disorder_seconds=3):
    """Returns the records of a partition, 0.1 s apart. Their event times and Kafka timestamps are out of order."""
    generator = random.Random(seed)
    return [
        json.loads(format_event(offset / 10 + disorder_seconds * generator.random(), generator.randrange(3)))
        | {"append_time": get_timestamp(offset / 10 + generator.random()), "log_offset": offset}
        for offset in range(count)
    ]


def write_archive(directory, records, partition=0, topic="bids", extension="json", column="log_offset", span=100):
    """Each range of `span` values of `column` has a directory. Returns the paths."""
    groups = collections.defaultdict(list)
    for record in records:
        groups[record[column] // span].append(record)
    paths = []
    for index, group in groups.items():
        path = (
            directory
            / f"archive/topics/{topic}/slice={index}/{topic}+{partition}+{group[0]['log_offset']:010}.{extension}"
        )
        path.parent.mkdir(parents=True, exist_ok=True)
        if extension == "parquet":
            rows = [record | {"t": datetime.datetime.fromisoformat(record["t"])} for record in group]
            pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path)
        else:
            content = "".join(json.dumps(record) + "\n" for record in group).encode()
            path.write_bytes(gzip.compress(content) if extension.endswith(".gz") else content)
        paths.append(path)
    return paths


def write_offset_job(directory, options):
    query = "SELECT log_offset FROM events WHERE k >= 0"
    return write_job(directory, ARCHIVE | options, FILE_SINK, ARCHIVE_COLUMNS, "log_offset BIGINT", query)


def read_offsets(directory):
    return sorted(row["log_offset"] for row in read_file_rows(directory))


@pytest.mark.parametrize(("extension", "is_split_by_time"), [("json", False), ("json.gz", True), ("parquet", True)])
def test_backfill_from_s3_gives_the_rows_of_the_live_job(
    tmp_path, kafka, driver, minio, monkeypatch, extension, is_split_by_time
):
    # Partition 10 precedes partition 2 by name. Those without records have no file, and become idle in the live job.
    topic = create_topic(driver, 12, settings={"retention.ms": -1})
    layout = {"column": "append_time", "span": 7000} if is_split_by_time else {}
    for partition in (0, 2, 10):
        records = generate_records(partition, 600)
        driver.produce(
            topic, [Message(json.dumps(record), partition, timestamp=record["append_time"]) for record in records]
        )
        for path in write_archive(tmp_path, records, partition, topic, extension, **layout):
            upload_file(minio, path, f"{topic}/{path.relative_to(tmp_path)}")
    driver.delete_records(topic, 2, 42)
    options = {"scan.watermark.idle-timeout": "1 s", "scan.skip.records": f"{topic}-10:250-252"}
    live = write_event_job(tmp_path / "live", get_table_options(kafka, topic) | options)
    run_until_watermark(live, 59)
    (tmp_path / "overrides.jsonl").write_text(run_lockstep(live, "audit", "job.sql", "--overrides").stdout)
    live_rows = read_committed_rows(live / "output")["results"]
    assert len(live_rows) >= 15

    for name, value in minio.get_environment().items():
        monkeypatch.setenv(name, value)
    options |= {"path": f"s3://{BUCKET}/{topic}", "format": extension.removesuffix(".gz")}
    options |= OFFSET_COLUMN if is_split_by_time else {}
    write_job(tmp_path, ARCHIVE | options, FILE_SINK, ARCHIVE_COLUMNS, RESULT_COLUMNS, format_count_query())
    run_lockstep(tmp_path, "run", "job.sql", "--overrides", "overrides.jsonl", "--nodes", 2, "--parallelism", 2)
    assert read_committed_rows(tmp_path / "output")["results"][: len(live_rows)] == live_rows
    assert ("skipped", 10, 251) in list_audit_records(tmp_path)
    assert sorted(list_audit_records(tmp_path)) == sorted(list_audit_records(live))
    verify_job(tmp_path)

    options["source.path.regex-pattern"] = r".*\+1?0\+.*"
    incomplete = write_job(
        tmp_path / "incomplete", ARCHIVE | options, FILE_SINK, ARCHIVE_COLUMNS, RESULT_COLUMNS, format_count_query()
    )
    arguments = ["run", "job.sql", "--overrides", "../overrides.jsonl"]
    assert f"lacks partition {topic}-2" in run_lockstep(incomplete, *arguments, expected_status=FAILED_STATUS).stderr


@pytest.mark.parametrize(("extension", "is_split_by_time"), [("json", False), ("json", True), ("parquet", True)])
def test_rows_are_those_of_one_file_for_each_partition(tmp_path, extension, is_split_by_time):
    layout = {"column": "append_time", "span": 900} if is_split_by_time else {"span": 7}
    for partition in range(3):
        write_archive(tmp_path, generate_records(partition, 300), partition, extension=extension, **layout)
        write_archive(tmp_path / "whole", generate_records(partition, 300), partition, span=300)
    for directory, options in [
        (tmp_path, {"format": extension} | (OFFSET_COLUMN if is_split_by_time else {})),
        (tmp_path / "whole", {"scan.archive.layout": None, "scan.order": "append"}),
    ]:
        run_job(
            write_job(directory, ARCHIVE | options, FILE_SINK, ARCHIVE_COLUMNS, RESULT_COLUMNS, format_count_query(1))
        )
    assert read_committed_rows(tmp_path / "output") == read_committed_rows(tmp_path / "whole/output")
    assert sorted(list_audit_records(tmp_path)) == sorted(list_audit_records(tmp_path / "whole")) != []


def test_overlapping_files_need_the_offset_column(tmp_path):
    records = generate_records(1, 9000)
    write_archive(tmp_path, records, span=5000)
    write_archive(tmp_path, records[4000:6000], span=9000)
    counted = write_offset_job(tmp_path / "counted", {"path": "../archive"})
    assert "overlap; name the column" in run_job(counted, FAILED_STATUS).stderr
    run_job(write_offset_job(tmp_path, OFFSET_COLUMN))
    assert read_offsets(tmp_path) == list(range(9000))


@pytest.mark.parametrize("options", [{}, OFFSET_COLUMN])
def test_missing_file_fails_until_gaps_are_allowed(tmp_path, options):
    write_archive(tmp_path, generate_records(1, 300)[50:])[1].unlink()
    assert (
        "bids-0: no file has the offsets 100 to 199"
        in run_job(write_offset_job(tmp_path, options), FAILED_STATUS).stderr
    )
    run_job(write_offset_job(tmp_path, options | {"scan.archive.offset-gaps": "allow"}))
    assert read_offsets(tmp_path) == [*range(50, 100), *range(200, 300)]


def test_truncated_file_is_restored_and_malformed_record_is_skipped_by_its_kafka_offset(tmp_path):
    records = generate_records(1, 300)
    records[207]["k"] = "none"
    path = write_archive(tmp_path, records, extension="json.gz")[1]
    content = path.read_bytes()
    path.write_bytes(content[:-99])
    assert "the compressed file is truncated" in run_job(write_offset_job(tmp_path, {}), FAILED_STATUS).stderr
    path.write_bytes(content)
    message = run_job(tmp_path, FAILED_STATUS).stderr
    assert "bids+0+0000000200.json.gz, line 8" in message
    assert "'bids-0:207'" in message
    run_job(write_offset_job(tmp_path, {"scan.skip.records": "bids-0:207"}))
    assert read_offsets(tmp_path) == [*range(207), *range(208, 300)]


@pytest.mark.parametrize(
    ("name", "content", "expected_message"),
    [
        ("notes.txt", "", "is not named TOPIC+PARTITION+START_OFFSET"),
        (
            "bids+0+5.json",
            '{"log_offset": 5}\n{"log_offset": 4}',
            "record 2: the column of 'scan.archive.offset-column'",
        ),
        ("bids+0+5.json", '{"k": 5}', "is missing or malformed"),
    ],
)
def test_invalid_file_is_named(tmp_path, name, content, expected_message):
    (tmp_path / "archive").mkdir()
    (tmp_path / "archive" / name).write_text(content)
    assert expected_message in run_job(write_offset_job(tmp_path, OFFSET_COLUMN), FAILED_STATUS).stderr


def test_files_of_keys_and_headers_give_no_rows(tmp_path):
    records = generate_records(0, 5)
    [path] = write_archive(tmp_path, records[:2] + records[3:])
    for name in ("0000000000.keys.json", "0000000000.headers.json", "0000000002.keys.json"):
        path.with_name(f"bids+0+{name}").write_text('{"k": 1, "log_offset": 2}\n')
    run_job(write_offset_job(tmp_path, {}))
    assert read_offsets(tmp_path) == [0, 1, 3, 4]
