"""A job that keeps crashing its nodes fails, and a job whose nodes are killed does not."""

import os
import shutil
import signal
import subprocess

import pyarrow.parquet
import pytest
from background_process import BackgroundProcess
from cluster_client import get_status, submit_job, wait_for_checkpoints_while_running, wait_for_nodes
from lockstep_command import BINARY, read_committed_rows
from refusable_jobs import run_for_status
from server_process import wait_until

ENDLESS_SQL = """
CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '10');
CREATE TABLE discarded (id BIGINT) WITH ('connector' = 'blackhole');
INSERT INTO discarded SELECT id FROM numbers;"""
PARQUET_SQL = """
CREATE TABLE samples (id BIGINT) WITH ('connector' = 'filesystem', 'path' = 'samples.parquet', 'format' = 'parquet');
CREATE TABLE copied (id BIGINT) WITH ('connector' = 'filesystem', 'path' = 'output/copied', 'format' = 'csv');
INSERT INTO copied SELECT id FROM samples;"""


def install_crashing_program(directory, statement):
    """Returns a copy of the program whose Parquet plugin runs `statement` when it opens a file."""
    plugin_path = directory / "lib/lockstep/parquet.so"
    plugin_path.parent.mkdir(parents=True)
    source = f"""void abort(void);
        static void open_reader(void) {{ {statement} }}
        void (*const kLockstepParquetPlugin[2])(void) = {{open_reader}};"""
    command = ["clang-19", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", plugin_path]
    subprocess.run(command, input=source, text=True, check=True)
    return shutil.copy(BINARY, directory)


def start_nodes(directory, node_count, binary=None):
    arguments = ["cluster", "start", "--nodes", node_count, "--parallelism", 1]
    return BackgroundProcess(directory, *arguments, binary=binary)


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("*(volatile int*)8 = 0;", "a segmentation fault"),
        ("open_reader();", "a segmentation fault"),
        ("abort();", "an abort"),
    ],
    ids=["invalid_address", "stack_overflow", "abort"],
)
def test_job_that_crashes_two_nodes_fails_and_the_other_job_continues(tmp_path, statement, cause):
    pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2]}), tmp_path / "samples.parquet")
    (tmp_path / "job.sql").write_text(ENDLESS_SQL)
    (tmp_path / "crashing.sql").write_text(PARQUET_SQL)
    with start_nodes(tmp_path, 3, install_crashing_program(tmp_path / "program", statement)):
        wait_for_nodes(tmp_path, 3)
        submit_job(tmp_path, "job.sql")
        run_for_status(tmp_path, "submit", "crashing.sql")  # It may return before the job fails.
        wait_until(lambda: get_status(tmp_path, "crashing")["state"] == "failed", "the job to fail")
        error = get_status(tmp_path, "crashing")["error"]
        assert "the job has crashed 2 nodes" in error
        assert f"ended with {cause}" in error
        wait_for_checkpoints_while_running(tmp_path, 3)
    with start_nodes(tmp_path, 1):
        submit_job(tmp_path, "crashing.sql", "--wait")
    assert read_committed_rows(tmp_path / "output") == {"copied": [b"1", b"2"]}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSEGV], ids=["kill", "foreign_sigsegv"])
def test_job_survives_any_number_of_killed_nodes(tmp_path, signal_number):
    (tmp_path / "job.sql").write_text(ENDLESS_SQL)
    with start_nodes(tmp_path, 3) as cluster:
        wait_for_nodes(tmp_path, 3)
        submit_job(tmp_path, "job.sql")
        for process_id in cluster.list_child_ids():
            wait_for_checkpoints_while_running(tmp_path, 2)
            os.kill(process_id, signal_number)
            wait_until(lambda process_id=process_id: process_id not in cluster.list_child_ids(), "the node to end")
        wait_for_checkpoints_while_running(tmp_path, 2)
    assert not list(tmp_path.glob("*/crashes/*"))
