"""Bad input, a corrupt store and a full disk give a clear error, and the job resumes once the cause is fixed."""

import json
import resource
import shutil
import signal
import subprocess
from datetime import datetime, timedelta

import pytest
from background_process import RunningJob
from live_job import finish_live_job, write_live_job
from lockstep_command import BINARY, FAILED_STATUS, read_committed_rows, run_lockstep

COUNTING_JOB = """
CREATE TABLE events (ts TIMESTAMP(3), id INT, WATERMARK FOR ts AS ts)
WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');
CREATE TABLE counts (id INT, row_count BIGINT)
WITH ('connector' = 'filesystem', 'path' = 'output/counts', 'format' = 'csv');
INSERT INTO counts SELECT id, COUNT(*) FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, id;
"""


def kill_job_with_state(directory):
    write_live_job(directory / "job.sql")
    with RunningJob(directory) as job:
        job.wait_until(lambda: read_committed_rows(directory / "output"), "output")
        job.wait_for_checkpoints(2)


def write_counting_job(directory, lines):
    """Returns the path of the input file."""
    (directory / "job.sql").write_text(COUNTING_JOB)
    (directory / "input").mkdir()
    input_path = directory / "input" / "events.json"
    input_path.write_text("".join(lines))
    return input_path


def make_event_lines(row_count):
    start_time = datetime(2024, 1, 1)
    return [json.dumps({"ts": str(start_time + timedelta(seconds=id_)), "id": id_}) + "\n" for id_ in range(row_count)]


def check_counts(directory, row_count):
    assert read_committed_rows(directory / "output") == {"counts": sorted(b"%d,1" % id_ for id_ in range(row_count))}


@pytest.mark.parametrize("node_count", [1, 3])
def test_malformed_record_fails_the_job_until_it_is_fixed(node_count, tmp_path):
    row_count = 20_000
    lines = make_event_lines(row_count)
    input_path = write_counting_job(tmp_path, [*lines[:-5], '{"id": oops}\n', *lines[-5:]])
    arguments = ["run", "job.sql", "--nodes", node_count, "--parallelism", 1, "--checkpoint-interval", "1ms"]
    # Small batches let checkpoints complete before the record is read.
    error = run_lockstep(tmp_path, *arguments, "--batch-size", 1, expected_status=FAILED_STATUS).stderr
    assert all(text in error for text in ("'events'", "partition 0", f"offset {row_count - 5}"))
    assert run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS).stderr.endswith(error[-80:])

    input_path.write_text("".join(lines))
    run_lockstep(tmp_path, *arguments)
    check_counts(tmp_path, row_count)


INPUT_CHANGES = {
    "first_line_removed": lambda path, lines: path.write_text("".join(lines[1:])),
    "line_inserted": lambda path, lines: path.write_text("".join([lines[-1], *lines])),
    "first_line_edited": lambda path, lines: path.write_text("".join([lines[0].replace(": 0}", ": 7}"), *lines[1:]])),
    "truncated": lambda path, lines: path.write_text(lines[0]),
    "deleted": lambda path, _: path.unlink(),
    "renamed": lambda path, _: path.rename(path.with_name("other.json")),
}


@pytest.mark.parametrize("change_name", INPUT_CHANGES)
def test_changed_input_file_fails_the_job_until_it_is_restored(change_name, tmp_path):
    row_count = 200_000
    lines = make_event_lines(row_count)
    input_path = write_counting_job(tmp_path, lines)
    with RunningJob(tmp_path, "--batch-size", 1, "--checkpoint-interval", "5ms") as job:
        job.wait_until(lambda: read_committed_rows(tmp_path / "output"), "output")
        job.stop()
    committed_rows = read_committed_rows(tmp_path / "output")
    assert len(committed_rows["counts"]) < row_count

    INPUT_CHANGES[change_name](input_path, lines)
    assert "events.json" in run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert read_committed_rows(tmp_path / "output") == committed_rows

    input_path.with_name("other.json").unlink(missing_ok=True)
    input_path.write_text("".join(lines))
    run_lockstep(tmp_path, "run", "job.sql")
    check_counts(tmp_path, row_count)


def flip_bits(path):
    path.write_bytes(bytes(byte ^ (index % 16 == 15) for index, byte in enumerate(path.read_bytes())))


def truncate_file(path):
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])


def delete_file(path):
    path.unlink()


@pytest.mark.parametrize(
    ("directory_name", "damage"),
    [(name, damage) for name in ("log", "definitions", "manifests", "parts") for damage in (flip_bits, truncate_file)]
    + [("definitions", delete_file), ("manifests", delete_file), ("parts", delete_file)],
)
def test_damaged_store_fails_the_job_until_it_is_repaired(directory_name, damage, tmp_path):
    kill_job_with_state(tmp_path)
    directory = tmp_path / ".lockstep" / directory_name
    original_files = {path: path.read_bytes() for path in directory.rglob("[!.]*") if path.is_file()}
    for path in original_files:
        damage(path)
    error = run_lockstep(tmp_path, "run", "job.sql", expected_status=FAILED_STATUS).stderr
    assert f"{directory_name}/" in error
    assert any(word in error for word in ("corrupt", "truncated", "missing"))

    for path, content in original_files.items():
        path.write_bytes(content)
    finish_live_job(tmp_path)


def test_store_restored_from_an_old_copy_is_refused(tmp_path):
    kill_job_with_state(tmp_path)
    shutil.copytree(tmp_path / ".lockstep", tmp_path / "old-store")
    finish_live_job(tmp_path)
    result = run_lockstep(tmp_path, "run", "job.sql", "--store", "old-store", expected_status=FAILED_STATUS)
    assert "would repeat rows" in result.stderr


@pytest.mark.parametrize("max_file_size", [0, 50_000])
def test_failing_writes_fail_the_job_until_there_is_space(max_file_size, tmp_path):
    """A limit on the file size makes writes fail as a full disk does, without the privilege to mount one."""

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_size, max_file_size))

    kill_job_with_state(tmp_path)
    write_live_job(tmp_path / "job.sql", is_real_time=False)
    command = [BINARY, "run", "job.sql"]
    result = subprocess.run(
        command, cwd=tmp_path, capture_output=True, text=True, preexec_fn=limit_file_size, timeout=120
    )
    assert result.returncode == FAILED_STATUS
    assert "File too large" in result.stderr
    finish_live_job(tmp_path)


def test_store_stays_bounded(tmp_path):
    def count_objects(directory_name):
        return sum(path.is_file() for path in (tmp_path / ".lockstep" / directory_name).rglob("[!.]*"))

    write_live_job(tmp_path / "job.sql")
    with RunningJob(tmp_path, "--nodes", 3) as job:
        job.wait_for_checkpoints(3)
    with RunningJob(tmp_path, "--checkpoint-interval", "5ms") as job:
        job.wait_for_checkpoints(120)
        job.stop()
    # Each limit is what the format retains, with slack for deletions that the stop interrupted.
    assert count_objects("log") <= 40
    assert count_objects("manifests") <= 5
    assert count_objects("parts") <= 45
    finish_live_job(tmp_path)
    assert (count_objects("manifests"), count_objects("parts")) == (1, 0)
