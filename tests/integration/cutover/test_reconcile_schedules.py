"""Under random schedules of a model of Flink, `reconcile` leaves each record in one row, or names its key."""

import collections
import json
import random
import re

import pytest
from cutover_jobs import COLUMNS, SESSIONS, add_settings, format_time, make_row
from event_jobs import EVENT_COLUMNS, FILE_SOURCE, write_partitions
from kafka_jobs import FILE_SINK, read_file_rows, run_job, write_job
from lockstep_command import run_lockstep

BOUNDARY = 30
GAP = 4
KEY_COUNT = 4000
# Each record of a key has its own bit as its score, so a row's sum identifies its records.
QUERY = SESSIONS.replace("COUNT(*)", "SUM(CAST(score AS BIGINT))")

Record = collections.namedtuple("Record", ["arrival_seconds", "key", "seconds", "bit"])


def generate_records(key, generator):
    records = []
    for index in range(generator.randint(2, 7)):
        seconds = generator.randint(BOUNDARY - 10, BOUNDARY + 8)
        delay = generator.uniform(0, generator.choice([1, 1, 10]))
        records.append(Record(seconds + delay, key, seconds, 1 << index))
    return records


def compute_flink_sessions(records, generator):
    """Returns (start, end, bits). The order of arrival and the watermark differ from the job's by a few seconds."""
    watermark_lag = generator.uniform(-1, 6)
    sessions = []
    for arrival_seconds, record in sorted((item.arrival_seconds + generator.uniform(0, 2), item) for item in records):
        watermark = arrival_seconds - watermark_lag
        start, end = record.seconds, record.seconds + GAP
        merged = [other for other in sessions if other[1] > watermark and other[0] <= end and start <= other[1]]
        starts, ends, bits = zip((start, end, record.bit), *merged, strict=True)
        if max(ends) > watermark:
            sessions = [other for other in sessions if other not in merged] + [(min(starts), max(ends), sum(bits))]
    return sessions


def find_boundary_bits(records):
    """Returns the records of the session that spans the boundary if none is late. Others are only one engine's."""
    start, end, bits = 0, 0, set()
    for record in sorted(records, key=lambda item: item.seconds):
        if record.seconds > end:
            if start < BOUNDARY < end:
                break
            start, bits = record.seconds, set()
        end = record.seconds + GAP
        bits.add(record.bit)
    return bits if start < BOUNDARY < end else set()


def publish_sessions(directory):
    """Returns the undetermined keys, and the rows that consumers must discard."""
    options = ["--flink-until", format_time(100), "--publish", "--trust-flink-retention"]
    output = run_lockstep(directory, "reconcile", "job.sql", "flink", *options, expected_status=1).stdout
    keys = {json.loads(row)["k"] for row in re.findall(r"^undetermined results (\{.*)", output, re.MULTILINE)}
    return keys, [json.loads(row) for row in re.findall(r"must discard Flink's row (\{.*)", output)]


def group_bits_by_key(rows):
    bits_by_key = collections.defaultdict(list)
    for row in rows:
        bits_by_key[row["k"]] += [1 << index for index in range(8) if row["event_count"] >> index & 1]
    return bits_by_key


@pytest.mark.parametrize("seed", [2, 19])
@pytest.mark.parametrize("bound", ["after", "until"])
def test_each_record_is_in_one_row_unless_its_key_is_undetermined(bound, seed, tmp_path):
    generator = random.Random(seed)
    records, flink_rows, boundary_bits = [], [], {}
    for key in range(KEY_COUNT):
        key_records = generate_records(key, generator)
        records += key_records
        boundary_bits[key] = find_boundary_bits(key_records)
        for start, end, bits in compute_flink_sessions(key_records, generator):
            if end <= BOUNDARY if bound == "after" else start >= BOUNDARY:
                flink_rows.append(make_row(start, end, key, bits))
    lines = [json.dumps({"k": item.key, "score": item.bit, "t": format_time(item.seconds)}) for item in sorted(records)]
    for directory, bounds in [(tmp_path / "unrestricted", {}), (tmp_path, {bound: BOUNDARY})]:
        write_job(directory, FILE_SOURCE, FILE_SINK, EVENT_COLUMNS, COLUMNS, QUERY)
        add_settings(directory / "job.sql", **bounds)
        write_partitions(directory / "input", [lines])
        run_job(directory)
    write_partitions(tmp_path / "flink/results", [[json.dumps(row, separators=(",", ":")) for row in flink_rows]])
    accepted_bits = group_bits_by_key(read_file_rows(tmp_path / "unrestricted"))

    outcomes = []
    for _ in range(2):
        undetermined_keys, discarded_rows = publish_sessions(tmp_path)
        rows = read_file_rows(tmp_path)
        counted_bits = group_bits_by_key(rows + [row for row in flink_rows if row not in discarded_rows])
        wrong_keys = [
            key
            for key in sorted(set(range(KEY_COUNT)) - undetermined_keys)
            if sorted(counted_bits[key])
            != sorted({*counted_bits[key], *boundary_bits[key].intersection(accepted_bits[key])})
        ]
        assert wrong_keys == []
        assert len(undetermined_keys) < KEY_COUNT / 50
        outcomes.append((rows, discarded_rows, undetermined_keys))
    assert outcomes[0] == outcomes[1]
