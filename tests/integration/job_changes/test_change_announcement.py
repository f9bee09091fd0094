"""No crash leaves a change of a job stored but not printed."""

import threading

from background_process import RunningJob
from fault_proxies import run_s3_proxy
from live_job import write_live_job
from minio_server import BUCKET


def test_change_is_printed_before_it_is_stored(minio, monkeypatch, tmp_path):
    is_edited, has_log_write = threading.Event(), threading.Event()

    def hold_log_writes(method, path):
        if not is_edited.is_set() or method != "PUT" or "/log/" not in path:
            return None
        has_log_write.set()
        return "hang"

    job_path = tmp_path / "job.sql"
    options = ["--store", f"s3://{BUCKET}/change-announcement"]
    with run_s3_proxy(minio.port, hold_log_writes) as proxy:
        for name, value in minio.get_environment(proxy.server_port).items():
            monkeypatch.setenv(name, value)
        write_live_job(job_path)
        with RunningJob(tmp_path, *options) as job:
            job.wait_for_checkpoints(1)
            job.stop()
        job_path.write_text(job_path.read_text().replace("SUM(fraud_score)", "MAX(fraud_score)"))
        is_edited.set()
        with RunningJob(tmp_path, *options, "--allow-changes") as job:
            job.wait_until(has_log_write.is_set, "the log entry of the change")
            assert "The query of 'scores' is replaced" in job.read_log()
