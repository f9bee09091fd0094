"""The upgrade steps check each job with the new binary while the cluster still runs the earlier release."""

import subprocess

from json_server import run_json_server
from live_job import write_live_job
from lockstep_command import BINARY


def answer_as_second_release(path, _headers, _body):
    if path == "/api/v1/dry-run":
        return 200, {"changes": []}
    if path == "/api/v1/node":
        return 200, {"version": "0.2.0", "is_member": True, "is_leader": True, "leader_url": ""}
    return 404, {"error": "no such endpoint"}


def test_dry_run_does_not_pass_on_the_verdict_of_an_earlier_release(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with run_json_server(answer_as_second_release) as url:
        command = [BINARY, "submit", "job.sql", "--dry-run", "--url", url]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert result.returncode != 0, result.stdout
    assert "give --store instead of --url" in result.stderr
