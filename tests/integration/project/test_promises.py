"""Runs the promise checker at a low rate on one machine, without its limits on time."""

import json
import os
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from background_process import RunningJob
from cluster_client import get_status, start_cluster, wait_for_checkpoints, wait_for_nodes
from lockstep_command import BINARY
from minio_server import BUCKET, MinioServer

from tools.promise_check.store_reader import StoreReader

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
STORE = f"s3://{BUCKET}/promises"


def build_command(command, directory, *options):
    return [sys.executable, "-m", "tools.promise_check", command, directory, f"--binary={BINARY}", *options]


def check_record(directory, *options):
    result = subprocess.run(build_command("check", directory, *options), cwd=PROJECT_DIRECTORY, stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    print(report)
    del report["violation_counts"]["recovery_time"], report["violation_counts"]["input_rate"]
    assert not any(report["violation_counts"].values()), report["examples"]
    assert report["row_count"] > 1000


@pytest.mark.xdist_group("promises")
def test_promises_hold_when_the_leader_is_killed(kafka, tmp_path, monkeypatch):
    directory = tmp_path / "record"
    options = f"--kafka={kafka.get_bootstrap_servers()} --store={STORE} --rate=2000 --seconds=30 --seed=7"
    options += " --checkpoint-interval-ms=1000 --preparation-seconds=15"
    with ExitStack() as stack:
        for name, value in stack.enter_context(MinioServer(tmp_path / "minio")).get_environment().items():
            monkeypatch.setenv(name, value)
        StoreReader(STORE).enable_versioning()
        cluster = stack.enter_context(start_cluster(tmp_path, 3, "--store", STORE))
        wait_for_nodes(tmp_path, 3, "--store", STORE)
        recording = subprocess.Popen(build_command("record", directory, *options.split()), cwd=PROJECT_DIRECTORY)
        stack.callback(recording.kill)
        cluster.wait_until(lambda: get_status(tmp_path, "--store", STORE)["jobs"], "the job to be submitted")
        wait_for_checkpoints(tmp_path, "kafka", 1, "--store", STORE)
        leader = next(node for node in get_status(tmp_path, "--store", STORE)["nodes"] if node["is_leader"])
        os.kill(cluster.find_node_process_id(leader["id"]), signal.SIGKILL)
        assert recording.wait() == 0

    check_record(directory)
    shutil.rmtree(directory / "expected")
    (directory / "reference.json").unlink()
    check_record(directory, "--reference-sinks", "bidder_count_10s")


def test_the_recorder_reads_the_manifests_that_the_job_has_already_deleted(require_micromamba, tmp_path, monkeypatch):
    with MinioServer(tmp_path / "minio") as server:
        for name, value in server.get_environment().items():
            monkeypatch.setenv(name, value)
        store = StoreReader(STORE)
        store.enable_versioning()
        (tmp_path / "job.sql").write_text(
            "CREATE TABLE numbers (id INT) WITH ('connector' = 'datagen', 'rows-per-second' = '10');"
            "CREATE TABLE copies WITH ('connector' = 'blackhole') AS SELECT * FROM numbers;"
        )
        with RunningJob(tmp_path, "--store", STORE) as job:
            manifests = {}

            def has_deleted_manifest():
                keys = store.list_objects("manifests/")
                manifests.update({key: message for key in keys if (message := store.read_message(key))})
                return manifests.keys() - keys.keys()

            job.wait_until(has_deleted_manifest, "the deletion of a manifest")
        key = min(has_deleted_manifest())
        assert store.read_message(key) is None
        assert store.read_deleted_message(key) == manifests[key]
