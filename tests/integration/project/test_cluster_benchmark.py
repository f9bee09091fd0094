"""The benchmark of docs/scaling.md on one machine: a grid of 18 nodes and a store of three MinIO servers."""

import contextlib
import json
import subprocess
import sys

from api_requests import TOKEN
from lockstep_command import BINARY
from minio_server import ACCESS_KEY_ID, SECRET_ACCESS_KEY
from server_process import LOOPBACK_HOST, TOOLS_DIRECTORY, find_free_port, run_installer

PROGRAM = TOOLS_DIRECTORY.parent / "bench/cluster/cluster_benchmark.py"
PROCESS_COUNT = 18
JOB_OPTIONS = ["--scale=0.0005", "--seed=5", "--seconds=90", "--partitions=128"]


def test_grid_on_several_servers_equals_the_reference(require_micromamba, tmp_path, monkeypatch):
    addresses = [f"{LOOPBACK_HOST}:{find_free_port()}" for _ in range(3)]
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", ",".join(f"http://{address}" for address in addresses))
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
    monkeypatch.setenv("LOCKSTEP_TOKEN", TOKEN)
    monkeypatch.setenv("PYTHONPATH", f"{PROGRAM.parents[1]}:{TOOLS_DIRECTORY / 'servers'}")

    def build_command(name, *options):
        return [sys.executable, PROGRAM, name, f"--records={tmp_path / 'records'}", f"--binary={BINARY}", *options]

    def start_machine(name, *options):
        stack.callback(stack.enter_context(subprocess.Popen(build_command(name, *options))).terminate)

    def run_step(name, *options):
        return subprocess.run(build_command(name, *options), check=True, timeout=600, stdout=subprocess.PIPE).stdout

    with contextlib.ExitStack() as stack:
        minio_option = f"--minio={run_installer('install_minio.sh')}"
        for index, address in enumerate(addresses):
            start_machine("store", minio_option, f"--address={address}", f"--directory={tmp_path / str(index)}")
        counts = [f"--node-count={PROCESS_COUNT}", f"--process-count={PROCESS_COUNT}", "--first-node-index=0"]
        start_machine(
            "node",
            f"--host={LOOPBACK_HOST}",
            "--first-port=0",
            *counts,
            "--",
            "--memory-limit=256MiB",
            "--parallelism=1",
        )
        run_step("expected", *JOB_OPTIONS, "--reference", f"--directory={tmp_path / 'reference'}")
        run_step("job", *JOB_OPTIONS, "--backlog", counts[0])
        for address in addresses:
            run_step("digest", f"--address={address}")

    summary = json.loads(run_step("summarize"))
    assert (summary["state"], summary["nodes"]) == ("finished", PROCESS_COUNT)
    assert summary["expected-reference"]["rows"] > 5000
    assert summary["expected-reference"]["differing_sinks"] == []
