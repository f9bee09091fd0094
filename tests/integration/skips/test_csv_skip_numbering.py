"""An entry of 'scan.skip.records' lists the same records of a CSV file whichever blank lines have offsets."""

import gzip
import random
import shutil

import pytest
from csv_skip_jobs import add_content_hashes, read_suggested_entry
from file_input_jobs import CSV_SOURCE
from kafka_jobs import read_file_ids, run_job, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from refusable_jobs import run_for_status
from server_process import wait_until

ONE_COLUMN = "COALESCE(b, 0)"  # A blank line gives the id 0.
TWO_COLUMNS = "a * b"


def write_csv_job(directory, expression, entries=(), path="input.csv"):
    source = CSV_SOURCE | {"path": path, "scan.skip.records": ";".join(entries)}
    return write_job(directory, source, source_columns="a INT, b INT", query=f"SELECT {expression} FROM events")


@pytest.mark.parametrize("last_expression", [ONE_COLUMN, TWO_COLUMNS])
@pytest.mark.parametrize("first_expression", [ONE_COLUMN, TWO_COLUMNS])
@pytest.mark.parametrize("cause", ["malformed", "expression", "truncated"])
def test_a_suggested_entry_outlasts_a_run_with_other_columns(cause, first_expression, last_expression, tmp_path):
    text = b"\n1,1\n\n\n1,2\n\n" + {"malformed": b"1,x\n1,3\n", "expression": b"1,9\n1,3\n"}.get(cause, b"1,3\n")
    path = "input.csv.gz"
    (tmp_path / path).write_bytes(gzip.compress(text)[: -4 if cause == "truncated" else None])
    failing_term = " + 1 / (COALESCE(b, 0) - 9)"
    entry = read_suggested_entry(write_csv_job(tmp_path, first_expression + failing_term, path=path))
    run_job(write_csv_job(tmp_path, last_expression + failing_term, path=path), FAILED_STATUS)
    run_job(write_csv_job(tmp_path, last_expression + failing_term, [entry], path))
    assert sorted(read_file_ids(tmp_path)) == [0] * (4 if last_expression == ONE_COLUMN else 0) + [1, 2, 3]
    run_lockstep(tmp_path, "verify", "job.sql")


@pytest.mark.parametrize("expression", [ONE_COLUMN, TWO_COLUMNS])
@pytest.mark.parametrize("line_count", [50, 51, 52, 200_000])
def test_entries_of_several_numberings_list_their_own_lines(line_count, expression, tmp_path):
    generator = random.Random(line_count)
    ids = [generator.choice([0, index + 1]) for index in range(line_count)]
    (tmp_path / "input.csv").write_text("".join(f"1,{id_}\n" if id_ else "\n" for id_ in ids))
    entries = []
    skipped_indexes = set()
    for min_offset in [None, 0, line_count // 8, line_count // 3]:
        name = "input.csv" if min_offset is None else f"input.csv/blank-lines-from-{min_offset}"
        line_indexes = []  # By offset.
        for index, id_ in enumerate(ids):
            if id_ or (min_offset is not None and len(line_indexes) >= min_offset):
                line_indexes.append(index)
        for first_offset in [*generator.sample(range(len(line_indexes)), 2), len(line_indexes) - 1, line_count + 5]:
            last_offset = first_offset + generator.randrange(line_count // 16)
            entries.append(f"{name}:{first_offset}-{last_offset}".removesuffix(f"-{first_offset}"))
            skipped_indexes.update(line_indexes[first_offset : last_offset + 1])
    add_content_hashes(write_csv_job(tmp_path, expression, entries))
    run_job(tmp_path)
    kept_ids = [id_ for index, id_ in enumerate(ids) if index not in skipped_indexes]
    assert sorted(read_file_ids(tmp_path)) == sorted(id_ for id_ in kept_ids if id_ or expression == ONE_COLUMN)


def test_an_entry_in_another_numbering_is_compared_with_the_consumed_records(tmp_path):
    """The leading blank lines put each record's offset above all offsets of the entries."""
    record_count = 1_000_000
    records = "".join(f"1,{index + 1}\n" for index in range(record_count))
    (tmp_path / "input.csv").write_text("\n" * (record_count + 1) + records + "1,x\n")
    add_content_hashes(write_csv_job(tmp_path, ONE_COLUMN, ["input.csv:0"]))
    options = ["--parallelism", 1, "--batch-size", 2, "--checkpoint-interval", "1ms"]

    def try_run():
        """Starts anew, because a run that resumes near the end would fail before its first checkpoint."""
        for name in (".lockstep", "output"):
            shutil.rmtree(tmp_path / name, ignore_errors=True)
        return run_for_status(tmp_path, "run", "job.sql", *options) and any(read_file_ids(tmp_path))

    wait_until(try_run, "a checkpoint")
    last_entry = f"input.csv:{record_count}"
    add_content_hashes(write_csv_job(tmp_path, ONE_COLUMN, [last_entry]))
    assert "already consumed" in run_job(tmp_path, FAILED_STATUS).stderr
    add_content_hashes(write_csv_job(tmp_path, ONE_COLUMN, ["input.csv:0", last_entry]))
    run_job(tmp_path)
    assert sorted(read_file_ids(tmp_path)) == [0] * (record_count + 1) + list(range(2, record_count + 1))
    run_lockstep(tmp_path, "verify", "job.sql")
