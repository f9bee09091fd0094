"""A request of a replaced node reaches S3 after its successor has published the same file."""

import threading
import uuid

import pytest
from background_process import BackgroundProcess
from delayed_requests import delete_object
from fault_proxies import run_s3_proxy
from kafka_jobs import write_job
from minio_server import BUCKET
from s3_jobs import list_keys
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("minio")


def test_a_delayed_request_does_not_create_an_archived_file_again(minio, tmp_path):
    prefix = uuid.uuid4().hex
    (tmp_path / "events.json").write_text('{"id":1}\n')
    source = {"connector": "filesystem", "path": "events.json", "format": "json"}
    write_job(tmp_path, source, source | {"path": f"s3://{BUCKET}/{prefix}"})
    is_held, is_released = threading.Event(), threading.Event()

    def hold_part_file(method, path):
        if method == "PUT" and "/part-" in path:
            is_held.set()
            is_released.wait(120)

    with run_s3_proxy(minio.port, hold_part_file) as proxy:
        with BackgroundProcess(tmp_path, "run", "job.sql", environment=minio.get_environment(proxy.server_port)) as job:
            job.wait_until(is_held.is_set, "the request")
        with BackgroundProcess(tmp_path, "run", "job.sql", environment=minio.get_environment(minio.port)) as job:
            job.wait_for_exit(0)
        (key,) = list_keys(minio, f"{prefix}/part-")
        delete_object(minio, key)
        is_released.set()
        with pytest.raises(TimeoutError):
            wait_until(lambda: list_keys(minio, f"{prefix}/part-"), "the file", 3)
