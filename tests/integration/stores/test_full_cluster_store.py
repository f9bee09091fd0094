"""The directory store of a standing cluster has no room even for a log entry."""

import contextlib
import re
import subprocess

import background_process
import pytest
from cluster_client import start_node, submit_job, wait_for_checkpoints
from live_job import write_live_job
from lockstep_command import BINARY
from server_process import find_free_port

CAUSE = "No space left on device"


def test_status_names_a_full_store(monkeypatch, tmp_path):
    if subprocess.run("unshare -rm true", shell=True, capture_output=True).returncode != 0:
        pytest.skip("mount namespaces are unavailable")
    store_path = tmp_path / ".lockstep"
    store_path.mkdir()
    wrapper_path = tmp_path / "run-in-namespace"
    mount_script = f'mount -t tmpfs -o size=8m tmpfs "{store_path}" && exec "{BINARY}" "$@"'
    wrapper_path.write_text(f"#!/bin/sh\nexec unshare -rm sh -c '{mount_script}' sh \"$@\"\n")
    wrapper_path.chmod(0o755)
    monkeypatch.setattr(background_process, "BINARY", wrapper_path)
    write_live_job(tmp_path / "job.sql")
    address = f"127.0.0.1:{find_free_port()}"
    url_options = ["--url", f"http://{address}"]
    with start_node(tmp_path, "--api", address) as node:
        node.wait_until(lambda: "leading" in node.read_log(), "a leader")
        submit_job(tmp_path, "job.sql", *url_options)
        wait_for_checkpoints(tmp_path, "job", 2, *url_options)
        with open(f"/proc/{node.process.pid}/root{store_path}/filler", "wb", buffering=0) as filler:

            def fill_store():
                with contextlib.suppress(OSError):
                    while filler.write(bytes(4096)):
                        pass
                return len(re.findall(f"/log/.*{CAUSE}", node.read_log())) >= 3

            node.wait_until(fill_store, "three failed writes to the log")
        result = subprocess.run([BINARY, "status", *url_options], cwd=tmp_path, capture_output=True, text=True)
        assert CAUSE in result.stdout + result.stderr
