"""One client stops a job that another client has just submitted."""

import json
from concurrent.futures import ThreadPoolExecutor

from api_requests import send_request
from cluster_client import start_node, submit_job, wait_for_nodes
from live_job import write_live_job
from server_process import wait_until

JOB_PATH = "/api/v1/jobs/job"


def request_job_state(url, method, path):
    _, body = send_request(url, method, path, "{}" if method == "POST" else None, {"Content-Type": "application/json"})
    return json.loads(body).get("state")


def test_stop_takes_effect_once_the_job_is_reported_as_running(tmp_path):
    write_live_job(tmp_path / "job.sql")
    with start_node(tmp_path), ThreadPoolExecutor() as executor:
        url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
        for _ in range(20):
            submission = executor.submit(submit_job, tmp_path, "job.sql")
            while request_job_state(url, "GET", JOB_PATH) != "running" and not submission.done():
                pass
            assert request_job_state(url, "POST", f"{JOB_PATH}/stop") in ("stopping", "stopped")
            submission.result()
            wait_until(lambda: request_job_state(url, "GET", JOB_PATH) == "stopped", "the job to stop")
