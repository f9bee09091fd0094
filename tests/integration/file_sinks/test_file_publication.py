"""A filesystem sink creates each file once and readable, whatever consumers have archived and the job has changed."""

import json
import shutil

import pytest
from ancestry_jobs import RESTORE, WindowJob
from background_process import RunningJob
from kafka_jobs import FILE_SINK, create_topic, get_table_options, make_messages, read_file_ids, write_job
from lockstep_command import FAILED_STATUS, run_lockstep

pytestmark = pytest.mark.xdist_group("file_publication")


def list_part_files(directory):
    return list(directory.glob("output/results/part-*"))


@pytest.mark.parametrize("arguments", [(), RESTORE], ids=["recovery", "savepoint"])
def test_archived_files_of_the_last_checkpoint_are_not_created_again(kafka, driver, tmp_path, arguments):
    """Without a checkpoint after the first, the manifest keeps that one's output."""
    topic = create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    write_job(tmp_path, get_table_options(kafka, topic))
    with RunningJob(tmp_path, "--checkpoint-interval", "3s") as job:
        job.wait_until(lambda: len(read_file_ids(tmp_path)) == 10, "10 rows")
        name = "published-" + max(path.name.split("-")[2] for path in list_part_files(tmp_path))
        job.wait_until((tmp_path / "output/results/_lockstep" / name).exists, name)
    run_lockstep(tmp_path, "savepoint", "create", "savepoint")
    for path in list_part_files(tmp_path):
        path.unlink()
    driver.produce(topic, make_messages([10]))
    with RunningJob(tmp_path, *arguments) as job:
        job.wait_until(lambda: 10 in read_file_ids(tmp_path), "the next row")
        job.stop()
    assert read_file_ids(tmp_path) == [10]


def test_files_of_a_release_without_a_commit_log_exclude_an_older_copy(kafka, driver, tmp_path):
    job = WindowJob(kafka, driver, tmp_path, "filesystem")
    job.publish_windows(1)
    (path,) = list_part_files(tmp_path)
    job_id = path.name.split("-")[1]
    row = {"window_start": "2020-01-01 00:00:10", "event_count": 10}
    path.with_name(f"part-{job_id}-{10**6:012}-0-0.json").write_text(json.dumps(row) + "\n")
    job.close_windows(2)
    assert "would repeat rows" in job.run_until_failure()
    job.check_rows(2)


def test_pending_avro_blocks_are_not_rolled_under_another_header(kafka, driver, tmp_path):
    """The blocks arrive behind the store's back, since admission refuses such an edit if it knows the header."""
    topic = create_topic(driver)
    driver.produce(topic, make_messages(range(10)))
    pending_paths = {}
    for codec in ("snappy", "deflate"):
        sink = FILE_SINK | {"format": "avro", "avro.codec": codec, "sink.rolling-policy.rollover-interval": "1 h"}
        directory = write_job(tmp_path / codec, get_table_options(kafka, topic), sink)
        pattern = "output/results/_pending/part-*"
        with RunningJob(directory) as job:
            job.wait_until(lambda directory=directory, pattern=pattern: any(directory.glob(pattern)), "a pending file")
            job.wait_for_checkpoints(5)
        pending_paths[codec] = min(directory.glob(pattern))
    blocks = pending_paths["deflate"].read_bytes()
    shutil.copyfile(pending_paths["snappy"], pending_paths["deflate"])
    with RunningJob(directory) as job:
        assert "other columns or another 'avro.codec'" in job.wait_for_exit(FAILED_STATUS)
    assert list_part_files(directory) == []
    pending_paths["deflate"].write_bytes(blocks)
    with RunningJob(directory) as job:
        job.wait_for_checkpoints(1)
        job.stop()
    assert "verified: 10 committed rows" in run_lockstep(directory, "verify", "job.sql").stdout
