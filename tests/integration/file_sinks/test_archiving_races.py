"""The current attempt does not create a file again that a consumer has archived while one of its requests was slow."""

import threading
import uuid

import pytest
from background_process import BackgroundProcess
from delayed_requests import delete_object
from fault_proxies import run_s3_proxy
from kafka_jobs import format_options, write_job
from minio_server import BUCKET
from s3_jobs import list_keys
from server_process import wait_until

pytestmark = pytest.mark.xdist_group("archiving_races")

SOURCE = {"connector": "filesystem", "path": "events.json", "format": "json"}
DELAY_SECONDS = 8  # Below the 10 s after which a silent request is repeated.


class DelayedWrite:
    """A fault chooser that delays the first PUT whose path satisfies `matches_path`, until `is_released` at most."""

    def __init__(self, matches_path):
        self._matches_path = matches_path
        self._first_request_lock = threading.Lock()
        self.is_held, self.is_released = threading.Event(), threading.Event()

    def __call__(self, method, path):
        if method == "PUT" and self._matches_path(path) and self._first_request_lock.acquire(blocking=False):
            self.is_held.set()
            self.is_released.wait(DELAY_SECONDS)


def is_file_upload(path):
    return "/_pending/" not in path and ("/_lockstep/" not in path or "staged" in path)


def archive_file(minio, prefix):
    wait_until(lambda: list_keys(minio, f"{prefix}/_lockstep/published-"), "the record of the publication")
    (key,) = list_keys(minio, f"{prefix}/part-")
    delete_object(minio, key)


def start_job(directory, minio, proxy):
    return BackgroundProcess(directory, "run", "job.sql", environment=minio.get_environment(proxy.server_port))


@pytest.mark.parametrize("second_sink", ["results", "others"])
def test_rolled_file_appears_once(minio, tmp_path, second_sink):
    prefix = uuid.uuid4().hex
    (tmp_path / "events.json").write_text('{"id":1}\n')
    sink = SOURCE | {"path": f"s3://{BUCKET}/{prefix}", "auto-compaction": "true"}
    statements = f"""SELECT id FROM events;
        CREATE TABLE others (id INT) WITH ({format_options(sink)});
        INSERT INTO {second_sink} SELECT id + 1 FROM events"""
    write_job(tmp_path, SOURCE, sink, query=statements)
    upload = DelayedWrite(is_file_upload)
    with run_s3_proxy(minio.port, upload) as proxy, start_job(tmp_path, minio, proxy) as job:
        archive_file(minio, prefix)
        upload.is_released.set()
        job.wait_for_exit(0)
    assert upload.is_held.is_set()
    assert list_keys(minio, f"{prefix}/part-") == []


def test_recovery_respects_a_late_record_of_the_publication(minio, tmp_path):
    prefix = uuid.uuid4().hex
    (tmp_path / "events.json").write_text('{"id":1}\n')
    write_job(tmp_path, SOURCE, SOURCE | {"path": f"s3://{BUCKET}/{prefix}"})
    record, upload = DelayedWrite(lambda path: "/published-" in path), DelayedWrite(is_file_upload)
    with run_s3_proxy(minio.port, record) as first_proxy, run_s3_proxy(minio.port, upload) as second_proxy:
        with start_job(tmp_path, minio, first_proxy):
            wait_until(record.is_held.is_set, "the request for the record")
        with start_job(tmp_path, minio, second_proxy) as job:
            wait_until(lambda: upload.is_held.is_set() or job.process.poll() is not None, "the repeated upload")
            record.is_released.set()
            archive_file(minio, prefix)
            upload.is_released.set()
            job.wait_for_exit(0)
    assert list_keys(minio, f"{prefix}/part-") == []
