"""Jobs that exceed a documented bound on memory, disk space or work."""

import json
import os
import re
from pathlib import Path

import pyarrow
import pyarrow.parquet
from background_process import BackgroundProcess, RunningJob
from bounded_run import run_bounded
from event_jobs import FILE_SOURCE, write_partitions
from kafka_jobs import format_options, write_job
from known_bugs import mark_known_bug
from lockstep_command import FAILED_STATUS, run_lockstep
from server_process import wait_until

BLACKHOLE_SINK = {"connector": "blackhole"}
PARQUET_SOURCE = FILE_SOURCE | {"format": "parquet"}


def write_sequence_job(directory, row_count, query):
    """The table `events` has the ids from 1 to `row_count`, each with a payload of 100 characters."""
    source = {
        "connector": "datagen",
        "number-of-rows": row_count,
        "fields.id.kind": "sequence",
        "fields.id.start": 1,
        "fields.id.end": row_count,
        "fields.payload.length": 100,
    }
    (directory / "job.sql").write_text(f"""
        CREATE TABLE events (id BIGINT, payload STRING) WITH ({format_options(source)});
        CREATE TABLE results WITH ('connector' = 'blackhole') AS {query};""")
    return directory


def write_parquet_files(directory, columns, file_count, **options):
    """Returns the total size of the files, which are links to one."""
    path = directory / "content"
    pyarrow.parquet.write_table(pyarrow.table(columns), path, **options)
    (directory / "input").mkdir()
    for index in range(file_count):
        (directory / "input" / f"{index}.parquet").hardlink_to(path)
    return file_count * path.stat().st_size


