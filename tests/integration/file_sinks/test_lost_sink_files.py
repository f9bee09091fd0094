"""A job whose file sink has lost a file does not exit with 0."""

import contextlib
import threading
import uuid

import pytest
from background_process import BackgroundProcess, RunningJob
from fault_proxies import run_s3_proxy
from kafka_jobs import (
    FILE_SINK,
    create_topic,
    format_options,
    get_table_options,
    make_messages,
    read_file_ids,
    write_job,
)
from lockstep_command import FAILED_STATUS
from minio_server import BUCKET
from refusable_jobs import stop_job_when
from s3_jobs import list_keys
from sink_file_jobs import upload_object

pytestmark = pytest.mark.xdist_group("lost_sink_files")


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_nested_sinks_do_not_replace_each_others_files(minio, tmp_path, is_upgraded):
    prefix = uuid.uuid4().hex
    path = f"s3://{BUCKET}/{prefix}"
    (tmp_path / "events.json").write_text('{"id":1}\n')
    (tmp_path / "job.sql").write_text(f"""
        CREATE TABLE events (id INT) WITH ({format_options(FILE_SINK | {"path": "events.json"})});
        CREATE TABLE results (id INT, dt STRING) PARTITIONED BY (dt)
        WITH ({format_options(FILE_SINK | {"path": path})});
        CREATE TABLE others (id INT) WITH ({format_options(FILE_SINK | {"path": f"{path}/dt=monday"})});
        INSERT INTO results SELECT id, 'monday' FROM events;
        INSERT INTO others SELECT -id FROM events;""")
    if is_upgraded:
        upload_object(minio, f"{prefix}/dt=monday/_lockstep/id", "1")  # Release 0.2.0 wrote no " tagged" after the id.
    barrier = threading.Barrier(2, timeout=10)

    def synchronize_part_files(method, request_path):
        if method == "PUT" and "/part-" in request_path:
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait()

    with (
        run_s3_proxy(minio.port, synchronize_part_files) as proxy,
        BackgroundProcess(tmp_path, "run", "job.sql", environment=minio.get_environment(proxy.server_port)) as job,
    ):
        status = job.process.wait(120)
    assert (status, len(list_keys(minio, f"{prefix}/dt=monday/part-"))) == (0, 2)


def test_a_missing_pending_file_fails_the_job(kafka, driver, tmp_path):
    topic = create_topic(driver)
    write_job(tmp_path, get_table_options(kafka, topic), FILE_SINK | {"sink.rolling-policy.file-size": "128 MB"})
    pattern = "output/results/_pending/part-*"
    with RunningJob(tmp_path) as job:
        for id_ in range(2):
            driver.produce(topic, make_messages([id_]))
            job.wait_until(lambda id_=id_: len(list(tmp_path.glob(pattern))) > id_, "a pending file")
        job.wait_for_checkpoints(5)
        min(tmp_path.glob(pattern)).unlink()
        status = stop_job_when(job, lambda: True)
    assert status == FAILED_STATUS or read_file_ids(tmp_path) == [0, 1]
