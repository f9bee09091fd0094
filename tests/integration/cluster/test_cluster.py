"""A cluster of real processes, through the commands that an operator uses."""

import json
import os
import signal

from cluster_client import get_status, start_cluster, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from live_job import compute_expected_rows, write_live_job
from lockstep_command import FAILED_STATUS, REFUSED_STATUS, prepare_job, read_committed_rows, run_lockstep
from recorded_cases import CASES_DIRECTORY, read_expected_rows
from server_process import wait_until


def finish_submitted_job(directory):
    assert "has stopped" in run_lockstep(directory, "stop", "live").stdout
    write_live_job(directory / "live.sql", is_real_time=False)
    assert "has finished" in submit_job(directory, "live.sql", "--wait").stdout
    assert read_committed_rows(directory / "output") == compute_expected_rows()


def test_job_survives_its_leader_and_a_restart_of_the_cluster(tmp_path):
    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 3) as cluster:
        leader = wait_for_nodes(tmp_path, 3)[0]
        submit_job(tmp_path, "live.sql")
        wait_for_checkpoints(tmp_path, "live", 2)
        os.kill(cluster.find_node_process_id(leader["id"]), signal.SIGKILL)
        wait_for_checkpoints(tmp_path, "live", 2)
        assert leader["id"] not in [node["id"] for node in wait_for_nodes(tmp_path, 3)]
        assert get_status(tmp_path, "live")["recovery_count"] >= 1
        cluster.stop()
    with start_cluster(tmp_path, 2):
        wait_for_nodes(tmp_path, 2)
        wait_for_checkpoints(tmp_path, "live", 2)
        finish_submitted_job(tmp_path)


def test_stopped_job_shows_how_far_its_sinks_are_complete(tmp_path):
    def get_complete_watermarks():
        return [query["complete_watermark"] for query in get_status(tmp_path, "live")["queries"]]

    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 1) as cluster:
        wait_for_nodes(tmp_path, 1)
        submit_job(tmp_path, "live.sql")
        cluster.wait_until(lambda: read_committed_rows(tmp_path / "output"), "the first output")
        run_lockstep(tmp_path, "stop", "live")
        marker_paths = [max(tmp_path.glob(f"output/{sink}/_lockstep/complete-*")) for sink in ("scores", "users")]
        expected_watermarks = [json.loads(path.read_text())["watermark"] for path in marker_paths]
        assert get_complete_watermarks() == expected_watermarks
        cluster.stop()
    with start_cluster(tmp_path, 1):
        wait_for_nodes(tmp_path, 1)
        assert get_complete_watermarks() == expected_watermarks


def test_nodes_join_and_leave_a_running_job(tmp_path):
    write_live_job(tmp_path / "live.sql")
    with start_node(tmp_path) as first:
        submit_job(tmp_path, "live.sql")
        wait_for_checkpoints(tmp_path, "live", 2)
        with start_node(tmp_path, "--weight", 3), start_node(tmp_path) as third:
            assert sorted(node["weight"] for node in wait_for_nodes(tmp_path, 3)) == [1, 1, 3]
            wait_for_checkpoints(tmp_path, "live", 2)
            for node, remaining_count in ((third, 2), (first, 1)):
                node.stop()
                wait_for_nodes(tmp_path, remaining_count)
                wait_for_checkpoints(tmp_path, "live", 2)
            finish_submitted_job(tmp_path)


def test_failing_job_does_not_stop_another(tmp_path):
    write_live_job(tmp_path / "live.sql")
    case = CASES_DIRECTORY / "dedup_keep_first"
    broken_directory = tmp_path / "broken"
    broken_directory.mkdir()
    (broken_directory / "job.sql").write_bytes((case / "job.sql").read_bytes())
    store_options = ["--store", tmp_path / ".lockstep"]
    with start_cluster(tmp_path, 2):
        submit_job(tmp_path, "live.sql")
        error = submit_job(broken_directory, "job.sql", "--wait", *store_options, expected_status=FAILED_STATUS).stderr
        assert "input/events" in error
        assert [job["state"] for job in get_status(tmp_path)["jobs"]] == ["running", "failed"]

        (broken_directory / "input").symlink_to(case / "input")
        submit_job(broken_directory, "job.sql", "--wait", *store_options)
        assert read_committed_rows(broken_directory / "output") == read_expected_rows(case)
        wait_for_checkpoints(tmp_path, "live", 2)
        finish_submitted_job(tmp_path)


def test_status_shows_queries_and_the_partition_that_holds_the_watermark(tmp_path):
    def has_complete_watermark():
        return get_status(tmp_path, "live").get("queries", [{}])[0].get("complete_watermark")

    write_live_job(tmp_path / "live.sql")
    with start_cluster(tmp_path, 2):
        follower_url = wait_for_nodes(tmp_path, 2)[1]["api_url"]
        submit_job(tmp_path, "live.sql", "--url", follower_url)
        wait_until(has_complete_watermark, "a completeness marker")
        wait_until(lambda: get_status(tmp_path, "live")["attempt"]["watermark_holders"], "metrics")
        job = get_status(tmp_path, "live", "--url", follower_url)
        text = run_lockstep(tmp_path, "status").stdout
    assert [query["sink"] for query in job["queries"]] == ["scores", "users"]
    (holder,) = job["attempt"]["watermark_holders"]
    assert (holder["table"], holder["partition_name"]) == ("bid", f"part-{holder['partition']:04}")
    assert all(part in text for part in ("2 node(s)", "Job 'live': running", "held by partition", "scores"))


def test_submit_fails_if_a_sink_belongs_to_another_job(tmp_path):
    write_live_job(tmp_path / "live.sql")
    with start_node(tmp_path):
        submit_job(tmp_path, "live.sql")
        result = submit_job(tmp_path, "live.sql", "--name", "second", expected_status=FAILED_STATUS)
    assert "belongs to another job" in result.stderr


def test_invalid_requests_are_refused(tmp_path):
    def get_refusal(*arguments):
        return run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS).stderr

    write_live_job(tmp_path / "live.sql")
    (tmp_path / "invalid.sql").write_text("\nSELEKT 1;")
    with start_node(tmp_path):
        submit_job(tmp_path, "live.sql")
        assert "is running" in get_refusal("submit", "live.sql")
        assert "invalid.sql:2:1" in get_refusal("submit", "invalid.sql")
        assert "job name" in get_refusal("submit", "live.sql", "--name", "../x")
        assert "no job 'other'" in get_refusal("stop", "other")
        assert "belongs to a cluster" in get_refusal("run", "live.sql")


def test_node_refuses_the_store_of_a_run(tmp_path):
    prepare_job(CASES_DIRECTORY / "dedup_keep_first", tmp_path)
    run_lockstep(tmp_path, "run", "job.sql")
    assert "belongs to 'lockstep run'" in run_lockstep(tmp_path, "node", expected_status=REFUSED_STATUS).stderr
