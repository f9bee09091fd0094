"""Release 0.4.0 has stored queries whose unedited text this release compiles differently.

Run this file with that release as LOCKSTEP_BINARY to record the archive.
"""

import json
import subprocess
import tarfile
import tempfile
from pathlib import Path

from background_process import RunningJob
from lockstep_command import BINARY, REFUSED_STATUS, read_committed_rows, run_lockstep
from recorded_upgrades import extract_archive, get_archive_path, write_input

SPACED_NAME = "\u3000price"
SPACED_JOB = f"""
CREATE TABLE bids ({SPACED_NAME} INT, t TIMESTAMP(3), WATERMARK FOR t AS t) WITH ('connector' = 'datagen');
CREATE TABLE maxima (price INT) WITH ('connector' = 'blackhole');
INSERT INTO maxima SELECT MAX({SPACED_NAME}) FROM TUMBLE(TABLE bids, DESCRIPTOR(t), INTERVAL '1' HOUR)
GROUP BY window_start, window_end;
"""
HALF_PAIR_JOB = """
CREATE TABLE events (doc STRING, t TIMESTAMP(3), WATERMARK FOR t AS t)
WITH ('connector' = 'filesystem', 'path' = 'input', 'format' = 'json');
CREATE TABLE names (name STRING) WITH ('connector' = 'filesystem', 'path' = 'output/names', 'format' = 'json');
CREATE TABLE counts (total BIGINT) WITH ('connector' = 'filesystem', 'path' = 'output/counts', 'format' = 'json');
INSERT INTO names SELECT JSON_VALUE(doc, '$.name') FROM events;
INSERT INTO counts SELECT COUNT(JSON_VALUE(doc, '$.name')) FROM TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' HOUR)
GROUP BY window_start, window_end;
"""


def write_half_pair_input(directory):
    write_input(directory, [[json.dumps({"doc": json.dumps({"name": "a\ud83d"}), "t": "2024-01-01 00:00:00"})]])


def test_a_stored_query_gets_the_kernels_of_this_release(tmp_path):
    extract_archive(tmp_path, "0.4.0", "unedited-queries")
    directory = tmp_path / "half_pair"
    write_half_pair_input(directory)
    run_lockstep(directory, "run", "job.sql")
    run_lockstep(directory, "reference", "job.sql", "--output-directory", "expected")
    rows = read_committed_rows(directory / "output")
    assert rows == read_committed_rows(directory / "expected")
    assert [len(rows["names"]), json.loads(rows["counts"][0])["total"]] == [1, 1]


def test_the_refusal_names_a_column_that_has_lost_its_unicode_space(tmp_path):
    extract_archive(tmp_path, "0.4.0", "unedited-queries")
    directory = tmp_path / "space"
    assert f"`{SPACED_NAME}`" in run_lockstep(directory, "run", "job.sql", expected_status=REFUSED_STATUS).stderr
    (directory / "job.sql").write_text(SPACED_JOB.replace(SPACED_NAME, f"`{SPACED_NAME}`"))
    assert "No query with saved state would change" in run_lockstep(directory, "run", "job.sql", "--dry-run").stdout


def stop_at_start(directory):
    """Returns False if the job has no checkpoint, or has read its record."""
    command = [BINARY, "run", "job.sql", "--parallelism=1", "--checkpoint-interval=1ms", "--log-level=info"]
    with subprocess.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True) as job:
        next(line for line in job.stderr if "starting attempt" in line)
        job.terminate()
        return "Stopped at checkpoint 1: 0 input events" in job.stderr.read()


def record_archive(directory):
    (directory / "job.sql").write_text(SPACED_JOB)
    with RunningJob(directory) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    with tarfile.open(get_archive_path("0.4.0", "unedited-queries"), "x:xz") as archive:
        for name in ("job.sql", ".lockstep"):
            archive.add(directory / name, f"space/{name}")
        for index in range(100):
            attempt = directory / str(index)
            attempt.mkdir()
            (attempt / "job.sql").write_text(HALF_PAIR_JOB)
            write_half_pair_input(attempt)
            if stop_at_start(attempt):
                for name in ("job.sql", ".lockstep", "output"):
                    archive.add(attempt / name, f"half_pair/{name}")
                return
    raise AssertionError("the job did not stop at its start")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        record_archive(Path(temporary_directory))
