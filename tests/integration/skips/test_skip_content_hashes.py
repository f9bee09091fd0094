"""An entry of 'scan.skip.records' for a file skips only the records for which it was suggested.

The store "unhashed-skips" is that of release 0.3.0 for the job of write_long_job. Its checkpoint lies between the two
UNHASHED_ENTRIES, before the malformed record.
"""

import gzip
import random
import re
import subprocess

import pytest
from csv_skip_jobs import add_content_hashes, read_suggested_entry
from file_input_jobs import CSV_SOURCE
from kafka_jobs import read_file_ids, run_job, write_job
from lockstep_command import BINARY, FAILED_STATUS, REFUSED_STATUS, run_lockstep
from recorded_upgrades import extract_archive

UNHASHED_ENTRIES = ["input.csv:1", "input.csv:3000005"]
QUERIES = ["SELECT a / b FROM events WHERE a > 0", "SELECT a + 1 / (a - 900) FROM events WHERE a > 0"]
SPLIT_KEYS = ["csv.allow-comments", "csv.disable-quote-character", "csv.ignore-parse-errors"]


def write_csv_job(directory, entries, options=None, query="SELECT a * b FROM events"):
    source = CSV_SOURCE | (options or {}) | {"scan.skip.records": ";".join(entries)}
    return write_job(directory, source, source_columns="a INT, b INT", query=query)


def write_long_job(directory, entries, options=None):
    (directory / "input.csv").write_text("1,1\n2,1\n3,1\n" + "0,1\n" * 3_000_000 + "x,1\n4,1\n5,1\n6,1\n")
    return write_csv_job(directory, entries, options, "SELECT a * b FROM events WHERE a > 0")


@pytest.mark.parametrize("seed", range(12))
def test_no_sequence_of_edits_and_suggestions_skips_a_valid_record(seed, tmp_path):
    generator = random.Random(seed)
    ids = list(range(1, 13))
    lines = [f"{id_},1" for id_ in ids] + ["", "", "# comment", "# comment", "x,1", "900,0", '"x\ny",1']
    generator.shuffle(lines)
    (tmp_path / "input.csv").write_text("\n".join(lines) + "\n")
    entries = []
    for run_index in range(40):
        if run_index < 6:
            options = {key: "true" for key in SPLIT_KEYS if generator.random() < 0.4}
            query = generator.choice(QUERIES)
        write_csv_job(tmp_path, entries, options, query)
        command = [BINARY, "run", "job.sql", "--parallelism=1", "--checkpoint-interval=1h"]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
        if result.returncode == 0:
            break
        if mismatch := re.search(r"the entry '(\S+)' .* does not match", result.stderr):
            entries.remove(mismatch[1])
        else:
            entries.append(re.search(r"add '(\S+)' to the option", result.stderr)[1])
    assert read_file_ids(tmp_path) == ids


def test_the_entry_of_a_corrected_record_fails_the_job(tmp_path):
    (tmp_path / "input.csv").write_text("1,1\nx,1\n")
    entry = read_suggested_entry(write_csv_job(tmp_path, []))
    assert entry == "input.csv:1@d95f19c4"  # Users' SQL holds the hash, so it must not change.
    (tmp_path / "input.csv").write_text("1,1\n2,1\n")
    assert "it lists the record '2,1'" in run_job(write_csv_job(tmp_path, [entry]), FAILED_STATUS).stderr
    assert (
        "does not match"
        in run_lockstep(
            tmp_path, "reference", "job.sql", "--output-directory=expected", expected_status=FAILED_STATUS
        ).stderr
    )


def test_the_entry_of_a_truncation_skips_no_record_of_the_restored_file(tmp_path):
    content = gzip.compress("".join(f"{id_},1\n" for id_ in range(10_000)).encode())
    options = {"path": "input.csv.gz"}
    (tmp_path / "input.csv.gz").write_bytes(content[:-100])
    entry = read_suggested_entry(write_csv_job(tmp_path, [], options))
    (tmp_path / "input.csv.gz").write_bytes(content)
    assert "does not match" in run_job(write_csv_job(tmp_path, [entry], options), FAILED_STATUS).stderr


def test_the_hash_of_a_range_covers_its_inner_records(tmp_path):
    (tmp_path / "input.csv").write_text("x,1\ny,1\nz,1\n")
    assert "it lists 3 records from 'x,1' on" in add_content_hashes(write_csv_job(tmp_path, ["input.csv:0-9"]))
    (tmp_path / "input.csv").write_text("x,1\n2,1\nz,1\n")
    assert "does not match" in run_job(tmp_path, FAILED_STATUS).stderr


def test_a_hash_is_refused_for_a_topic(tmp_path):
    source = {"connector": "kafka", "topic": "bids", "format": "json", "scan.startup.mode": "earliest-offset"}
    source |= {"properties.bootstrap.servers": "broker.invalid:9092", "scan.skip.records": "bids-0:1@0123abcd"}
    result = run_lockstep(write_job(tmp_path, source), "explain", "job.sql", expected_status=REFUSED_STATUS)
    assert "content hash" in result.stderr


def test_unhashed_entries_of_a_stored_job_skip_the_same_records(tmp_path):
    extract_archive(tmp_path, "0.3.0", "unhashed-skips")
    entry = read_suggested_entry(write_long_job(tmp_path, UNHASHED_ENTRIES))
    run_job(write_long_job(tmp_path, [*UNHASHED_ENTRIES, entry]))
    assert read_file_ids(tmp_path) == [1, 3, 4, 6]
    run_lockstep(tmp_path, "verify", "job.sql")


def test_an_unread_entry_of_a_stored_job_needs_a_hash_once_comments_are_allowed(tmp_path):
    extract_archive(tmp_path, "0.3.0", "unhashed-skips")
    write_long_job(tmp_path, UNHASHED_ENTRIES, {"csv.allow-comments": "true"})
    for _ in range(2):
        error = run_lockstep(tmp_path, "run", "job.sql", "--allow-changes", expected_status=FAILED_STATUS).stderr
        assert set(re.findall(r"Replace '(\S+)'", error)) == {"input.csv:3000005"}