def run_within_limit(directory, limit_mib):
    arguments = ["run", "job.sql", "--parallelism=2", f"--memory-limit={limit_mib}MiB", "--checkpoint-interval=2s"]
    run_bounded(directory, *arguments, max_resident_bytes=(limit_mib << 20) * 5 // 4)


def run_for_report(directory, name, *options):
    run_lockstep(directory, "run", "job.sql", "--parallelism=1", f"--store={name}", "--report=report.json", *options)
    return json.loads((directory / "report.json").read_text())


@mark_known_bug(573, is_deterministic=False)
def test_running_listagg_with_100_megabytes_of_state_finishes(tmp_path):
    query = "SELECT MOD(id, 100) AS k, LISTAGG(payload) AS payloads FROM events GROUP BY MOD(id, 100)"
    write_sequence_job(tmp_path, 1_000_000, query)
    run_bounded(tmp_path, "run", "job.sql", "--parallelism=1", "--memory-limit=8GiB", timeout_seconds=15)


@mark_known_bug(580, is_deterministic=False)
def test_step_limit_ends_a_quadratic_regular_expression(tmp_path):
    write_partitions(tmp_path / "input", [[json.dumps({"body": "ab1" * 100_000 + " user@example"})]])
    query = r"SELECT REGEXP_EXTRACT(body, '((?:\w|-)+)@(\w+)', 1) FROM events"
    write_job(tmp_path, FILE_SOURCE, BLACKHOLE_SINK, "body STRING", "name STRING", query)
    run_bounded(tmp_path, "run", "job.sql", expected_statuses=(0, FAILED_STATUS), timeout_seconds=10)


@mark_known_bug(583, is_deterministic=False)
def test_top_level_json_array_stays_within_the_limit(tmp_path):
    write_partitions(tmp_path / "input", [[json.dumps([{"id": id_} for id_ in range(500_000)])]])
    columns = "id BIGINT, " + ", ".join(f"optional{index} STRING" for index in range(20))
    run_within_limit(write_job(tmp_path, FILE_SOURCE, BLACKHOLE_SINK, columns, columns), 128)


@mark_known_bug(583, is_deterministic=False)
def test_parquet_dictionary_of_long_strings_stays_within_the_limit(tmp_path):
    times = pyarrow.array(range(4000), pyarrow.timestamp("ms"))
    write_parquet_files(tmp_path, {"note": ["abcde"[index % 5] * 5000 for index in range(4000)], "ts": times}, 64)
    columns = "note STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts"
    query = """SELECT SUM(CHAR_LENGTH(note)) FROM TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)
        GROUP BY window_start, window_end"""
    run_within_limit(write_job(tmp_path, PARQUET_SOURCE, BLACKHOLE_SINK, columns, "total INT", query), 256)


@mark_known_bug(583, is_deterministic=False)
def test_parquet_footers_stay_within_the_limit(tmp_path):
    values = pyarrow.array(range(10_000), pyarrow.int64())
    write_parquet_files(tmp_path, {f"c{index}": values for index in range(200)}, 500, row_group_size=1000)
    run_within_limit(write_job(tmp_path, PARQUET_SOURCE, BLACKHOLE_SINK, "c0 BIGINT", "c0 BIGINT"), 256)


@mark_known_bug(584, is_deterministic=False)
def test_hot_key_of_a_regular_join_stays_within_the_limit(tmp_path):
    """The last row is the only right row, and the condition rejects all pairs."""
    row_count = 1_500_000
    query = f"""SELECT l.id, l.payload FROM (SELECT *, SIGN(id) AS k FROM events WHERE id < {row_count}) l
        JOIN (SELECT id, SIGN(id) AS k FROM events WHERE id = {row_count}) r ON l.k = r.k AND l.id > r.id"""
    run_within_limit(write_sequence_job(tmp_path, row_count, query), 128)


def measure_part_bytes(directory):
    """Returns 0 if a part is deleted during the measurement."""
    try:
        return sum(path.stat().st_size for path in directory.glob(".lockstep/parts/*/0*"))
    except FileNotFoundError:
        return 0


@mark_known_bug(585, is_deterministic=False)
def test_parts_of_running_totals_take_at_most_five_times_the_state(tmp_path):
    key_count = 30_000
    query = f"""SELECT k, COUNT(*) AS row_count
        FROM (SELECT REPEAT(CAST(1000000000 + MOD(id, {key_count}) AS STRING), 10) AS k FROM events) GROUP BY k"""
    state_bytes = run_for_report(write_sequence_job(tmp_path, 2 * key_count, query), "unspilled")["peak_state_bytes"]
    write_sequence_job(tmp_path, 60 * key_count, query)
    part_sizes = []
    with RunningJob(tmp_path, "--parallelism", 1, "--memory-limit", "16MiB") as job:

        def measure_until_exit():
            part_sizes.append(measure_part_bytes(tmp_path))
            # The least of 20 samples excludes the time in which the store has two checkpoints.
            assert min(part_sizes[-20:]) <= 5 * state_bytes
            return job.process.poll() is not None

        wait_until(measure_until_exit, "the end of the job", 30)
        job.wait_for_exit(0)


@mark_known_bug(586, is_deterministic=False)
def test_parquet_footers_are_not_read_again_for_each_row_group(tmp_path):
    row_count = 40 * 5000
    unused_columns = {f"c{index}": pyarrow.nulls(row_count, pyarrow.int64()) for index in range(29)}
    columns = {"id": range(row_count)} | unused_columns
    input_bytes = write_parquet_files(tmp_path, columns, 128, row_group_size=5000)
    write_job(tmp_path, PARQUET_SOURCE, BLACKHOLE_SINK, "id BIGINT", "id BIGINT")
    with BackgroundProcess(tmp_path, "run", "job.sql", "--parallelism=2", "--memory-limit=128MiB") as job:
        os.waitid(os.P_PID, job.process.pid, os.WEXITED | os.WNOWAIT)
        read_bytes = int(re.search(r"rchar: (\d+)", Path(f"/proc/{job.process.pid}/io").read_text())[1])
        job.wait_for_exit(0)
    assert read_bytes <= 2 * input_bytes


@mark_known_bug(588, is_deterministic=False)
def test_regular_join_does_not_spill_at_the_recommended_limit(tmp_path):
    query = "SELECT b.id, b.payload FROM events b JOIN (SELECT id FROM events WHERE MOD(id, 10) = 0) w ON b.id = w.id"
    write_sequence_job(tmp_path, 1_000_000, query)
    report = run_for_report(tmp_path, "large", "--checkpoint-interval=50ms", "--memory-limit=4GiB")
    recommended_limit = 3 * report["peak_state_bytes"] + (48 << 20)
    report = run_for_report(tmp_path, "sized", "--checkpoint-interval=50ms", f"--memory-limit={recommended_limit}")
    assert report["spilled_bytes"] == 0
