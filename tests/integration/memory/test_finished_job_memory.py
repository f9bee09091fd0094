"""A cluster keeps only the figures of its finished jobs in memory."""

import json
import re
import urllib.request
from pathlib import Path

from bounded_run import read_peak_resident_bytes
from cluster_client import get_status, start_node, submit_job, wait_for_nodes
from server_process import wait_until

JOB_PATH = Path(__file__).parents[3] / "workloads/vireo/job.sql"
GENERATOR_OPTIONS = "'connector' = 'vireo-generator', 'scale' = '0.00001', 'duration' = '1 s'"
JOB_COUNT = 120
MEMORY_LIMIT = 128 << 20


def read_plan_steps(directory, job_name):
    api_url = get_status(directory)["nodes"][0]["api_url"]
    with urllib.request.urlopen(f"{api_url}/api/v1/jobs/{job_name}/plan") as response:
        return json.load(response)["steps"]


def test_finished_jobs_stay_within_the_limit_and_keep_their_status(tmp_path):
    sql = re.sub(r"'connector' = 'filesystem', 'path' = 'input[^)]*", GENERATOR_OPTIONS, JOB_PATH.read_text())
    (tmp_path / "job.sql").write_text(re.sub(r"'connector' = 'filesystem'[^)]*", "'connector' = 'blackhole'", sql))
    with start_node(tmp_path, "--memory-limit", MEMORY_LIMIT) as node:
        wait_for_nodes(tmp_path, 1)
        for index in range(JOB_COUNT):
            submit_job(tmp_path, "job.sql", "--name", f"backfill-{index}", "--wait")
        expected_jobs = get_status(tmp_path)["jobs"]
        assert all(job["state"] == "finished" and job["input_events"] > 0 and job["queries"] for job in expected_jobs)
        expected_steps = read_plan_steps(tmp_path, "backfill-0")
        assert expected_steps
        assert read_peak_resident_bytes(node.process.pid) <= MEMORY_LIMIT * 5 // 4
    with start_node(tmp_path, "--memory-limit", MEMORY_LIMIT) as node:
        wait_for_nodes(tmp_path, 1)
        wait_until(lambda: get_status(tmp_path)["jobs"] == expected_jobs, "the same status from the new leader")
        assert read_plan_steps(tmp_path, "backfill-0") == expected_steps
        assert read_peak_resident_bytes(node.process.pid) <= MEMORY_LIMIT * 5 // 4
