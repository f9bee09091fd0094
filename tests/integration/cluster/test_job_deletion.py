"""Reading a job's SQL, and deleting a job that has ended."""

import os
import signal

from cluster_client import get_status, start_cluster, submit_job, wait_for_checkpoints, wait_for_nodes
from live_job import compute_expected_rows, write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, read_committed_rows, run_lockstep
from server_process import wait_until


def list_job_names(directory):
    return [job["name"] for job in get_status(directory)["jobs"]]


def list_checkpoint_files(directory, job_id):
    paths = (path for kind in ("parts", "manifests", "definitions") for path in directory.glob(f"*/{kind}/**/*"))
    return [path for path in paths if path.is_file() and job_id in str(path)]


def test_deleted_job_is_gone_and_its_savepoint_still_restores(tmp_path):
    write_live_job(tmp_path / "job.sql")
    write_live_job(tmp_path / "other.sql", output="other")
    with start_cluster(tmp_path, 3) as cluster:
        for name in ("job", "other"):
            submit_job(tmp_path, f"{name}.sql")
        wait_until(lambda: read_committed_rows(tmp_path / "output"), "the first window")
        assert "stop it first" in run_lockstep(tmp_path, "delete", "job", expected_status=REFUSED_STATUS).stderr
        run_lockstep(tmp_path, "stop", "job")
        run_lockstep(tmp_path, "savepoint", "create", "savepoint", "--name", "job")
        (tmp_path / "kept").mkdir()
        (tmp_path / "savepoint").rename(tmp_path / "kept/savepoint")
        job_id = get_status(tmp_path, "job")["id"]
        assert list_checkpoint_files(tmp_path, job_id)
        run_lockstep(tmp_path, "delete", "job")
        assert not list_checkpoint_files(tmp_path, job_id)
        assert "has no job" in run_lockstep(tmp_path, "delete", "job", expected_status=REFUSED_STATUS).stderr

        os.kill(cluster.find_node_process_id(wait_for_nodes(tmp_path, 3)[0]["id"]), signal.SIGKILL)
        wait_for_checkpoints(tmp_path, "other", 3)
        assert list_job_names(tmp_path) == ["other"]
        assert run_lockstep(tmp_path, "status", "other", "--sql").stdout == (tmp_path / "other.sql").read_text()

        write_live_job(tmp_path / "job.sql", is_real_time=False)
        submit_job(tmp_path, "job.sql", "--from-savepoint", tmp_path / "kept/savepoint", "--wait")
        assert run_lockstep(tmp_path, "status", "job", "--sql").stdout == (tmp_path / "job.sql").read_text()
    assert read_committed_rows(tmp_path / "output") == compute_expected_rows()
    run_lockstep(tmp_path, "verify", "job.sql", "--name", "job")


def test_failed_job_is_deleted_only_with_its_unpublished_rows(tmp_path):
    write_live_job(tmp_path / "job.sql")
    failing_sum = "SUM(fraud_score + 1 / (SECOND(event_time) - 3))"
    (tmp_path / "job.sql").write_text((tmp_path / "job.sql").read_text().replace("SUM(fraud_score)", failing_sum))
    with start_cluster(tmp_path, 1):
        submit_job(tmp_path, "job.sql", "--wait", expected_status=FAILED_STATUS)
        assert "--discard-output" in run_lockstep(tmp_path, "delete", "job", expected_status=REFUSED_STATUS).stderr
        run_lockstep(tmp_path, "delete", "job", "--discard-output")
        assert list_job_names(tmp_path) == []
